//! The options of a run in which one validator begins far behind, and what they do to its workload.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::faults::Latecomer;
use crate::measure::SLICE_S;
use crate::workload::{Action, DiskFate, Fault, Selector, Workload};
use trellis_sim::network::Network;

/// The healthy nodes run alone for this long, or for a third of a shorter workload.
const ALONE_S: f64 = 30.0;
/// The latecomer must vote, and hold all history, within these times. The workload is cut off after the second.
pub const VOTING_BOUND_S: f64 = 60.0;
pub const COMPLETE_BOUND_S: f64 = 180.0;
pub const CORES: usize = 2;
const MAX_SLOWDOWN: f64 = 1.1;

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct Behind {
    /// How many ledgers one validator is behind
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub ledgers: u64,
    /// How many payments those hold in all
    #[arg(long, value_name = "N")]
    pub payments: u64,
    /// Whether it has the genesis and its vote journal, or only its key and configuration
    #[arg(long, value_enum, default_value_t = Disk::Kept)]
    pub disk: Disk,
    /// Which validator it is [default: the last]
    #[arg(long, value_name = "NAME")]
    pub latecomer: Option<String>,
    /// Put its data under this folder, so that its writes do not go to the disk that the others share
    #[arg(long, value_name = "DIR")]
    pub latecomer_in: Option<PathBuf>,
    /// It is a miss if the healthy nodes' p99 grows by more than this factor while it catches up
    #[arg(long, value_name = "FACTOR", default_value_t = MAX_SLOWDOWN)]
    pub max_slowdown: f64,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    Kept,
    Empty,
}

impl Behind {
    /// Gives the workload the fault that keeps the latecomer down, and cuts it off when the latecomer's time is up.
    pub fn arrange(&self, network: &Network, workload: &mut Workload) -> anyhow::Result<Latecomer> {
        let is_named = |node: &usize| {
            self.latecomer
                .as_ref()
                .is_none_or(|name| name == network.name(*node))
        };
        let node = network
            .validators()
            .filter(is_named)
            .last()
            .context("--latecomer names no validator")?;
        let starts_s =
            (ALONE_S.min(workload.duration_s() / 3.0) / SLICE_S as f64).floor() * SLICE_S as f64;
        ensure!(
            starts_s > 0.0,
            "a workload to catch up under must last at least {} s",
            3 * SLICE_S
        );
        let mut left_s = starts_s + COMPLETE_BOUND_S;
        workload.phases.retain_mut(|phase| {
            phase.duration_s = phase.duration_s.min(left_s);
            left_s -= phase.duration_s;
            phase.duration_s > 0.0
        });
        let action = Action::Kill(if matches!(self.disk, Disk::Empty) {
            DiskFate::Empty
        } else {
            DiskFate::Kept
        });
        let (target, for_s) = (Selector::Name(network.name(node).into()), Some(starts_s));
        workload.faults.insert(
            0,
            Fault {
                at_s: 0.0,
                action,
                target,
                for_s,
                times: 1,
                every_s: 0.0,
                catch_up_s: None,
                once_all_vote: false,
            },
        );
        Ok(Latecomer { node, starts_s })
    }
}
