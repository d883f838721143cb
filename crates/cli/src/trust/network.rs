//! A network to analyse, from either kind of file, with names to report it by.

use std::path::Path;

use anyhow::{Context, Result};
use trellis_ledger::trust::{NetworkFile, Roster};
use trellis_ledger::{Domain, SecretKey};
use trellis_quorum::analysis::Parties;
use trellis_quorum::{Fbas, NodeSet};

use super::stellarbeat;
use crate::files;

/// A network file has no keys, and analysis needs none, but a trust map does.
const STAND_IN_KEYS: Domain = Domain::new("trellis/stand-in-key");

pub struct Network {
    pub fbas: Fbas,
    pub nodes: Named,
    pub firms: Named,
}

/// Parties, and what each is called.
pub struct Named {
    pub parties: Parties,
    names: Vec<String>,
}

impl Named {
    /// From the name of each node's party.
    fn new(of_nodes: impl Iterator<Item = String>) -> Named {
        let mut names = Vec::new();
        let number = |name| {
            names
                .iter()
                .position(|known| *known == name)
                .unwrap_or_else(|| {
                    names.push(name);
                    names.len() - 1
                })
        };
        Named {
            parties: Parties::new(of_nodes.map(number).collect()),
            names,
        }
    }

    pub fn among(&self, nodes: &NodeSet) -> Vec<String> {
        self.parties
            .among(nodes)
            .into_iter()
            .map(|party| self.names[party].clone())
            .collect()
    }
}

impl Network {
    pub fn read(path: &Path) -> Result<Network> {
        let text = files::read_text(path)?;
        let is_json = path
            .extension()
            .is_some_and(|extension| extension == "json")
            || serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok();
        let network = if is_json {
            Network::from_stellarbeat(&text)
        } else {
            Network::from_network_file(&text)
        };
        network.with_context(|| format!("cannot use {}", path.display()))
    }

    fn from_network_file(text: &str) -> Result<Network> {
        let key = |name: &str| SecretKey::from_seed(STAND_IN_KEYS.hash(name.as_bytes()).0);
        let roster = Roster::new(NetworkFile::parse(text)?.to_map(key, |_| "localhost:0".into())?);
        let all = roster.fbas().nodes();
        Ok(Network {
            fbas: Fbas::clone(roster.fbas()),
            nodes: Named::new(roster.names(&all).into_iter()),
            firms: Named::new(all.iter().map(|node| roster.firm(node).name.clone())),
        })
    }

    fn from_stellarbeat(text: &str) -> Result<Network> {
        let nodes: Vec<stellarbeat::Node> =
            serde_json::from_str(text).context("it is not a stellarbeat list of nodes")?;
        Ok(Network {
            fbas: stellarbeat::to_fbas(&nodes)?,
            nodes: Named::new(nodes.iter().map(|node| node.public_key.clone())),
            firms: Named::new(
                nodes
                    .iter()
                    .map(|node| node.organization().unwrap_or(&node.public_key).clone()),
            ),
        })
    }
}
