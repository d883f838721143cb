//! The invariant that a slot closes in bounded time if an honest quorum is connected by any path.

use std::collections::BTreeSet;

use trellis_quorum::{NodeId, NodeSet};

use super::World;
use crate::fault::Fault;
use crate::oracle::{Verdict, ensure};

/// What each link of the longest path may add to a slot while nodes look for partners...
const SEARCH_MS: u64 = 4_000;
/// ...and how many trips over that link, which is enough for three rounds and a fetch.
const TRIPS: u64 = 16;
const POLL_MS: u64 = 50;

impl World {
    /// Cuts the links among `nodes` down to a drawn tree, and a drawn share of the rest. Some cuts are silent, and some go only
    /// one way. Returns how many links the tree's longest path has.
    pub fn leave_only_paths(&mut self, nodes: NodeSet) -> u64 {
        let machines = (self.rng).some_of(nodes.iter().map(NodeId::index), nodes.len());
        // With 1 the tree is a line.
        let reach = self.rng.one_of([1, 2, machines.len()]);
        let (mut tree, mut hops) = (BTreeSet::new(), vec![vec![0]]);
        for child in 1..machines.len() {
            let parent = self.rng.count(child.saturating_sub(reach)..=child - 1);
            tree.insert((parent, child));
            let by_parent = |other: usize| hops[parent.max(other)][parent.min(other)] + 1;
            hops.push((0..child).map(by_parent).chain([0]).collect());
        }
        let (kept_percent, noticed_percent) =
            (self.rng.one_of([0, 20, 60]), self.rng.one_of([0, 50, 100]));
        let (mut silent, mut noticed) = (Vec::new(), Vec::new());
        let links = (0..machines.len()).flat_map(|second| (0..second).map(move |it| (it, second)));
        for link in links.filter(|link| !tree.contains(link)) {
            let (a, b) = (machines[link.0], machines[link.1]);
            if self.rng.percent(kept_percent) {
            } else if self.rng.percent(noticed_percent) {
                noticed.extend([(a, b), (b, a)]);
            } else {
                let ways = self.rng.one_of([1, 2, 2]);
                silent.extend(self.rng.some_of([(a, b), (b, a)], ways));
            }
        }
        for (pairs, noticed) in [(silent, false), (noticed, true)] {
            self.begin(Fault::Cut { pairs, noticed });
        }
        hops.into_iter().flatten().max().unwrap_or(0)
    }

    /// Runs a network that never rests for `ms`. `nodes` are an honest quorum, connected by paths of at most `hops` links, so
    /// none may wait long for its next ledger. Returns the longest wait.
    pub fn demand_slots_in_time(
        &mut self,
        nodes: NodeSet,
        hops: u64,
        ms: u64,
    ) -> Result<u64, crate::Broken> {
        let bound_ms = hops * (SEARCH_MS + TRIPS * self.plan.farthest_ms());
        let (until_ms, mut longest_ms) = (self.now_ms + ms, 0);
        let mut tips = Vec::from_iter(nodes.iter().map(|it| (it.index(), None, self.now_ms)));
        while tips.iter().any(|(_, _, since_ms)| *since_ms < until_ms) {
            self.run_for(POLL_MS)?;
            tips.iter_mut().try_for_each(|(at, tip, since_ms)| -> Verdict {
                let waited_ms = self.now_ms - *since_ms;
                ensure!(
                    waited_ms <= bound_ms,
                    Progress,
                    "node {at} has closed no slot for {waited_ms} ms, with a quorum within {hops} links"
                );
                longest_ms = longest_ms.max(waited_ms);
                let reached = self.replica(*at).map(|it| it.state().tip().sequence);
if reached != *tip { (*tip, *since_ms) = (reached, self.now_ms);
                }
                Ok(())
            })?;
        }
        Ok(longest_ms)
    }
}
