//! Which quorum sets could be on opposite sides of a split.
//!
//! Two rules strike pairs out. Quorum sets that overlap in more than the liars can pay for cannot oppose each other.
//! And everyone on the other side from a node is one of its opponents, so each of those must be satisfied by its
//! fellow opponents and the liars. In a healthy network no pair survives, and no solver is needed.

use super::prices::Prices;
use super::{KeepGoing, OutOfTime, check};
use crate::circuit::GateId;
use crate::{Fbas, NodeSet};

pub(super) struct Opponents {
    /// Each distinct quorum set, with the nodes that have it.
    pub roots: Vec<(GateId, NodeSet)>,
    /// Symmetric, by position in `roots`.
    pub may_oppose: Vec<Vec<bool>>,
}

impl Opponents {
    pub fn find(fbas: &Fbas, prices: &mut Prices<'_>, liars: usize, go: KeepGoing<'_>) -> Result<Opponents, OutOfTime> {
        let roots: Vec<_> = fbas.distinct_quorum_sets().collect();
        prices.satisfying_twice();
        let mut may_oppose = Vec::new();
        for (left, _) in &roots {
            check(go)?;
            may_oppose.push(roots.iter().map(|(right, _)| prices.opposing(*left, *right) <= liars).collect());
        }
        let mut opponents = Opponents { roots, may_oppose };
        let all_gates: Vec<GateId> = (0..fbas.circuit().gates.len()).collect();
        let mut stale = vec![true; opponents.roots.len()];
        while let Some(root) = stale.iter().position(|stale| *stale) {
            check(go)?;
            stale[root] = false;
            prices.satisfying(&all_gates, &opponents.nodes_opposing(root));
            for other in 0..opponents.roots.len() {
                if opponents.may_oppose[root][other] && prices.of_gate[opponents.roots[other].0] > liars {
                    opponents.may_oppose[root][other] = false;
                    opponents.may_oppose[other][root] = false;
                    (stale[root], stale[other]) = (true, true);
                }
            }
        }
        Ok(opponents)
    }

    /// The honest nodes that could be on either side at all.
    pub fn candidates(&self) -> NodeSet {
        (0..self.roots.len()).fold(NodeSet::EMPTY, |all, root| all | self.nodes_opposing(root))
    }

    fn nodes_opposing(&self, root: usize) -> NodeSet {
        let opposing = self.roots.iter().zip(&self.may_oppose[root]).filter(|(_, may)| **may);
        opposing.fold(NodeSet::EMPTY, |all, ((_, holders), _)| all | *holders)
    }
}
