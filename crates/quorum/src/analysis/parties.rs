//! What lies or fails as one.

use std::collections::BTreeMap;

use crate::{Fbas, NodeId, NodeSet};

/// A division of a network's nodes into numbered parties.
#[derive(Clone, Debug)]
pub struct Parties {
    members: Vec<NodeSet>,
    party_of: Vec<usize>,
}

impl Parties {
    pub fn each_node(fbas: &Fbas) -> Parties {
        Parties::new((0..fbas.node_count()).collect())
    }

    /// Node `i` belongs to the party numbered `party_of[i]`.
    pub fn new(party_of: Vec<usize>) -> Parties {
        let mut members = vec![NodeSet::EMPTY; party_of.iter().max().map_or(0, |last| last + 1)];
        for (node, party) in party_of.iter().enumerate() {
            members[*party].insert(NodeId(node as u16));
        }
        Parties { members, party_of }
    }

    pub fn count(&self) -> usize {
        self.members.len()
    }

    pub fn members(&self, party: usize) -> NodeSet {
        self.members[party]
    }

    pub fn party_of(&self, node: NodeId) -> usize {
        self.party_of[node.index()]
    }

    /// The parties with a member in `nodes`, ascending.
    pub fn among(&self, nodes: &NodeSet) -> Vec<usize> {
        let mut parties: Vec<usize> = nodes.iter().map(|node| self.party_of(node)).collect();
        parties.sort_unstable();
        parties.dedup();
        parties
    }

    /// Classes of `nodes` that their quorum sets cannot tell apart, and that are of one party or each a party alone.
    /// Swapping two twins changes nothing, so a search need only decide how many of a class do a thing, not which.
    pub(super) fn twins(&self, fbas: &Fbas, nodes: &NodeSet) -> Vec<NodeSet> {
        let circuit = fbas.circuit();
        let mut named_by = vec![Vec::new(); fbas.node_count()];
        for gate in circuit.cone(nodes.iter().map(|node| circuit.roots[node.index()])) {
            (circuit.gates[gate].nodes & *nodes)
                .iter()
                .for_each(|node| named_by[node.index()].push(gate));
        }
        let mut classes: BTreeMap<_, NodeSet> = BTreeMap::new();
        for node in nodes.iter() {
            let party = Some(self.party_of(node)).filter(|party| self.members(*party).len() > 1);
            classes
                .entry((party, circuit.roots[node.index()], &named_by[node.index()]))
                .or_default()
                .insert(node);
        }
        classes.into_values().collect()
    }
}
