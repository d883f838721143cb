//! A network file with its nodes numbered. The lab names a node by this number, and a firm by its place in the file.

use std::collections::BTreeSet;

use trellis_ledger::trust::{NetworkFile, NodeEntry, Role};
use trellis_ledger::{Charter, Domain, SecretKey};

const TEST_KEY: Domain = Domain::new("trellis-lab/key");

#[derive(Clone, Debug)]
pub struct Network {
    pub file: NetworkFile,
    /// In the order in which the genesis roster numbers them.
    pub nodes: Vec<NodeEntry>,
}

/// The key of a node, a firm's admin or an asset's issuer, from its name alone. Anyone can work it out.
pub fn test_key(name: &str) -> SecretKey {
    SecretKey::from_seed(TEST_KEY.hash(name.as_bytes()).0)
}

impl Network {
    pub fn parse(text: &str) -> anyhow::Result<Network> {
        let file = NetworkFile::parse(text)?;
        file.to_map(test_key, |_| "localhost:1".into())?;
        Ok(Network {
            nodes: file.nodes(),
            file,
        })
    }

    /// The file's charter as scenarios use it. A network's hash picks its leaders, so it is part of a scenario's seed. This
    /// keeps the rollback margin out of it, which only the safety check reads.
    pub fn staged_charter(&self) -> Charter {
        Charter {
            rollback_margin: 0,
            ..self.file.charter.clone()
        }
    }

    pub fn name(&self, node: usize) -> &str {
        &self.nodes[node].name
    }

    pub fn node_named(&self, name: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node.name == name)
    }

    pub fn region(&self, node: usize) -> &str {
        &self.file.firms[self.nodes[node].firm].region
    }

    pub fn is_validator(&self, node: usize) -> bool {
        self.nodes[node].role == Role::Validator
    }

    pub fn validators(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|node| self.is_validator(*node))
    }

    /// A firm's validators, then its watchers.
    pub fn nodes_of(&self, firm: usize) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(move |node| self.nodes[*node].firm == firm)
    }

    /// For each node, its part of a load that firms take by Zipf's law, as in `peak.toml`.
    pub fn shares_of_load(&self) -> impl Iterator<Item = u64> {
        let parts = |firm: usize| (firm + 1) * self.nodes_of(firm).count();
        (self.nodes.iter()).map(move |node| (1 << 32) / parts(node.firm) as u64)
    }

    pub fn firms_of(&self, nodes: impl IntoIterator<Item = usize>) -> BTreeSet<usize> {
        nodes
            .into_iter()
            .map(|node| self.nodes[node].firm)
            .collect()
    }
}
