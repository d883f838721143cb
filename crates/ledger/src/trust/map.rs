//! The trust map as it is written down: by name and key.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::MAX_NODES;

use crate::name::is_name;
use crate::{Domain, Hash, PublicKey, SecretKey, Signature};

pub const MAX_FIRM_NODES: usize = 8;
/// Levels of groups in a quorum set, its root included. A firm's own majority is one more.
const MAX_DEPTH: usize = 4;
const MAX_ADDRESS_BYTES: usize = 255;

const MAP: Domain = Domain::new("trellis/trust-map");
const POSSESSION: Domain = Domain::new("trellis/key-possession");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct TrustMap {
    pub firms: Vec<Firm>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Firm {
    pub name: String,
    /// Signs the firm's edits to this entry.
    pub admin: PublicKey,
    /// The quorum set of all the firm's nodes.
    pub trusts: NamedQuorumSet,
    pub nodes: Vec<Node>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Validator,
    /// Follows the ledger and serves clients, but has no vote and no lane.
    Watcher,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub key: PublicKey,
    /// `host:port` of its peer links.
    pub address: String,
    /// The key's signature on its firm's name, so that no firm can list another's key as its own.
    pub possession: Signature,
}

/// A quorum set as the map writes it, by name: `need` of the `members` must agree. A [`super::Roster`] turns it into
/// a [`trellis_quorum::QuorumSet`] of node numbers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NamedQuorumSet {
    pub need: u32,
    pub members: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Member {
    /// A strict majority of the firm's validators, whichever those are at the time.
    Firm(String),
    /// One validator, by its name, which outlasts its key.
    Validator(String),
    #[cfg_attr(feature = "openapi", schema(no_recursion))]
    Group(NamedQuorumSet),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    #[error("a network needs at least one firm, and has at most {MAX_NODES} nodes")]
    Size,
    #[error(
        "{0:?} cannot be a name; use 1 to 32 small letters, digits and hyphens, and use each name once"
    )]
    Name(String),
    #[error("firm {0} needs at least one validator, and can have at most {MAX_FIRM_NODES} nodes")]
    NodeCount(String),
    #[error("the key of {0} is used twice; give each node and each admin a key of its own")]
    RepeatedKey(String),
    #[error(
        "node {0} has not proved that it holds its key; make its entry again from the key file"
    )]
    Possession(String),
    #[error("node {0} needs an address of the form host:port")]
    Address(String),
    #[error("firm {firm} trusts {name:?}, which is no firm or validator of this network")]
    UnknownMember { firm: String, name: String },
    #[error(
        "the quorum set of firm {firm} counts {name} twice; name each validator once, directly or by its firm"
    )]
    RepeatedMember { firm: String, name: String },
    #[error(
        "the quorum set of firm {0} needs a threshold from 1 to its number of members, at every level"
    )]
    Threshold(String),
    #[error("the quorum set of firm {0} is nested more than {MAX_DEPTH} deep; flatten it")]
    Depth(String),
}

impl Node {
    pub fn new(firm: &str, name: &str, role: Role, address: &str, key: &SecretKey) -> Node {
        let possession = key.sign(&POSSESSION.hash_of(&(firm, key.public())));
        Node {
            name: name.into(),
            role,
            key: key.public(),
            address: address.into(),
            possession,
        }
    }

    pub fn proves_possession(&self, firm: &str) -> bool {
        self.key
            .verifies(&POSSESSION.hash_of(&(firm, self.key)), &self.possession)
    }
}

impl Firm {
    pub fn validators(&self) -> impl Iterator<Item = &Node> {
        self.nodes
            .iter()
            .filter(|node| node.role == Role::Validator)
    }
}

impl NamedQuorumSet {
    /// `need` of the named firms.
    pub fn of_firms<S: AsRef<str>>(
        need: u32,
        firms: impl IntoIterator<Item = S>,
    ) -> NamedQuorumSet {
        NamedQuorumSet {
            need,
            members: firms
                .into_iter()
                .map(|firm| Member::Firm(firm.as_ref().into()))
                .collect(),
        }
    }

    /// Decoding counts levels as it goes, since a derived decoder would let a peer overflow the stack.
    fn decode<R: io::Read>(reader: &mut R, depth: usize) -> io::Result<NamedQuorumSet> {
        let (need, count) = <(u32, u32)>::deserialize_reader(reader)?;
        let member = |_| match u8::deserialize_reader(reader)? {
            0 => String::deserialize_reader(reader).map(Member::Firm),
            1 => String::deserialize_reader(reader).map(Member::Validator),
            2 if depth < MAX_DEPTH => NamedQuorumSet::decode(reader, depth + 1).map(Member::Group),
            _ => Err(io::Error::other(
                "a quorum set has an unknown kind of member, or is nested too deep",
            )),
        };
        Ok(NamedQuorumSet {
            need,
            members: (0..count).map(member).collect::<io::Result<_>>()?,
        })
    }
}

impl BorshDeserialize for NamedQuorumSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<NamedQuorumSet> {
        NamedQuorumSet::decode(reader, 1)
    }
}

impl TrustMap {
    pub fn hash(&self) -> Hash {
        MAP.hash_of(self)
    }

    pub fn firm(&self, name: &str) -> Option<&Firm> {
        self.firms.iter().find(|firm| firm.name == name)
    }

    /// Whether the map is well formed. Whether it is safe is a separate, costlier question.
    pub fn check(&self) -> Result<(), MapError> {
        self.check_after(&TrustMap { firms: Vec::new() })
    }

    /// As [`TrustMap::check`], but without verifying again the proofs of possession that `checked` holds.
    pub(super) fn check_after(&self, checked: &TrustMap) -> Result<(), MapError> {
        if self.firms.is_empty()
            || self
                .firms
                .iter()
                .map(|firm| firm.nodes.len())
                .sum::<usize>()
                > MAX_NODES
        {
            return Err(MapError::Size);
        }
        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for firm in &self.firms {
            let nodes = firm.nodes.iter().map(|node| (&node.name, node.key));
            for (name, key) in nodes.chain([(&firm.name, firm.admin)]) {
                if !is_name(name) || !names.insert(name) {
                    return Err(MapError::Name(name.clone()));
                }
                if !keys.insert(key) {
                    return Err(MapError::RepeatedKey(name.clone()));
                }
            }
            if checked
                .firm(&firm.name)
                .is_none_or(|old| old.nodes != firm.nodes)
            {
                check_nodes(firm)?;
            }
            self.check_quorum_set(&firm.name, &firm.trusts, 1, &mut BTreeSet::new())?;
        }
        Ok(())
    }

    fn check_quorum_set<'a>(
        &'a self,
        firm: &str,
        set: &NamedQuorumSet,
        depth: usize,
        counted: &mut BTreeSet<&'a str>,
    ) -> Result<(), MapError> {
        if depth > MAX_DEPTH {
            return Err(MapError::Depth(firm.into()));
        }
        if !(1..=set.members.len()).contains(&(set.need as usize)) {
            return Err(MapError::Threshold(firm.into()));
        }
        for member in &set.members {
            let (name, validators): (&String, Vec<&Node>) = match member {
                Member::Group(group) => {
                    self.check_quorum_set(firm, group, depth + 1, counted)?;
                    continue;
                }
                Member::Firm(name) => (
                    name,
                    self.firm(name)
                        .into_iter()
                        .flat_map(Firm::validators)
                        .collect(),
                ),
                Member::Validator(name) => (
                    name,
                    self.firms
                        .iter()
                        .flat_map(Firm::validators)
                        .filter(|node| node.name == *name)
                        .collect(),
                ),
            };
            if validators.is_empty() {
                return Err(MapError::UnknownMember {
                    firm: firm.into(),
                    name: name.clone(),
                });
            }
            if !validators.iter().all(|node| counted.insert(&node.name)) {
                return Err(MapError::RepeatedMember {
                    firm: firm.into(),
                    name: name.clone(),
                });
            }
        }
        Ok(())
    }
}

fn check_nodes(firm: &Firm) -> Result<(), MapError> {
    if firm.validators().next().is_none() || firm.nodes.len() > MAX_FIRM_NODES {
        return Err(MapError::NodeCount(firm.name.clone()));
    }
    for node in &firm.nodes {
        let has_port = node
            .address
            .rsplit_once(':')
            .is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if !has_port || node.address.len() > MAX_ADDRESS_BYTES {
            return Err(MapError::Address(node.name.clone()));
        }
        if !node.proves_possession(&firm.name) {
            return Err(MapError::Possession(node.name.clone()));
        }
    }
    Ok(())
}
