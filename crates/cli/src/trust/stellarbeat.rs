//! The stellarbeat "nodes" layout, which existing quorum tools read and write.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_ledger::trust::Roster;
use trellis_quorum::{Fbas, MAX_NODES, NodeId, QuorumSet};

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Node {
    pub public_key: String,
    pub name: Option<String>,
    pub organization_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub home_domain: Option<String>,
    quorum_set: Option<Set>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
struct Set {
    threshold: usize,
    #[serde(default)]
    validators: Vec<String>,
    #[serde(default)]
    inner_quorum_sets: Vec<Set>,
}

impl Node {
    pub fn organization(&self) -> Option<&String> {
        self.organization_id.as_ref().or(self.home_domain.as_ref())
    }
}

pub fn to_fbas(nodes: &[Node]) -> Result<Fbas> {
    ensure!(
        nodes.len() <= MAX_NODES,
        "it lists {} nodes, and at most {MAX_NODES} can be analysed",
        nodes.len()
    );
    let mut ids = BTreeMap::new();
    for (id, node) in (0..).map(NodeId).zip(nodes) {
        ensure!(
            ids.insert(node.public_key.as_str(), id).is_none(),
            "it lists the key {} twice",
            node.public_key
        );
    }
    let never = || QuorumSet::flat(1, []);
    Ok(Fbas::new(
        nodes
            .iter()
            .map(|node| {
                node.quorum_set
                    .as_ref()
                    .map_or_else(never, |set| set.numbered(&ids))
            })
            .collect(),
    ))
}

/// The validators, each firm an organization.
pub fn of_roster(roster: &Roster) -> Vec<Node> {
    let node = |id| Node {
        public_key: roster.node(id).key.to_string(),
        name: Some(roster.node(id).name.clone()),
        organization_id: Some(roster.firm(id).name.clone()),
        home_domain: None,
        quorum_set: Some(Set::by_key(roster.fbas().quorum_set(id), roster)),
    };
    roster.validators().iter().map(node).collect()
}

impl Set {
    fn by_key(set: &QuorumSet, roster: &Roster) -> Set {
        Set {
            threshold: set.threshold,
            validators: set
                .nodes
                .iter()
                .map(|id| roster.node(id).key.to_string())
                .collect(),
            inner_quorum_sets: set
                .inner
                .iter()
                .map(|inner| Set::by_key(inner, roster))
                .collect(),
        }
    }

    /// A key that is not listed never counts, and one that is named twice counts twice.
    fn numbered(&self, ids: &BTreeMap<&str, NodeId>) -> QuorumSet {
        let mut set = QuorumSet::nested(
            self.threshold,
            self.inner_quorum_sets
                .iter()
                .map(|set| set.numbered(ids))
                .collect(),
        );
        for id in self
            .validators
            .iter()
            .filter_map(|key| ids.get(key.as_str()).copied())
        {
            if set.nodes.contains(id) {
                set.inner.push(QuorumSet::flat(1, [id]));
            }
            set.nodes.insert(id);
        }
        set
    }
}
