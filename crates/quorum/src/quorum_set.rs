//! One node's choice of whom to trust.

use crate::{NodeId, NodeSet};

/// A threshold over members, each a node or a nested quorum set.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QuorumSet {
    pub threshold: usize,
    pub nodes: NodeSet,
    pub inner: Vec<QuorumSet>,
}

impl QuorumSet {
    pub fn flat(threshold: usize, nodes: impl IntoIterator<Item = NodeId>) -> QuorumSet {
        QuorumSet {
            threshold,
            nodes: nodes.into_iter().collect(),
            inner: Vec::new(),
        }
    }

    pub fn nested(threshold: usize, inner: Vec<QuorumSet>) -> QuorumSet {
        QuorumSet {
            threshold,
            nodes: NodeSet::EMPTY,
            inner,
        }
    }

    pub fn is_satisfied_by(&self, set: &NodeSet) -> bool {
        let inner = self
            .inner
            .iter()
            .filter(|inner| inner.is_satisfied_by(set))
            .count();
        (self.nodes & *set).len() + inner >= self.threshold
    }

    /// Whether `set` meets every slice.
    pub fn is_blocked_by(&self, set: &NodeSet) -> bool {
        let inner = self
            .inner
            .iter()
            .filter(|inner| !inner.is_blocked_by(set))
            .count();
        (self.nodes - *set).len() + inner < self.threshold
    }

    /// Every node named at any depth.
    pub fn members(&self) -> NodeSet {
        self.inner
            .iter()
            .fold(self.nodes, |all, inner| all | inner.members())
    }
}
