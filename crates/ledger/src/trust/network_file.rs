//! A network described without keys or addresses, as in `networks/`: for analysis, devnets and test runs.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{Firm, MAX_FIRM_NODES, MapError, NamedQuorumSet, Node, Role, TrustMap};
use crate::{Charter, SecretKey};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    #[serde(deserialize_with = "Charter::from_draft")]
    pub charter: Charter,
    #[serde(default)]
    round_trip_ms: RoundTrips,
    #[serde(rename = "firm")]
    pub firms: Vec<FirmEntry>,
}

#[derive(Clone, Debug, Default, Deserialize)]
struct RoundTrips {
    within_region: u64,
    #[serde(flatten)]
    between: BTreeMap<String, BTreeMap<String, u64>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FirmEntry {
    pub name: String,
    #[serde(default)]
    pub kind: String,
    /// A label for workloads to select by. Nodes never read it.
    #[serde(default)]
    pub tier: String,
    #[serde(default)]
    pub region: String,
    #[serde(default)]
    pub country: String,
    pub validators: usize,
    #[serde(default)]
    pub watchers: usize,
    pub trusts: Vec<String>,
    pub need: u32,
}

/// One node of a network file: validators are `m07-1`, `m07-2` and so on, and watchers `m07-w1`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeEntry {
    pub name: String,
    pub role: Role,
    /// Its firm's position in the file.
    pub firm: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkFileError {
    #[error("not a network file: {0}")]
    Syntax(#[from] toml::de::Error),
    #[error("[round_trip_ms] has no figure between {0} and {1}; add one")]
    RoundTrip(String, String),
    #[error(transparent)]
    Map(#[from] MapError),
}

impl NetworkFile {
    pub fn parse(text: &str) -> Result<NetworkFile, NetworkFileError> {
        let file: NetworkFile = toml::from_str(text)?;
        for firm in &file.firms {
            if firm.validators.saturating_add(firm.watchers) > MAX_FIRM_NODES {
                return Err(MapError::NodeCount(firm.name.clone()).into());
            }
            if let Some(other) = file
                .firms
                .iter()
                .find(|other| file.round_trip(&firm.region, &other.region).is_none())
            {
                return Err(NetworkFileError::RoundTrip(
                    firm.region.clone(),
                    other.region.clone(),
                ));
            }
        }
        Ok(file)
    }

    /// The round trip between the regions of the firms at two positions.
    pub fn round_trip_ms(&self, from: usize, to: usize) -> u64 {
        self.round_trip(&self.firms[from].region, &self.firms[to].region)
            .unwrap_or_default()
    }

    fn round_trip(&self, from: &str, to: &str) -> Option<u64> {
        let listed = |from: &str, to: &str| self.round_trip_ms.between.get(from)?.get(to).copied();
        if from == to {
            Some(self.round_trip_ms.within_region)
        } else {
            listed(from, to).or_else(|| listed(to, from))
        }
    }

    /// Every node, in the order in which a roster numbers them.
    pub fn nodes(&self) -> Vec<NodeEntry> {
        let mut nodes = Vec::new();
        for (
            firm,
            FirmEntry {
                name,
                validators,
                watchers,
                ..
            },
        ) in self.firms.iter().enumerate()
        {
            let entry = |name, role| NodeEntry { name, role, firm };
            nodes.extend((1..=*validators).map(|n| entry(format!("{name}-{n}"), Role::Validator)));
            nodes.extend((1..=*watchers).map(|n| entry(format!("{name}-w{n}"), Role::Watcher)));
        }
        nodes
    }

    /// The trust map, given a key for each node's name and each firm's, and an address for each node's number.
    pub fn to_map(
        &self,
        mut key: impl FnMut(&str) -> SecretKey,
        mut address: impl FnMut(usize) -> String,
    ) -> Result<TrustMap, MapError> {
        let firm = |entry: &FirmEntry| Firm {
            name: entry.name.clone(),
            admin: key(&entry.name).public(),
            trusts: NamedQuorumSet::of_firms(entry.need, &entry.trusts),
            nodes: Vec::new(),
        };
        let mut firms: Vec<Firm> = self.firms.iter().map(firm).collect();
        for (number, entry) in self.nodes().into_iter().enumerate() {
            let firm = &mut firms[entry.firm];
            firm.nodes.push(Node::new(
                &firm.name,
                &entry.name,
                entry.role,
                &address(number),
                &key(&entry.name),
            ));
        }
        let map = TrustMap { firms };
        map.check().map(|()| map)
    }
}
