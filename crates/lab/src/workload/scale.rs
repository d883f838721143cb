//! The three factors that fit one workload to machines of different sizes.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Scale {
    /// Multiplies every rate, and min_rate
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub rate: f64,
    /// Multiplies the number of wallets and of businesses, or of gateways' customers
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub wallets: f64,
    /// Multiplies the length of phases and the times of faults, but no bound or client timer
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub time: f64,
}

impl Default for Scale {
    fn default() -> Scale {
        Scale {
            rate: 1.0,
            wallets: 1.0,
            time: 1.0,
        }
    }
}
