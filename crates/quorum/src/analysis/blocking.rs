//! Can so many failures leave the network without any quorum?
//!
//! Failures cascade: whoever is blocked drops out, and so blocks others. A cascade is awkward in a formula and cheap
//! to run, so this is a branch and bound. It rests on every cascade needing a start: the failures themselves must
//! block someone, and the price of that is known.

use std::cmp::Reverse;

use super::minimum::{Minimum, minimize};
use super::prices::Prices;
use super::{KeepGoing, OutOfTime, Parties, check};
use crate::circuit::GateId;
use crate::{Fbas, NodeSet};

/// The nodes of at most `failures` parties without which there is no quorum, or `None` if there provably are none.
pub fn find_blocking_set(
    fbas: &Fbas,
    parties: &Parties,
    failures: usize,
    keep_going: KeepGoing<'_>,
) -> Result<Option<NodeSet>, OutOfTime> {
    // A node that needs nobody is a quorum, and cannot be blocked.
    let lone = parties.among(
        &fbas
            .nodes()
            .iter()
            .filter(|node| fbas.satisfies(*node, &NodeSet::EMPTY))
            .collect(),
    );
    let Some(failures) = failures.min(parties.count()).checked_sub(lone.len()) else {
        return Ok(None);
    };
    let down = lone
        .into_iter()
        .fold(NodeSet::EMPTY, |down, party| down | parties.members(party));
    let core = core(fbas, fbas.nodes() - down);
    let found =
        Search::new(fbas, parties, &core, keep_going).halt(core, NodeSet::EMPTY, failures)?;
    let halts = |set: &NodeSet| {
        fbas.greatest_quorum(&(fbas.nodes() - *set), &NodeSet::EMPTY)
            .is_empty()
    };
    let without_spare = |set: NodeSet, party| {
        Some(set - parties.members(party))
            .filter(halts)
            .unwrap_or(set)
    };
    Ok(found.map(|found| {
        parties
            .among(&found)
            .into_iter()
            .fold(found | down, without_spare)
    }))
}

pub fn smallest_blocking_set(
    fbas: &Fbas,
    parties: &Parties,
    go: KeepGoing<'_>,
) -> Minimum<NodeSet> {
    let size = |set: &NodeSet| parties.among(set).len();
    minimize(
        parties.count(),
        size,
        |failures, go| find_blocking_set(fbas, parties, failures, go),
        go,
    )
}

/// A part of `nodes` that holds all its minimal quorums, each of which lies in one strongly connected component.
fn core(fbas: &Fbas, nodes: NodeSet) -> NodeSet {
    let reach: Vec<NodeSet> = fbas.nodes().iter().map(|node| fbas.closure(node)).collect();
    nodes.iter().fold(NodeSet::EMPTY, |core, node| {
        let component = (reach[node.index()] & nodes)
            .iter()
            .filter(|other| reach[other.index()].contains(node));
        core | fbas.greatest_quorum(&component.collect(), &NodeSet::EMPTY)
    })
}

struct Search<'a> {
    fbas: &'a Fbas,
    prices: Prices<'a>,
    roots: Vec<(GateId, NodeSet)>,
    cone: Vec<GateId>,
    /// The most relied on first: failing those does most, and sparing them soonest leaves a quorum.
    targets: Vec<Target>,
    keep_going: KeepGoing<'a>,
}

#[derive(Clone, Copy)]
struct Target {
    party: NodeSet,
    with_twins: NodeSet,
}

impl<'a> Search<'a> {
    fn new(
        fbas: &'a Fbas,
        parties: &Parties,
        core: &NodeSet,
        keep_going: KeepGoing<'a>,
    ) -> Search<'a> {
        let prices = Prices::new(fbas, parties);
        let roots: Vec<_> = fbas
            .distinct_quorum_sets()
            .filter(|(_, holders)| holders.meets(core))
            .collect();
        let twins = parties.twins(fbas, core);
        let target = |party| {
            let party = parties.members(party);
            Target {
                party,
                with_twins: twins
                    .iter()
                    .filter(|twins| twins.meets(&party))
                    .fold(party, |all, twins| all | *twins),
            }
        };
        let mut targets: Vec<Target> = parties.among(core).into_iter().map(target).collect();
        targets.sort_by_cached_key(|target| {
            Reverse(
                roots
                    .iter()
                    .filter(|(root, _)| prices.members[*root].meets(&target.party))
                    .count(),
            )
        });
        let cone = fbas.circuit().cone(roots.iter().map(|(root, _)| *root));
        Search {
            fbas,
            prices,
            roots,
            cone,
            targets,
            keep_going,
        }
    }

    /// At most `failures` parties, none of them in `spared`, that leave no quorum in `up`.
    fn halt(
        &mut self,
        up: NodeSet,
        mut spared: NodeSet,
        failures: usize,
    ) -> Result<Option<NodeSet>, OutOfTime> {
        let up = self.fbas.greatest_quorum(&up, &NodeSet::EMPTY);
        if up.is_empty() {
            return Ok(Some(NodeSet::EMPTY));
        }
        while failures > 0
            && self
                .fbas
                .greatest_quorum(&(up & spared), &NodeSet::EMPTY)
                .is_empty()
        {
            check(self.keep_going)?;
            let Some(target) = self.next_target(&up, &spared, failures) else {
                break;
            };
            if let Some(rest) = self.halt(up - target.party, spared, failures - 1)? {
                return Ok(Some(rest | target.party));
            }
            spared = spared | target.with_twins;
        }
        Ok(None)
    }

    /// A party that could help to start a cascade, if `failures` more can start one.
    fn next_target(&mut self, up: &NodeSet, spared: &NodeSet, failures: usize) -> Option<Target> {
        self.prices.blocking(&self.cone, up, spared);
        let within_reach = self
            .roots
            .iter()
            .filter(|(root, holders)| self.prices.of_gate[*root] <= failures && holders.meets(up));
        let useful = within_reach.fold(NodeSet::EMPTY, |all, (root, _)| {
            all | self.prices.members[*root]
        });
        let useful = useful & (*up - *spared);
        self.targets
            .iter()
            .find(|target| target.party.meets(&useful))
            .copied()
    }
}
