//! Which nodes suffer what, and when.

use std::collections::BTreeSet;

use anyhow::ensure;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::tolerance::Tolerance;
use super::{Episode, TrustRequest};
use crate::node::{Conditions, Cut, SlowSyncs};
use crate::workload::{Action, Fault, Workload};
use trellis_sim::network::Network;

/// Keeps the picks apart from every other draw that is made from the workload's seed.
const PICKS_STREAM: u64 = 0xfa17;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Latecomer {
    pub node: usize,
    /// In seconds into the run.
    pub starts_s: f64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Schedule {
    /// In order of `from_s`.
    pub episodes: Vec<Episode>,
    /// Each occurrence that is not carried out, and why, in words.
    pub skipped: Vec<String>,
    /// A node that does not run at all until the first episode ends.
    pub latecomer: Option<Latecomer>,
    /// What the `trust` episodes ask for, in order.
    pub trust_requests: Vec<TrustRequest>,
    seed: u64,
}

impl Schedule {
    pub fn new(network: &Network, workload: &Workload) -> anyhow::Result<Schedule> {
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        rng.set_stream(PICKS_STREAM);
        let (mut tolerance, end_s) = (Tolerance::of(network)?, workload.duration_s());
        let mut schedule = Schedule {
            seed: workload.seed,
            ..Schedule::default()
        };
        for (from_s, fault) in occurrences(workload) {
            // A plain restart takes no time, and yet counts against what begins at the same instant.
            let ongoing = |episode: &&Episode| from_s < episode.until_s || from_s == episode.from_s;
            let mut together: Vec<&Episode> = schedule.episodes.iter().filter(ongoing).collect();
            let faulty: BTreeSet<usize> = together
                .iter()
                .flat_map(|episode| &episode.targets)
                .copied()
                .collect();
            let episode = Episode {
                action: fault.action.clone(),
                targets: fault
                    .target
                    .nodes(network, &faulty, &mut rng)?
                    .into_iter()
                    .collect(),
                from_s,
                until_s: end_s.min(from_s + fault.lasts_s()),
                catch_up_s: fault.catch_up_s,
                once_all_vote: fault.once_all_vote,
            };
            together.push(&episode);
            let request = schedule.trust_request(network, &episode, &mut rng)?;
            let edited = request.as_ref().map(|request| tolerance.after(request));
            let phase = workload
                .timed_phases()
                .take_while(|(start_s, _)| *start_s <= from_s)
                .last();
            let objection = match phase {
                Some(_) if episode.targets.is_empty() => Some("no node is left to pick"),
                Some((_, phase)) if from_s < end_s => edited
                    .as_ref()
                    .unwrap_or(&tolerance)
                    .objection(&together, phase.may_stall),
                _ => Some("the run is over by then"),
            };
            match objection {
                None => {
                    match episode.action {
                        Action::Upgrade => schedule.episodes.extend(episode.node_by_node(network)),
                        _ => schedule.episodes.push(episode),
                    }
                    schedule.trust_requests.extend(request);
                    tolerance = edited.unwrap_or(tolerance);
                }
                Some(why) => {
                    let names: Vec<&str> = episode
                        .targets
                        .iter()
                        .map(|node| network.name(*node))
                        .collect();
                    schedule.skipped.push(format!(
                        "{:?} of [{}] at {from_s} s: {why}",
                        fault.action,
                        names.join(", ")
                    ));
                }
            }
        }
        schedule
            .episodes
            .sort_by(|one, other| one.from_s.total_cmp(&other.from_s));
        Ok(schedule)
    }

    pub fn with_latecomer(self, latecomer: Option<Latecomer>) -> anyhow::Result<Schedule> {
        let is_down = |Latecomer { node, .. }| {
            self.actions_on(node, 0.0)
                .any(|is| matches!(is, Action::Kill(_)))
        };
        ensure!(
            latecomer.is_none_or(is_down),
            "this network cannot do without that validator; name another"
        );
        Ok(Schedule { latecomer, ..self })
    }

    pub fn is_latecomer(&self, node: usize) -> bool {
        self.latecomer
            .is_some_and(|latecomer| latecomer.node == node)
    }

    fn trust_request(
        &self,
        network: &Network,
        episode: &Episode,
        rng: &mut ChaCha8Rng,
    ) -> anyhow::Result<Option<TrustRequest>> {
        let Action::Trust {
            need,
            trusts,
            expected,
        } = &episode.action
        else {
            return Ok(None);
        };
        let firms: BTreeSet<&String> = episode
            .targets
            .iter()
            .map(|node| &network.file.firms[network.nodes[*node].firm].name)
            .collect();
        Ok(Some(TrustRequest {
            at_s: episode.from_s,
            firms: firms.into_iter().cloned().collect(),
            trusts: TrustRequest::quorum_set(
                network,
                *need,
                trusts.firms(network, rng)?.into_iter(),
            ),
            serial: self.trust_requests.len() as u64 + 1,
            expected: *expected,
        }))
    }

    /// Clients avoid a node while it lies, and the checker holds it to nothing that it said meanwhile.
    pub fn is_lying(&self, node: usize, at_s: f64) -> bool {
        self.actions_on(node, at_s)
            .any(|action| matches!(action, Action::Lie(_)))
    }

    pub(crate) fn actions_on(&self, node: usize, at_s: f64) -> impl Iterator<Item = &Action> {
        self.episodes
            .iter()
            .filter(move |episode| episode.is_on(node, at_s))
            .map(|episode| &episode.action)
    }

    /// The share of its processors that the node is left with.
    pub(super) fn share(&self, node: usize, at_s: f64) -> f64 {
        let kept = self.actions_on(node, at_s).map(|action| match action {
            Action::Starve { keep } => *keep,
            _ => 1.0,
        });
        kept.product()
    }

    /// Faults that overlap add up, except that a node tells only the later of two lies.
    pub(super) fn conditions(&self, node: usize, at_s: f64) -> Conditions {
        let mut conditions = Conditions::default();
        for (number, episode) in (0..)
            .zip(&self.episodes)
            .filter(|(_, episode)| episode.is_on(node, at_s))
        {
            conditions.seed = self.seed ^ (number << 48) ^ ((node as u64) << 32);
            match episode.action {
                Action::Partition { one_way } => conditions.cuts.push(Cut {
                    side: episode.targets.clone(),
                    one_way,
                }),
                Action::Lag { delay_ms, loss } => {
                    conditions.lag_ms += delay_ms;
                    conditions.loss += (1.0 - conditions.loss) * loss;
                }
                Action::Throttle { mbit_s } => {
                    conditions.mbit_s = Some(mbit_s.min(conditions.mbit_s.unwrap_or(mbit_s)))
                }
                Action::SlowDisk { sync_ms, share } => {
                    conditions.slow_syncs.push(SlowSyncs { sync_ms, share })
                }
                Action::Lie(mode) => conditions.lie = Some(mode),
                Action::Kill(_)
                | Action::Pause
                | Action::Starve { .. }
                | Action::Trust { .. }
                | Action::Upgrade
                | Action::Command(_) => {}
            }
        }
        conditions
    }
}

/// In order of time, and of the file where two begin together.
fn occurrences(workload: &Workload) -> Vec<(f64, &Fault)> {
    let mut all = Vec::new();
    for fault in &workload.faults {
        all.extend(
            (0..fault.times).map(|time| (fault.at_s + f64::from(time) * fault.every_s, fault)),
        );
    }
    all.sort_by(|one, other| one.0.total_cmp(&other.0));
    all
}
