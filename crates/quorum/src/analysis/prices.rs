//! Lower bounds on how many parties it takes to make a gate do something.
//!
//! Counting is what a SAT solver is worst at: "nine of thirteen, twice, overlap in five" is a pigeonhole argument.
//! These bounds do the counting beforehand. They hold for any circuit, and are exact where no party feeds two inputs
//! of one gate, which is how people write quorum sets.

use super::Parties;
use crate::circuit::{Gate, GateId};
use crate::{Fbas, NodeId, NodeSet};

/// The price of what no number of parties can do.
pub(super) const IMPOSSIBLE: usize = usize::MAX >> 24;

pub(super) struct Prices<'a> {
    gates: &'a [Gate],
    /// By gate: the nodes that it names directly, without any that the network lacks.
    nodes: Vec<Vec<NodeId>>,
    /// By gate: the nodes that it names at any depth.
    pub members: Vec<NodeSet>,
    /// By gate: the most inputs that one party feeds.
    sharing: Vec<usize>,
    /// By gate: the price of the last question asked.
    pub of_gate: Vec<usize>,
    inputs: Vec<usize>,
}

impl<'a> Prices<'a> {
    pub fn new(fbas: &'a Fbas, parties: &Parties) -> Prices<'a> {
        let gates = &fbas.circuit().gates[..];
        let nodes: Vec<Vec<NodeId>> = gates
            .iter()
            .map(|gate| (gate.nodes & fbas.nodes()).iter().collect())
            .collect();
        let (mut members, mut sharing) = (Vec::<NodeSet>::new(), Vec::new());
        for (gate, nodes) in gates.iter().zip(&nodes) {
            let mut fed = vec![0; parties.count()];
            let through_inner = gate
                .inner
                .iter()
                .flat_map(|inner| parties.among(&members[*inner]));
            nodes
                .iter()
                .map(|node| parties.party_of(*node))
                .chain(through_inner)
                .for_each(|party| fed[party] += 1);
            sharing.push(fed.into_iter().fold(1, usize::max));
            members.push(
                gate.inner
                    .iter()
                    .fold(gate.nodes & fbas.nodes(), |all, inner| {
                        all | members[*inner]
                    }),
            );
        }
        Prices {
            gates,
            nodes,
            members,
            sharing,
            of_gate: vec![0; gates.len()],
            inputs: Vec::new(),
        }
    }

    /// Prices satisfying each gate of `cone` with liars, when the nodes of `helping` come free.
    pub fn satisfying(&mut self, cone: &[GateId], helping: &NodeSet) {
        self.price_each(
            cone,
            |node| usize::from(!helping.contains(node)),
            |threshold, _| threshold,
        );
    }

    /// Prices blocking each gate of `cone`, when only `up` are up and `spared` must stay so.
    pub fn blocking(&mut self, cone: &[GateId], up: &NodeSet, spared: &NodeSet) {
        let of_node = |node| match (up.contains(node), spared.contains(node)) {
            (false, _) => 0,
            (true, false) => 1,
            (true, true) => IMPOSSIBLE,
        };
        self.price_each(cone, of_node, |threshold, inputs| {
            (inputs + 1).saturating_sub(threshold)
        });
    }

    /// Prices satisfying each gate on both sides of a split. Unless the honest nodes that a gate names `can_be_torn`
    /// between the sides, the liars must satisfy it for one side all by themselves.
    pub fn satisfying_twice(&mut self, can_be_torn: impl Fn(&NodeSet) -> bool) {
        self.satisfying(&Vec::from_iter(0..self.gates.len()), &NodeSet::EMPTY);
        for gate in 0..self.gates.len() {
            let by_liars_alone = if can_be_torn(&self.members[gate]) {
                0
            } else {
                self.of_gate[gate]
            };
            self.of_gate[gate] = self.opposing(gate, gate).max(by_liars_alone);
        }
    }

    /// The price of satisfying `left` on one side and `right` on the other, after [`Self::satisfying_twice`].
    ///
    /// If the two thresholds add up to more than there are inputs between them, that many count for both sides.
    pub fn opposing(&mut self, left: GateId, right: GateId) -> usize {
        let (one, other) = (&self.gates[left], &self.gates[right]);
        self.inputs.clear();
        self.inputs.extend(
            self.nodes[left]
                .iter()
                .filter(|node| other.nodes.contains(**node))
                .map(|_| 1),
        );
        let mut unmatched = other.inner.iter().peekable();
        for inner in &one.inner {
            while unmatched.next_if(|next| *next < inner).is_some() {}
            self.inputs.extend(
                unmatched
                    .next_if_eq(&inner)
                    .map(|common| self.of_gate[*common]),
            );
        }
        let between_them =
            self.nodes[left].len() + one.inner.len() + self.nodes[right].len() + other.inner.len()
                - self.inputs.len();
        let twice = one
            .threshold
            .saturating_add(other.threshold)
            .saturating_sub(between_them);
        cheapest(
            &mut self.inputs,
            twice,
            self.sharing[left].min(self.sharing[right]),
        )
    }

    fn price_each(
        &mut self,
        cone: &[GateId],
        of_node: impl Fn(NodeId) -> usize,
        needed: fn(usize, usize) -> usize,
    ) {
        for &gate in cone {
            self.inputs.clear();
            self.inputs
                .extend(self.nodes[gate].iter().map(|node| of_node(*node)));
            self.inputs.extend(
                self.gates[gate]
                    .inner
                    .iter()
                    .map(|inner| self.of_gate[*inner]),
            );
            let needed = needed(self.gates[gate].threshold, self.inputs.len());
            self.of_gate[gate] = cheapest(&mut self.inputs, needed, self.sharing[gate]);
        }
    }
}

/// The least that `needed` of these inputs can cost, if one party may pay toward `sharing` of them.
fn cheapest(inputs: &mut [usize], needed: usize, sharing: usize) -> usize {
    if needed == 0 {
        return 0;
    }
    if needed > inputs.len() {
        return IMPOSSIBLE;
    }
    let (cheaper, dearest, _) = inputs.select_nth_unstable(needed - 1);
    let total = cheaper
        .iter()
        .fold(*dearest, |total, price| total.saturating_add(*price));
    total.div_ceil(sharing).max(*dearest).min(IMPOSSIBLE)
}
