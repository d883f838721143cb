//! How much the network can take, counted in firms.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How many firms can fail before the network splits, and before each firm stalls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Margins {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Firms that may lie without two honest nodes closing different ledgers.
    pub liars: Margin,
    /// One for each firm.
    pub firms: Vec<FirmMargin>,
}

/// How far one firm is from stalling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FirmMargin {
    /// The firm's name.
    pub firm: String,
    /// Other firms that may go down, on top of the validators that are absent now, without stopping this one.
    pub outages: Margin,
}

/// A number of firms whose failure does no harm.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    /// Any this many are harmless. Missing if that could not be shown even for none.
    pub takes: Option<u32>,
    /// One more than that, who together are not. Missing if the search ended first, so that `takes` is a lower bound.
    pub broken_by: Option<Vec<String>>,
}
