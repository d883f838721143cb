//! A workload's faults, turned into a schedule that every host of a run works out alike from the seed.

use anyhow::ensure;

use crate::network::Network;
use crate::workload::{Action, Workload};

/// One occurrence of a fault, with its picks made. Times are seconds from the start of the run.
#[derive(Clone, Debug)]
pub struct Episode {
    pub action: Action,
    pub targets: Vec<usize>,
    pub from_s: f64,
    pub until_s: f64,
    /// The checker holds each target to this, from the ledgers that it was seen to serve.
    pub catch_up_s: Option<f64>,
}

#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// In order of `from_s`.
    pub episodes: Vec<Episode>,
    /// Each occurrence that the slices would not tolerate, in words.
    pub skipped: Vec<String>,
}

impl Schedule {
    pub fn new(_network: &Network, workload: &Workload) -> anyhow::Result<Schedule> {
        ensure!(workload.faults.is_empty(), "this build cannot carry out a workload's faults");
        Ok(Schedule::default())
    }

    /// Clients avoid a node while it lies, and the checker holds it to nothing that it said meanwhile.
    pub fn is_lying(&self, node: usize, at_s: f64) -> bool {
        self.episodes.iter().any(|episode| {
            matches!(episode.action, Action::Lie(_))
                && (episode.from_s..episode.until_s).contains(&at_s)
                && episode.targets.contains(&node)
        })
    }
}
