//! How much the network can take, counted in firms.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Margins {
    pub as_of: u64,
    /// Firms that may lie without two honest nodes closing different ledgers.
    pub liars: Margin,
    pub firms: Vec<FirmMargin>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FirmMargin {
    pub firm: String,
    /// Other firms that may go down, on top of the validators that are absent now, without stopping this one.
    pub outages: Margin,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    /// Any this many are harmless. Missing if that could not be shown even for none.
    pub takes: Option<u32>,
    /// One more than that, who together are not. Missing if the search ended first, so that `takes` is a lower bound.
    pub broken_by: Option<Vec<String>>,
}
