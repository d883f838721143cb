//! The three factors that fit one workload to machines of different sizes.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::{Action, DiskFate, Workload, check_positive};

#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Scale {
    /// Multiplies every rate, and min_rate
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    pub rate: f64,
    /// Multiplies the number of wallets and of businesses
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

impl Scale {
    pub(super) fn apply(self, workload: &mut Workload) -> anyhow::Result<()> {
        for (name, factor) in [
            ("--rate", self.rate),
            ("--wallets", self.wallets),
            ("--time", self.time),
        ] {
            check_positive(name, factor)?;
        }
        let largest_hot = workload.largest_hot();
        let wallets = &mut workload.wallets;
        ensure!(
            f64::from(wallets.count) * self.wallets < f64::from(u32::MAX),
            "there can be at most 2^32 wallets"
        );
        let scaled = |count: u32| (f64::from(count) * self.wallets).round() as u32;
        wallets.businesses = scaled(wallets.businesses).max(largest_hot);
        wallets.count = scaled(wallets.count).max(largest_hot);

        for phase in &mut workload.phases {
            phase.duration_s *= self.time;
            phase.rate *= self.rate;
            phase.rate_to = phase.rate_to.map(|rate| rate * self.rate);
            phase.min_rate = phase.min_rate.map(|rate| rate * self.rate);
            if let Some(burst) = &mut phase.burst {
                burst.rate *= self.rate;
                burst.every_s *= self.time;
                burst.for_s *= self.time;
            }
        }
        for fault in &mut workload.faults {
            fault.at_s *= self.time;
            fault.every_s *= self.time;
            fault.for_s = fault.for_s.map(|for_s| for_s * self.time);
            if let Action::Kill(DiskFate::Old { age_s }) = &mut fault.action {
                *age_s *= self.time;
            }
        }
        Ok(())
    }
}
