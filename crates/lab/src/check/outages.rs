//! What nodes served during faults and after them: nothing new without a quorum, and the newest soon afterwards.

use std::collections::BTreeMap;

use serde::Serialize;
use trellis_ledger::trust::Roster;
use trellis_quorum::{NodeId, NodeSet};

use super::{Findings, Promise};
use crate::columns::Row;
use crate::faults::Episode;
use crate::record::Poll;
use crate::workload::Action;
use trellis_sim::network::Network;

/// A fault takes a moment to set in, and a leader's clock may be a second ahead.
const ONSET_S: f64 = 2.0;
/// Hosts' clocks differ, so a fault may end this much before its time.
const SKEW_S: f64 = 0.5;
/// A node has caught up once its ledger is at most this much older than the newest.
pub const CAUGHT_UP_S: f64 = 3.0;

/// When a node was first seen to serve a ledger, in milliseconds into the run, and that ledger's sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting(pub u64, pub u64);

/// For each node, the polls that showed something other than the one before.
pub fn sightings(polls: &[Poll]) -> BTreeMap<usize, Vec<Sighting>> {
    let (mut sightings, mut last) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for Poll {
        node,
        heard,
        served,
        ..
    } in polls
    {
        let changed = last.insert(node, served) != Some(served);
        let sighting = served
            .filter(|_| changed)
            .map(|served| Sighting(heard / 1_000, served.sequence));
        sightings
            .entry(usize::from(*node))
            .or_default()
            .extend(sighting);
    }
    sightings
}

impl Row<2> for Sighting {
    const IS_RISING: [bool; 2] = [true, true];

    fn to_numbers(&self) -> [u64; 2] {
        [self.0, self.1]
    }

    fn from_numbers([at_ms, sequence]: [u64; 2]) -> Sighting {
        Sighting(at_ms, sequence)
    }
}

impl Sighting {
    fn at_s(self) -> f64 {
        self.0 as f64 / 1e3
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct CatchUp {
    pub node: String,
    pub fault_ended_s: f64,
    /// `None` if it never did.
    pub took_s: Option<f64>,
    pub bound_s: Option<f64>,
}

pub struct Timeline<'a> {
    pub network: &'a Network,
    pub episodes: &'a [Episode],
    pub sightings: &'a BTreeMap<usize, Vec<Sighting>>,
    /// By sequence, in seconds into the run.
    pub closed_s: &'a [f64],
    /// Each trust map, by the sequence of the ledger that first left it.
    pub rosters: &'a BTreeMap<u64, Roster>,
}

impl Timeline<'_> {
    /// No node may serve a ledger that was both proposed and seen while the node could hear no quorum.
    pub fn check_stalls(&self, findings: &mut Findings) {
        let mut edges: Vec<f64> = self
            .episodes
            .iter()
            .flat_map(|episode| [episode.from_s, episode.until_s])
            .collect();
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        let mut starved = BTreeMap::new();
        for (&node, sightings) in self.sightings {
            for &sighting in sightings {
                let Sighting(_, sequence) = sighting;
                let (Some(closed_s), Some((map, roster))) = (
                    self.closed_s.get(sequence as usize),
                    self.rosters.range(..sequence).next_back(),
                ) else {
                    continue;
                };
                // The stretches between edges that the ledger's life touched. Stretch 0 is before every fault.
                let stretch_at = |at_s: f64| edges.partition_point(|edge| *edge <= at_s);
                let starved_in = |stretch: usize| {
                    let nodes = || self.starved(roster, edges[stretch - 1]);
                    stretch > 0
                        && starved
                            .entry((map, stretch))
                            .or_insert_with(nodes)
                            .contains(id(node))
                };
                let first = stretch_at(closed_s - ONSET_S);
                if (first..=stretch_at(sighting.at_s() + SKEW_S).max(first)).all(starved_in) {
                    let name = self.network.name(node);
                    findings.violate(
                        Promise::Stall,
                        format!("{name} went on to ledger {sequence} without a quorum"),
                    );
                }
            }
        }
    }

    /// The nodes that hear no group whose members all hear each other and hold a quorum, or whose own quorum set
    /// the nodes that are up do not satisfy.
    fn starved(&self, roster: &Roster, at_s: f64) -> NodeSet {
        let (mut up, mut liars, mut cuts) = (roster.fbas().nodes(), NodeSet::EMPTY, Vec::new());
        for episode in self
            .episodes
            .iter()
            .filter(|episode| (episode.from_s..episode.until_s).contains(&at_s))
        {
            let targets: NodeSet = episode.targets.iter().copied().map(id).collect();
            match episode.action {
                Action::Kill(_) | Action::Pause => up = up - targets,
                Action::Partition { one_way } => cuts.push((targets, one_way)),
                Action::Lie(_) => liars = liars | targets,
                Action::Lag { .. }
                | Action::Starve { .. }
                | Action::Throttle { .. }
                | Action::SlowDisk { .. }
                | Action::Trust { .. }
                | Action::Upgrade
                | Action::Command(_) => {}
            }
        }
        let hears = |listener: NodeId, speaker: NodeId| {
            cuts.iter().all(|(cut, one_way)| {
                match (cut.contains(listener), cut.contains(speaker)) {
                    (true, false) => *one_way,
                    (false, true) => false,
                    _ => true,
                }
            })
        };
        let group = |of: NodeId| -> NodeSet {
            up.iter()
                .filter(|other| hears(of, *other) && hears(*other, of))
                .collect()
        };
        // A liar needs no quorum to speak, but liars alone are none.
        let is_live = |node: &NodeId| {
            (roster.fbas().greatest_quorum(&group(*node), &liars) - liars).contains(*node)
        };
        let live: Vec<NodeId> = up.iter().filter(is_live).collect();
        let is_fed = |node: NodeId| {
            roster.fbas().satisfies(node, &up) && live.iter().any(|speaker| hears(node, *speaker))
        };
        roster
            .fbas()
            .nodes()
            .iter()
            .filter(|node| !is_fed(*node))
            .collect()
    }

    /// How long each node took to catch up after each fault that set it back or that has a bound.
    pub fn check_catch_ups(&self, findings: &mut Findings) -> Vec<CatchUp> {
        let newest = self.newest();
        let mut catch_ups = Vec::new();
        for episode in self.episodes {
            let sets_back = matches!(
                episode.action,
                Action::Kill(_) | Action::Pause | Action::Partition { .. } | Action::Upgrade
            );
            if !episode.until_s.is_finite() || !(sets_back || episode.catch_up_s.is_some()) {
                continue;
            }
            for &node in &episode.targets {
                let took_s = self
                    .caught_up_s(node, episode.until_s, &newest)
                    .map(|at_s| at_s - episode.until_s);
                let (name, ended_s) = (self.network.name(node), episode.until_s);
                if let Some(bound_s) = episode
                    .catch_up_s
                    .filter(|bound_s| took_s.is_none_or(|took| took > *bound_s))
                {
                    findings.miss(format!(
                        "{name} had not caught up {bound_s} s after its fault ended at {ended_s} s"
                    ));
                }
                catch_ups.push(CatchUp {
                    node: name.into(),
                    fault_ended_s: ended_s,
                    took_s,
                    bound_s: episode.catch_up_s,
                });
            }
        }
        catch_ups
    }

    fn caught_up_s(&self, node: usize, after_s: f64, newest: &[Sighting]) -> Option<f64> {
        let is_fresh = |Sighting(at_ms, sequence): &&Sighting| {
            let newest = newest[newest.partition_point(|newest| newest.0 <= *at_ms) - 1].1;
            let closed_s = self
                .closed_s
                .get(newest as usize)
                .zip(self.closed_s.get(*sequence as usize));
            closed_s.is_some_and(|(newest_s, own_s)| newest_s - own_s <= CAUGHT_UP_S)
        };
        let mut after = self
            .sightings
            .get(&node)?
            .iter()
            .filter(|sighting| sighting.at_s() >= after_s);
        after.find(is_fresh).map(|sighting| sighting.at_s())
    }

    /// The newest ledger that any node had served, each time that one was sighted.
    fn newest(&self) -> Vec<Sighting> {
        let mut all: Vec<Sighting> = self.sightings.values().flatten().copied().collect();
        all.sort_unstable_by_key(|sighting| sighting.0);
        let mut newest = 0;
        for sighting in &mut all {
            newest = newest.max(sighting.1);
            sighting.1 = newest;
        }
        all
    }
}

fn id(node: usize) -> NodeId {
    NodeId(node as u16)
}
