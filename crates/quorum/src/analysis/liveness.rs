//! Which parties would a few failures elsewhere leave without a quorum?

use super::{KeepGoing, OutOfTime, Parties, check};
use crate::{Fbas, NodeSet};

/// For each party, a smallest outage of at most `failures` other parties, on top of all that are not `present`, that
/// leaves one of its nodes without a quorum. An empty outage means that it has none as it is.
///
/// Margins are small, so this tries every outage.
pub fn halting_outages(
    fbas: &Fbas,
    parties: &Parties,
    present: &NodeSet,
    failures: usize,
    keep_going: KeepGoing<'_>,
) -> Result<Vec<Option<NodeSet>>, OutOfTime> {
    let mut search = Search { fbas, parties, present, keep_going, outages: vec![None; parties.count()] };
    for size in 0..=failures.min(parties.count()) {
        search.extend(NodeSet::EMPTY, 0, size)?;
    }
    Ok(search.outages)
}

struct Search<'a> {
    fbas: &'a Fbas,
    parties: &'a Parties,
    present: &'a NodeSet,
    keep_going: KeepGoing<'a>,
    outages: Vec<Option<NodeSet>>,
}

impl Search<'_> {
    /// Tries `down` with every choice of `more` parties from `first` on.
    fn extend(&mut self, down: NodeSet, first: usize, more: usize) -> Result<(), OutOfTime> {
        check(self.keep_going)?;
        if more > 0 {
            return (first..self.parties.count())
                .try_for_each(|party| self.extend(down | self.parties.members(party), party + 1, more - 1));
        }
        let quorum = self.fbas.greatest_quorum(&(*self.present - down), &NodeSet::EMPTY);
        for node in (self.fbas.nodes() - down - quorum).iter().filter(|node| !self.fbas.satisfies(*node, &quorum)) {
            self.outages[self.parties.party_of(node)].get_or_insert(down);
        }
        Ok(())
    }
}
