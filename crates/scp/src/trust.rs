//! Federated voting's questions, asked from one node's point of view.

use std::sync::Arc;

use trellis_quorum::{Fbas, NodeId, NodeSet};

use crate::Config;

/// On what grounds a claim can be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Grounds {
    Quorum,
    BlockingSet,
}

#[derive(Clone, Debug)]
pub(crate) struct Trust {
    fbas: Arc<Fbas>,
    pub node: NodeId,
    pub voting: bool,
    /// The nodes whose statements count. We are among them only if we vote.
    pub counted: NodeSet,
    /// We vote, and the network has no quorum without us.
    is_indispensable: bool,
}

impl Trust {
    pub fn new(config: &Config) -> Trust {
        let closure = config.fbas.closure(config.node);
        let counted = if config.voting {
            closure
        } else {
            closure.without(config.node)
        };
        let without_us = config
            .fbas
            .greatest_quorum(&closure.without(config.node), &NodeSet::EMPTY);
        Trust {
            is_indispensable: config.voting && without_us.is_empty(),
            fbas: config.fbas.clone(),
            node: config.node,
            voting: config.voting,
            counted,
        }
    }

    pub fn knows(&self, node: NodeId) -> bool {
        node.index() < self.fbas.node_count()
    }

    /// The members of `settled` have externalized, so they no longer need slices of their own.
    ///
    /// If every quorum holds us, nobody has externalized without our word, so none counts that lacks it. Otherwise a liar
    /// that satisfies our quorum set could make us accept any value, and with us everyone.
    pub fn is_quorum(&self, nodes: &NodeSet, settled: &NodeSet) -> bool {
        !nodes.is_empty()
            && (!self.is_indispensable || nodes.contains(self.node))
            && self.fbas.has_quorum_for(self.node, nodes, settled)
    }

    /// The union of the quorums among `nodes`, ours or not.
    pub fn greatest_quorum(&self, nodes: &NodeSet) -> NodeSet {
        self.fbas.greatest_quorum(nodes, &NodeSet::EMPTY)
    }

    pub fn is_blocking(&self, nodes: &NodeSet) -> bool {
        !nodes.is_empty() && self.fbas.blocks(self.node, nodes)
    }

    /// `voted` includes those who have accepted.
    pub fn grounds(
        &self,
        voted: &NodeSet,
        accepted: &NodeSet,
        settled: &NodeSet,
    ) -> Option<Grounds> {
        if self.is_quorum(voted, settled) {
            Some(Grounds::Quorum)
        } else {
            self.is_blocking(accepted).then_some(Grounds::BlockingSet)
        }
    }
}
