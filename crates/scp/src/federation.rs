//! The questions that voting asks of the trust map.

use std::sync::Arc;

use trellis_quorum::analysis::Parties;
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

/// One trust map, as every slot under it uses it.
#[derive(Debug)]
pub struct Federation {
    slices: Arc<Fbas>,
    voters: NodeSet,
    /// The quorum sets by which certificates are judged. Only those of the core are kept, since they are evaluated often.
    certifying: Fbas,
    /// During a restart: each node's need of all the survivors.
    survivors: Option<Arc<Fbas>>,
    firms: Parties,
    safety_margin: usize,
}

impl Federation {
    /// `safety_margin` is how many of the `firms` may be lying.
    pub fn new(map: Arc<Fbas>, firms: Parties, safety_margin: usize) -> Federation {
        let voters = map.core();
        let unsatisfiable = QuorumSet::flat(1, []);
        let set_of = |node| match voters.contains(node) {
            true => map.quorum_set(node).clone(),
            false => unsatisfiable.clone(),
        };
        Federation {
            certifying: Fbas::new(map.nodes().iter().map(set_of).collect()),
            slices: map,
            voters,
            survivors: None,
            firms,
            safety_margin,
        }
    }

    /// For a restart. A node externalizes by `slices`, which the old sets satisfy and the survivors do too. Whatever blocks
    /// `survivors` blocks it, since a few of them may be all that is left of the quorum that closed a slot. Who votes, and
    /// what makes a certificate, stay as they are.
    pub fn restarting(self, slices: Arc<Fbas>, survivors: Arc<Fbas>) -> Federation {
        Federation {
            slices,
            survivors: Some(survivors),
            ..self
        }
    }

    pub(crate) fn is_restarting(&self) -> bool {
        self.survivors.is_some()
    }

    /// The validators that lead, prepare, commit and request. Every quorum holds a smaller one of voters alone, so no
    /// other node's vote could complete a certificate. The others only accept and externalize.
    pub fn voters(&self) -> NodeSet {
        self.voters
    }

    /// The nodes whose acceptance can matter to `node`.
    pub(crate) fn closure(&self, node: NodeId) -> NodeSet {
        self.slices.closure(node)
    }

    pub(crate) fn knows(&self, node: NodeId) -> bool {
        node.index() < self.slices.node_count()
    }

    /// Whether the votes of `nodes` would make a certificate.
    pub fn holds_a_quorum(&self, nodes: &NodeSet) -> bool {
        !self.greatest_quorum(nodes).is_empty()
    }

    /// A quorum among `nodes` that needs all of its members, so that no signature is checked or stored in vain.
    pub(crate) fn least_quorum(&self, nodes: &NodeSet) -> Option<NodeSet> {
        let mut quorum = Some(self.greatest_quorum(nodes)).filter(|it| !it.is_empty())?;
        for node in quorum.iter() {
            if quorum.contains(node) {
                let smaller = self.greatest_quorum(&quorum.without(node));
                quorum = if smaller.is_empty() { quorum } else { smaller };
            }
        }
        Some(quorum)
    }

    fn greatest_quorum(&self, nodes: &NodeSet) -> NodeSet {
        self.certifying.greatest_quorum(nodes, &NodeSet::EMPTY)
    }

    /// Whether `nodes` cannot all be lying, unless more firms lie than the safety margin allows.
    pub fn includes_an_honest_node(&self, nodes: &NodeSet) -> bool {
        self.firms.among(nodes).len() > self.safety_margin || self.holds_a_quorum(nodes)
    }

    /// Whether `node` should take the word of `others` without a certificate. A quorum's word is as good as one. Fewer must
    /// block it, as in published SCP, and also be too many to lie, since a safe map can have a node that one liar blocks.
    ///
    /// Either way they have a member in each of its quorums. So in any honest quorum, the first to accept has a certificate
    /// for the rest. That would not hold if a slice of its own were enough.
    pub fn convinces(&self, node: NodeId, others: &NodeSet) -> bool {
        let mut needs = self.survivors.iter().chain([&self.slices]);
        !others.is_empty()
            && (self.holds_a_quorum(others)
                || needs.any(|it| it.blocks(node, others)) && self.includes_an_honest_node(others))
    }

    /// Whether `nodes` hold a quorum of `node`'s own. The members of `settled` have found theirs, and need nobody.
    pub(crate) fn is_quorum_of(&self, node: NodeId, nodes: &NodeSet, settled: &NodeSet) -> bool {
        self.slices.has_quorum_for(node, nodes, settled)
    }
}
