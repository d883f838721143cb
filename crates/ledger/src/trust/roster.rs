//! The trust map as agreement uses it: by number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hashbrown::HashMap;
use trellis_quorum::analysis::Parties;
use trellis_quorum::{Fbas, NodeId, NodeSet, QuorumSet};

use super::{Firm, Member, NamedQuorumSet, Node, Role, TrustMap};
use crate::{Hash, Header, PublicKey, Seal};

/// Nodes are numbered in the map's order, so a [`NodeId`] means nothing under another map.
#[derive(Clone, Debug)]
pub struct Roster {
    map: TrustMap,
    hash: Hash,
    /// Each node's firm, and its place in that firm.
    places: Vec<(usize, usize)>,
    /// Every message is looked up here, often more than once.
    ids: HashMap<PublicKey, NodeId>,
    keys: Vec<PublicKey>,
    validators: NodeSet,
    fbas: Arc<Fbas>,
}

impl Roster {
    /// `map` must have passed [`TrustMap::check`].
    pub fn new(map: TrustMap) -> Roster {
        let places: Vec<(usize, usize)> = (map.firms.iter().enumerate())
            .flat_map(|(index, firm)| (0..firm.nodes.len()).map(move |place| (index, place)))
            .collect();
        let (mut ids, mut validators, mut named) =
            (HashMap::new(), NodeSet::EMPTY, BTreeMap::new());
        for (id, &(firm, place)) in (0..).map(NodeId).zip(&places) {
            let (firm, node) = (&map.firms[firm], &map.firms[firm].nodes[place]);
            ids.insert(node.key, id);
            if node.role == Role::Validator {
                validators.insert(id);
                for name in [&firm.name, &node.name] {
                    named
                        .entry(name.as_str())
                        .or_insert(NodeSet::EMPTY)
                        .insert(id);
                }
            }
        }
        let of_firms: Vec<QuorumSet> = map
            .firms
            .iter()
            .map(|firm| quorum_set(&firm.trusts, &named))
            .collect();
        let fbas = Arc::new(Fbas::new(
            places
                .iter()
                .map(|(firm, _)| of_firms[*firm].clone())
                .collect(),
        ));
        Roster {
            hash: map.hash(),
            keys: (map.firms.iter().flat_map(|firm| &firm.nodes))
                .map(|node| node.key)
                .collect(),
            map,
            places,
            ids,
            validators,
            fbas,
        }
    }

    /// The same map and numbers, but any of `sets` satisfies every node too. Only restarts need this.
    pub(crate) fn widened(&self, sets: &[QuorumSet]) -> Roster {
        let either = |node| {
            let own = self.fbas.quorum_set(node);
            QuorumSet::nested(1, sets.iter().chain([own]).cloned().collect())
        };
        let fbas = Arc::new(Fbas::new(self.fbas.nodes().iter().map(either).collect()));
        Roster {
            fbas,
            ..self.clone()
        }
    }

    /// The firms that more than half of all firms name in their quorum sets, or all firms if there are none such.
    pub fn core_firms(&self) -> Vec<String> {
        let firms = &self.map.firms;
        let sets = firms
            .iter()
            .filter_map(|firm| self.quorum_set_of(&firm.name));
        let named: Vec<NodeSet> = sets.map(QuorumSet::members).collect();
        let is_core = |index: &usize| {
            let nodes = self.nodes_of(*index);
            2 * named
                .iter()
                .filter(|members| !(**members & nodes).is_empty())
                .count()
                > firms.len()
        };
        let has_core = (0..firms.len()).any(|index| is_core(&index));
        let core = (0..firms.len()).filter(|index| !has_core || is_core(index));
        core.map(|index| firms[index].name.clone()).collect()
    }

    pub fn map(&self) -> &TrustMap {
        &self.map
    }

    /// The map's hash.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Watchers are in it too, as nodes that nobody names.
    pub fn fbas(&self) -> &Arc<Fbas> {
        &self.fbas
    }

    pub fn node_count(&self) -> usize {
        self.places.len()
    }

    pub fn validators(&self) -> NodeSet {
        self.validators
    }

    pub fn id(&self, key: &PublicKey) -> Option<NodeId> {
        self.ids.get(key).copied()
    }

    pub fn validator(&self, key: &PublicKey) -> Option<NodeId> {
        self.id(key).filter(|id| self.validators.contains(*id))
    }

    pub fn key(&self, id: NodeId) -> PublicKey {
        self.keys[id.index()]
    }

    pub fn node(&self, id: NodeId) -> &Node {
        let (firm, place) = self.places[id.index()];
        &self.map.firms[firm].nodes[place]
    }

    pub fn firm_index(&self, id: NodeId) -> usize {
        self.places[id.index()].0
    }

    pub fn firm(&self, id: NodeId) -> &Firm {
        &self.map.firms[self.firm_index(id)]
    }

    /// The validators and watchers of the firm at `index`.
    pub fn nodes_of(&self, index: usize) -> NodeSet {
        self.map.firms[index]
            .nodes
            .iter()
            .filter_map(|node| self.id(&node.key))
            .collect()
    }

    pub fn quorum_set_of(&self, firm: &str) -> Option<&QuorumSet> {
        Some(
            self.fbas
                .quorum_set(self.id(&self.map.firm(firm)?.nodes.first()?.key)?),
        )
    }

    pub fn names(&self, nodes: &NodeSet) -> Vec<String> {
        nodes.iter().map(|id| self.node(id).name.clone()).collect()
    }

    /// Names for the validators in `nodes`: a firm's name if all its validators are there, and otherwise their own.
    pub fn short_names(&self, nodes: &NodeSet) -> Vec<String> {
        let of_firm = |index: usize| {
            let validators = self.nodes_of(index) & self.validators;
            if validators.is_subset(nodes) {
                vec![self.map.firms[index].name.clone()]
            } else {
                self.names(&(validators & *nodes))
            }
        };
        (0..self.map.firms.len()).flat_map(of_firm).collect()
    }

    /// The firms with a node in `nodes`.
    pub fn firm_names(&self, nodes: &NodeSet) -> Vec<String> {
        self.parties()
            .among(nodes)
            .into_iter()
            .map(|firm| self.map.firms[firm].name.clone())
            .collect()
    }

    /// The firms, in the map's order, as the analysis counts them.
    pub fn parties(&self) -> Parties {
        Parties::new(self.places.iter().map(|(firm, _)| *firm).collect())
    }

    /// The union of all quorums of validators among `nodes`.
    pub fn greatest_quorum(&self, nodes: &NodeSet) -> NodeSet {
        (self.fbas).greatest_quorum(&(*nodes & self.validators), &NodeSet::EMPTY)
    }

    pub fn holds_a_quorum(&self, nodes: &NodeSet) -> bool {
        !self.greatest_quorum(nodes).is_empty()
    }

    /// Whether every quorum has one of `nodes`.
    pub fn cannot_do_without(&self, nodes: &NodeSet) -> bool {
        !self.holds_a_quorum(&(self.validators - *nodes))
    }

    /// Whether `nodes` are more than half of the validators of `firm`.
    pub fn speak_for(&self, firm: &str, nodes: &NodeSet) -> bool {
        let index = self.map.firms.iter().position(|it| it.name == firm);
        let own = index.map_or(NodeSet::EMPTY, |it| self.nodes_of(it) & self.validators);
        2 * (own & *nodes).len() > own.len()
    }

    /// Whether the firms whose admin keys are among `signers` contain a quorum.
    pub fn admins_hold_a_quorum(&self, signers: &BTreeSet<PublicKey>) -> bool {
        let firms = self.map.firms.iter().enumerate();
        let approving = firms.filter(|(_, firm)| signers.contains(&firm.admin));
        let nodes = approving.fold(NodeSet::EMPTY, |nodes, (index, _)| {
            nodes | self.nodes_of(index)
        });
        self.holds_a_quorum(&nodes)
    }

    /// Whether seals by `sealers` prove a ledger to a reader who relies on `firm`: they must contain a quorum, and it
    /// must satisfy that firm's quorum set. The set alone would not do, since a safe map can have one that a single
    /// liar satisfies. If `firm` is not in this map, any quorum will do: none fits within the safety margin.
    pub fn convinces(&self, firm: &str, sealers: &NodeSet) -> bool {
        let quorum = self.greatest_quorum(sealers);
        !quorum.is_empty()
            && self
                .quorum_set_of(firm)
                .is_none_or(|set| set.is_satisfied_by(&quorum))
    }

    /// The validators that have a valid seal on `header` among `seals`. Only a signer's first seal is looked at.
    pub fn sealers(&self, network: &Hash, header: &Header, seals: &[Seal]) -> NodeSet {
        let digest = header.seal_digest(network);
        let (mut seen, mut valid) = (NodeSet::EMPTY, NodeSet::EMPTY);
        for seal in seals {
            let Some(id) = self
                .validator(&seal.signer)
                .filter(|id| !seen.contains(*id))
            else {
                continue;
            };
            seen.insert(id);
            if seal.signer.verifies(&digest, &seal.signature) {
                valid.insert(id);
            }
        }
        valid
    }
}

/// `named` gives the validators that each firm's name, and each validator's name, stands for.
fn quorum_set(set: &NamedQuorumSet, named: &BTreeMap<&str, NodeSet>) -> QuorumSet {
    let mut numbered = QuorumSet::nested(set.need as usize, Vec::new());
    for member in &set.members {
        match member {
            Member::Group(group) => numbered.inner.push(quorum_set(group, named)),
            Member::Validator(name) => numbered.nodes = numbered.nodes | named[name.as_str()],
            Member::Firm(name) => {
                let validators = named[name.as_str()];
                numbered
                    .inner
                    .push(QuorumSet::flat(validators.len() / 2 + 1, validators.iter()));
            }
        }
    }
    numbered
}
