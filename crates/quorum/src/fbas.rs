//! A federated Byzantine agreement system: every node's quorum set.

use std::fmt;
use std::hash::{Hash, Hasher};

use crate::circuit::{Circuit, GateId};
use crate::{MAX_NODES, NodeId, NodeSet, QuorumSet};

#[derive(Clone)]
pub struct Fbas {
    quorum_sets: Vec<QuorumSet>,
    circuit: Circuit,
    nodes: NodeSet,
    /// By gate: who has it as a quorum set, if anyone.
    holders: Vec<Option<Box<Holders>>>,
}

/// The nodes that share one quorum set, and the gates to evaluate for it.
#[derive(Clone)]
struct Holders {
    nodes: NodeSet,
    cone: Vec<GateId>,
}

impl Fbas {
    /// Node `i` has the `i`th quorum set. A watcher is a node that no quorum set names.
    pub fn new(quorum_sets: Vec<QuorumSet>) -> Fbas {
        assert!(quorum_sets.len() <= MAX_NODES);
        let circuit = Circuit::new(&quorum_sets);
        let nodes: NodeSet = (0..quorum_sets.len() as u16).map(NodeId).collect();
        let mut holders = vec![None; circuit.gates.len()];
        for (node, &root) in nodes.iter().zip(&circuit.roots) {
            let first = || {
                Box::new(Holders {
                    nodes: NodeSet::EMPTY,
                    cone: circuit.cone([root]),
                })
            };
            holders[root].get_or_insert_with(first).nodes.insert(node);
        }
        Fbas {
            quorum_sets,
            circuit,
            nodes,
            holders,
        }
    }

    pub fn node_count(&self) -> usize {
        self.quorum_sets.len()
    }

    pub fn nodes(&self) -> NodeSet {
        self.nodes
    }

    pub fn quorum_set(&self, node: NodeId) -> &QuorumSet {
        &self.quorum_sets[node.index()]
    }

    /// Whether `set` holds one of `node`'s slices.
    pub fn satisfies(&self, node: NodeId, set: &NodeSet) -> bool {
        let cone = self.holders[self.circuit.roots[node.index()]]
            .as_ref()
            .map_or(&[][..], |holders| &holders.cone);
        self.circuit.with_signals(set, |mut signals| {
            cone.iter().fold(false, |_, gate| signals.evaluate(*gate))
        })
    }

    /// Whether `set` is v-blocking for `node`.
    pub fn blocks(&self, node: NodeId, set: &NodeSet) -> bool {
        !self.satisfies(node, &(NodeSet::FULL - *set))
    }

    /// The union of all quorums inside `set`, which is empty if there is none.
    ///
    /// The members of `settled` have already seen a quorum of their own, and so need nobody.
    pub fn greatest_quorum(&self, set: &NodeSet, settled: &NodeSet) -> NodeSet {
        self.circuit
            .with_signals(&(*set & self.nodes), |mut signals| {
                loop {
                    let mut shrank = false;
                    for (gate, holders) in self.holders.iter().enumerate() {
                        if let (false, Some(holders)) = (signals.evaluate(gate), holders) {
                            shrank |= signals.turn_off(&holders.nodes, settled);
                        }
                    }
                    if !shrank {
                        return signals.nodes();
                    }
                }
            })
    }

    /// Whether `set` contains a quorum that satisfies `node`, which need not be in it.
    pub fn has_quorum_for(&self, node: NodeId, set: &NodeSet, settled: &NodeSet) -> bool {
        self.satisfies(node, set) && self.satisfies(node, &self.greatest_quorum(set, settled))
    }

    /// The nodes whose statements can matter to `node`: those it trusts, those they trust, and so on.
    pub fn closure(&self, node: NodeId) -> NodeSet {
        let mut reached = self.quorum_set(node).members();
        let mut visited = NodeSet::EMPTY;
        while let Some(next) = (reached - visited).iter().next() {
            visited.insert(next);
            reached = reached | self.quorum_set(next).members();
        }
        reached
    }

    /// The nodes that are depended on by everyone whom they depend on, directly or not. These are the sinks among the
    /// strongly connected components of the trust graph. If all quorums intersect there is one such component, and every
    /// minimal quorum lies inside it.
    pub fn core(&self) -> NodeSet {
        let closures = self.distinct_quorum_sets();
        let closures = closures.filter_map(|(_, it)| Some((it, self.closure(it.iter().next()?))));
        let closures = Vec::from_iter(closures);
        let is_sink = |reached: &NodeSet| {
            let mut within = closures
                .iter()
                .filter(|(holders, _)| holders.meets(reached));
            within.all(|(_, theirs)| theirs == reached)
        };
        let sinks = closures.iter().map(|(_, reached)| *reached).filter(is_sink);
        sinks.fold(NodeSet::EMPTY, |all, sink| all | sink)
    }

    pub(crate) fn circuit(&self) -> &Circuit {
        &self.circuit
    }

    /// The gate of each distinct quorum set, with the nodes that have it.
    pub(crate) fn distinct_quorum_sets(&self) -> impl Iterator<Item = (GateId, NodeSet)> {
        self.holders
            .iter()
            .enumerate()
            .filter_map(|(gate, holders)| Some((gate, holders.as_ref()?.nodes)))
    }
}

// All else in an `Fbas` is derived from its quorum sets.
impl PartialEq for Fbas {
    fn eq(&self, other: &Fbas) -> bool {
        self.quorum_sets == other.quorum_sets
    }
}

impl Eq for Fbas {}

impl Hash for Fbas {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.quorum_sets.hash(state);
    }
}

impl fmt::Debug for Fbas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Fbas").field(&self.quorum_sets).finish()
    }
}
