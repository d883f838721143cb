//! The faults that a running node acts out itself.

use serde::{Deserialize, Serialize};

use crate::workload::LieMode;

/// Each replaces the last, so the default is a healthy node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conditions {
    pub cuts: Vec<Cut>,
    /// Added to the delay of all that it sends.
    pub lag_ms: u64,
    /// The share of its messages that never arrive.
    pub loss: f64,
    /// Caps all that it sends, votes included.
    pub mbit_s: Option<f64>,
    /// Left out when there are none, so that an older program can read the rest.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slow_syncs: Vec<SlowSyncs>,
    pub lie: Option<LieMode>,
    /// For the losses, the slow syncs and the lies.
    pub seed: u64,
}

/// This share of its syncs take `sync_ms`, or without that hang until the fault ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowSyncs {
    pub sync_ms: Option<u64>,
    pub share: f64,
}

/// The node reaches only the nodes of `side`, and unless `one_way` hears only them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub side: Vec<usize>,
    pub one_way: bool,
}
