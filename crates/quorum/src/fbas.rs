//! A federated Byzantine agreement system: every node's quorum set.

use crate::{MAX_NODES, NodeId, NodeSet, QuorumSet};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fbas {
    quorum_sets: Vec<QuorumSet>,
}

impl Fbas {
    /// Node `i` has the `i`th quorum set. A watcher is a node that no quorum set names.
    pub fn new(quorum_sets: Vec<QuorumSet>) -> Fbas {
        assert!(quorum_sets.len() <= MAX_NODES);
        Fbas { quorum_sets }
    }

    pub fn node_count(&self) -> usize {
        self.quorum_sets.len()
    }

    pub fn nodes(&self) -> NodeSet {
        (0..self.node_count() as u16).map(NodeId).collect()
    }

    pub fn quorum_set(&self, node: NodeId) -> &QuorumSet {
        &self.quorum_sets[node.index()]
    }

    /// Whether `set` holds one of `node`'s slices.
    pub fn satisfies(&self, node: NodeId, set: &NodeSet) -> bool {
        self.quorum_set(node).is_satisfied_by(set)
    }

    /// Whether `set` is v-blocking for `node`.
    pub fn blocks(&self, node: NodeId, set: &NodeSet) -> bool {
        self.quorum_set(node).is_blocked_by(set)
    }

    /// The union of all quorums inside `set`, which is empty if there is none.
    ///
    /// The members of `settled` have already seen a quorum of their own, and so need nobody.
    pub fn greatest_quorum(&self, set: &NodeSet, settled: &NodeSet) -> NodeSet {
        let mut quorum = *set;
        loop {
            let kept = quorum.iter().filter(|node| settled.contains(*node) || self.satisfies(*node, &quorum)).collect();
            if kept == quorum {
                return quorum;
            }
            quorum = kept;
        }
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
}
