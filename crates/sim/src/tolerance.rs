//! To whom the promises are owed, given who is faulty.
//!
//! Both answers err on the small side: a node that could be misled is from then on taken for a liar itself.

use trellis_quorum::analysis::{Parties, find_split};
use trellis_quorum::{Fbas, NodeSet, QuorumSet};

/// Honest nodes that must never disagree, whatever all the others do.
pub fn intertwined(fbas: &Fbas, liars: NodeSet) -> NodeSet {
    let mut lost = liars;
    loop {
        let captive: NodeSet = (fbas.nodes() - lost)
            .iter()
            .filter(|node| fbas.satisfies(*node, &lost))
            .collect();
        if !captive.is_empty() {
            lost = lost | captive;
            continue;
        }
        let Some(sides) = split_by(fbas, lost) else {
            return fbas.nodes() - lost;
        };
        let trust_in = |side: &NodeSet| {
            fbas.nodes()
                .iter()
                .map(|node| (fbas.quorum_set(node).members() & *side).len())
                .sum::<usize>()
        };
        lost = lost | sides[usize::from(trust_in(&sides[1]) < trust_in(&sides[0]))];
    }
}

/// Nodes that must also go on closing ledgers without the `faulty`: intertwined, and a quorum by themselves.
pub fn intact(fbas: &Fbas, faulty: NodeSet) -> NodeSet {
    let mut left = fbas.nodes() - faulty;
    loop {
        let quorum = fbas.greatest_quorum(&left, &NodeSet::EMPTY);
        left = intertwined(fbas, fbas.nodes() - quorum);
        if left == quorum {
            return quorum;
        }
    }
}

/// Two groups of honest nodes that each need only themselves and `liars`, none of which the liars satisfy alone.
fn split_by(fbas: &Fbas, liars: NodeSet) -> Option<[NodeSet; 2]> {
    let honest = fbas.nodes() - liars;
    honest.iter().next()?;
    // A liar gets a set that only everyone satisfies, so that it can be on no side.
    let everyone = QuorumSet::flat(fbas.node_count(), fbas.nodes().iter());
    let set_of = |node| {
        if honest.contains(node) {
            helped(fbas.quorum_set(node), liars)
        } else {
            everyone.clone()
        }
    };
    let rest = Fbas::new(fbas.nodes().iter().map(set_of).collect());
    Some(
        find_split(&rest, &Parties::each_node(&rest), 0, &|| true)
            .expect("the search has no limit")?
            .sides,
    )
}

/// What is left to satisfy of `set` when `liars` always agree.
fn helped(set: &QuorumSet, liars: NodeSet) -> QuorumSet {
    let inner: Vec<QuorumSet> = set
        .inner
        .iter()
        .filter(|inner| !inner.is_satisfied_by(&liars))
        .map(|inner| helped(inner, liars))
        .collect();
    let given = (set.nodes & liars).len() + set.inner.len() - inner.len();
    QuorumSet {
        threshold: set.threshold - given,
        nodes: set.nodes - liars,
        inner,
    }
}
