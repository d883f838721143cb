//! Questions about every choice of a few parties. A charter's margins are small, so these try each choice.

use super::prices::Prices;
use super::{KeepGoing, OutOfTime, Parties, check};
use crate::{Fbas, NodeId, NodeSet};

/// For each party, a smallest outage of at most `failures` other parties, on top of all that are not `present`, that
/// leaves one of its nodes without a quorum. An empty outage means that it has none as it is.
pub fn halting_outages(
    fbas: &Fbas,
    parties: &Parties,
    present: &NodeSet,
    failures: usize,
    keep_going: KeepGoing<'_>,
) -> Result<Vec<Option<NodeSet>>, OutOfTime> {
    let mut outages = vec![None; parties.count()];
    let everyone: Vec<NodeSet> = (0..parties.count())
        .map(|party| parties.members(party))
        .collect();
    for down in choices(&everyone, failures) {
        check(keep_going)?;
        let quorum = fbas.greatest_quorum(&(*present - down), &NodeSet::EMPTY);
        for node in (fbas.nodes() - down - quorum)
            .iter()
            .filter(|node| !fbas.satisfies(*node, &quorum))
        {
            outages[parties.party_of(node)].get_or_insert(down);
        }
    }
    Ok(outages)
}

/// A quorum within at most `size` parties, or `None` if there is none.
pub fn find_small_quorum(
    fbas: &Fbas,
    parties: &Parties,
    size: usize,
    keep_going: KeepGoing<'_>,
) -> Result<Option<NodeSet>, OutOfTime> {
    let content = maybe_content_with(fbas, parties, size);
    let candidates: Vec<NodeSet> = parties
        .among(&content)
        .into_iter()
        .map(|party| parties.members(party))
        .collect();
    for nodes in choices(&candidates, size) {
        check(keep_going)?;
        let quorum = fbas.greatest_quorum(&nodes, &NodeSet::EMPTY);
        if !quorum.is_empty() {
            return Ok(Some(quorum));
        }
    }
    Ok(None)
}

/// A node whose quorum set is satisfied by at most `size` parties, counting its own, with the members of the others.
pub fn find_small_slice(
    fbas: &Fbas,
    parties: &Parties,
    size: usize,
    keep_going: KeepGoing<'_>,
) -> Result<Option<(NodeId, NodeSet)>, OutOfTime> {
    let Some(most_others) = size.checked_sub(1) else {
        return Ok(None);
    };
    for node in maybe_content_with(fbas, parties, size).iter() {
        let own = parties.members(parties.party_of(node));
        let others = parties.among(&(fbas.nodes() - own)).into_iter();
        let others = Vec::from_iter(others.map(|party| parties.members(party)));
        for chosen in choices(&others, most_others) {
            check(keep_going)?;
            if fbas.satisfies(node, &(own | chosen)) {
                return Ok(Some((node, chosen)));
            }
        }
    }
    Ok(None)
}

/// Every node whose quorum set some `size` parties satisfy, and perhaps a few more.
fn maybe_content_with(fbas: &Fbas, parties: &Parties, size: usize) -> NodeSet {
    let (circuit, mut prices) = (fbas.circuit(), Prices::new(fbas, parties));
    prices.satisfying(
        &circuit.cone(circuit.roots.iter().copied()),
        &NodeSet::EMPTY,
    );
    fbas.nodes()
        .iter()
        .filter(|node| prices.of_gate[circuit.roots[node.index()]] <= size)
        .collect()
}

/// The union of each choice of at most `most` of `sets`, the smaller choices first.
fn choices(sets: &[NodeSet], most: usize) -> impl Iterator<Item = NodeSet> {
    let next = |chosen: &Vec<usize>| -> Option<Vec<usize>> {
        let size = chosen.len();
        match (0..size).rfind(|place| chosen[*place] < sets.len() - size + place) {
            Some(place) => Some(
                chosen[..place]
                    .iter()
                    .copied()
                    .chain(chosen[place] + 1..)
                    .take(size)
                    .collect(),
            ),
            None => (size < sets.len()).then(|| (0..=size).collect()),
        }
    };
    std::iter::successors(Some(Vec::new()), next)
        .take_while(move |chosen| chosen.len() <= most)
        .map(|chosen| {
            chosen
                .iter()
                .fold(NodeSet::EMPTY, |union, set| union | sets[*set])
        })
}
