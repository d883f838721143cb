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
    pub fn find(
        fbas: &Fbas,
        prices: &mut Prices<'_>,
        liars: usize,
        go: KeepGoing<'_>,
    ) -> Result<Opponents, OutOfTime> {
        let roots: Vec<_> = fbas.distinct_quorum_sets().collect();
        let mut opponents = Opponents {
            may_oppose: vec![vec![true; roots.len()]; roots.len()],
            roots,
        };
        while opponents.strike_overlapping(prices, liars, go)?
            | opponents.strike_unsupported(prices, liars, go)?
        {}
        Ok(opponents)
    }

    /// Leaves in `prices` what it takes to satisfy each gate on both sides.
    pub fn price_both_sides(&self, prices: &mut Prices<'_>) {
        let opposing: Vec<NodeSet> = (0..self.roots.len())
            .map(|root| self.nodes_opposing(root))
            .collect();
        prices.satisfying_twice(|nodes| {
            self.roots
                .iter()
                .zip(&opposing)
                .any(|((_, holders), opposing)| holders.meets(nodes) && opposing.meets(nodes))
        });
    }

    fn strike_overlapping(
        &mut self,
        prices: &mut Prices<'_>,
        liars: usize,
        go: KeepGoing<'_>,
    ) -> Result<bool, OutOfTime> {
        self.price_both_sides(prices);
        let mut struck = false;
        for root in 0..self.roots.len() {
            check(go)?;
            let gate = self.roots[root].0;
            struck |= self.strike(root, |other| prices.opposing(gate, other) > liars);
        }
        Ok(struck)
    }

    fn strike_unsupported(
        &mut self,
        prices: &mut Prices<'_>,
        liars: usize,
        go: KeepGoing<'_>,
    ) -> Result<bool, OutOfTime> {
        let all_gates = Vec::from_iter(0..prices.of_gate.len());
        let mut struck = false;
        for root in 0..self.roots.len() {
            check(go)?;
            prices.satisfying(&all_gates, &self.nodes_opposing(root));
            struck |= self.strike(root, |other| prices.of_gate[other] > liars);
        }
        Ok(struck)
    }

    /// Strikes out the opponents of `root` that cost too much, and tells whether there were any.
    fn strike(&mut self, root: usize, mut too_dear: impl FnMut(GateId) -> bool) -> bool {
        let mut struck = false;
        for (other, (gate, _)) in self.roots.iter().enumerate() {
            if self.may_oppose[root][other] && too_dear(*gate) {
                (
                    self.may_oppose[root][other],
                    self.may_oppose[other][root],
                    struck,
                ) = (false, false, true);
            }
        }
        struck
    }

    /// The honest nodes that could be on either side at all.
    pub fn candidates(&self) -> NodeSet {
        (0..self.roots.len()).fold(NodeSet::EMPTY, |all, root| all | self.nodes_opposing(root))
    }

    fn nodes_opposing(&self, root: usize) -> NodeSet {
        let opposing = self
            .roots
            .iter()
            .zip(&self.may_oppose[root])
            .filter(|(_, may)| **may);
        opposing.fold(NodeSet::EMPTY, |all, ((_, holders), _)| all | *holders)
    }
}
