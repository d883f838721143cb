//! What an edit can do to the trust map, or to the rulebook.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{EditError, Firm, Member, NamedQuorumSet, Node, Role, TrustMap};
use crate::{Amendment, Hash, KeySet, PublicKey};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The firm's new quorum set.
    Trust(NamedQuorumSet),
    /// Adds a node, or gives the firm's node of that name a new address, key or role.
    PutNode(Node),
    RetireNode(String),
    RotateAdmin(PublicKey),
    Admit(Firm),
    /// Firms that rely on each other may be unable to go one at a time, so several can go at once.
    Expel(Vec<String>),
    /// Changes the rulebook, and leaves the map as it is.
    Amend(Amendment),
    /// Replaces the map of a network that has halted.
    Restart(Restart),
}

impl Change {
    /// The keys that it gives a power to. Each must sign, to show that its owner holds it and agrees.
    pub fn incoming_keys(&self) -> &[PublicKey] {
        match self {
            Change::RotateAdmin(key) => std::slice::from_ref(key),
            Change::Admit(firm) => std::slice::from_ref(&firm.admin),
            Change::Amend(Amendment::AddAsset(asset)) => &asset.issuer.keys,
            Change::Amend(Amendment::SetIssuer { issuer, .. }) => &issuer.keys,
            _ => &[],
        }
    }

    /// The asset and the keys that it takes the power of issuing from, if it names them. Those may sign in the firms' place.
    pub(crate) fn outgoing_issuer(&self) -> Option<(&str, &KeySet)> {
        match self {
            Change::Amend(Amendment::SetIssuer { code, replaces, .. }) => {
                Some((code, replaces.as_ref()?))
            }
            _ => None,
        }
    }

    /// Whether it says which keys speak for its firm.
    pub fn is_of_keys(&self) -> bool {
        matches!(
            self,
            Change::PutNode(_) | Change::RetireNode(_) | Change::RotateAdmin(_)
        )
    }

    /// Whether a quorum of firms must approve with their admin keys. An issuer can replace its own keys without them.
    pub fn needs_the_members(&self) -> bool {
        matches!(self, Change::Admit(_) | Change::Expel(_) | Change::Amend(_))
    }
}

/// What a restart's edit has in place of a firm. No firm can have this name, so none can void it with a later edit.
pub const RESTART_SPONSOR: &str = "(survivors)";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Restart {
    /// The hash of the trust map under which the network halted.
    pub map: Hash,
    /// The margin for which it was judged. No ledger takes it while the charter's is higher.
    pub safety_margin: u32,
    /// The firms that together close ledgers until the new map is in force. The admin of each must sign.
    pub survivors: Vec<String>,
    /// The firms that the new map leaves out.
    pub gone: Vec<String>,
    pub quorum_sets: Vec<FirmSet>,
}

/// A firm's quorum set in the new map.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct FirmSet {
    pub firm: String,
    pub trusts: NamedQuorumSet,
}

impl Restart {
    pub fn applied_to(&self, halted: &TrustMap) -> Result<TrustMap, EditError> {
        if halted.hash() != self.map {
            return Err(EditError::OtherMap);
        }
        let mut map = halted.clone();
        map.expel(&self.gone)?;
        for FirmSet { firm, trusts } in &self.quorum_sets {
            let position = map.position(firm)?;
            map.firms[position].trusts = trusts.clone();
        }
        map.check_after(halted)?;
        // The survivors must be a quorum set that a firm of the new map could have.
        let mut as_a_set = map.clone();
        as_a_set.firms[0].trusts = self.named_quorum_set();
        as_a_set.check_after(halted)?;
        Ok(map)
    }

    fn named_quorum_set(&self) -> NamedQuorumSet {
        NamedQuorumSet::of_firms(self.survivors.len() as u32, &self.survivors)
    }
}

impl TrustMap {
    pub(super) fn position(&self, firm: &str) -> Result<usize, EditError> {
        let position = self.firms.iter().position(|it| it.name == firm);
        position.ok_or_else(|| EditError::UnknownFirm(firm.into()))
    }

    pub(super) fn expel(&mut self, firms: &[String]) -> Result<(), EditError> {
        if firms.is_empty() {
            return Err(EditError::NobodyGone);
        }
        let mut names = Vec::new();
        for firm in firms {
            let expelled = self.firms.remove(self.position(firm)?);
            names.extend(expelled.nodes.into_iter().map(|node| node.name));
        }
        let leavers = Vec::from_iter(names.iter().chain(firms));
        for firm in &mut self.firms {
            match firm.trusts.met_without(&leavers) {
                Some(rest) => firm.trusts = rest,
                None => firm.trusts.forget(&leavers),
            }
        }
        Ok(())
    }
}

impl NamedQuorumSet {
    /// What is left if `leavers` never agree to anything again, or `None` if the set cannot be met without them. No
    /// threshold falls, so this cannot make a safe map unsafe.
    fn met_without(&self, leavers: &[&String]) -> Option<NamedQuorumSet> {
        let kept = |member: &Member| match member {
            Member::Firm(name) | Member::Validator(name) => {
                (!leavers.contains(&name)).then(|| member.clone())
            }
            Member::Group(group) => group.met_without(leavers).map(Member::Group),
        };
        let (need, members) = (
            self.need,
            Vec::from_iter(self.members.iter().filter_map(kept)),
        );
        (members.len() >= need as usize).then_some(NamedQuorumSet { need, members })
    }

    /// Strikes out firms or validators that are leaving. Thresholds stay as high as they can, since lowering one
    /// counts a leaver as agreeing to everything.
    pub(super) fn forget(&mut self, leavers: &[&String]) {
        self.members.retain_mut(|member| match member {
            Member::Firm(name) | Member::Validator(name) => !leavers.contains(&&*name),
            Member::Group(group) => {
                group.forget(leavers);
                !group.members.is_empty()
            }
        });
        self.need = self.need.min(self.members.len() as u32);
    }
}

/// As in `2 of (m01, m02-1, 1 of (m03, m04))`.
impl fmt::Display for NamedQuorumSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let member = |member: &Member| match member {
            Member::Firm(name) | Member::Validator(name) => name.clone(),
            Member::Group(group) => group.to_string(),
        };
        write!(
            f,
            "{} of ({})",
            self.need,
            self.members
                .iter()
                .map(member)
                .collect::<Vec<_>>()
                .join(", ")
        )
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Change::Trust(trusts) => write!(f, "rely on {trusts}"),
            Change::PutNode(Node {
                name,
                role,
                key,
                address,
                ..
            }) => {
                let role = if *role == Role::Validator {
                    "validator"
                } else {
                    "watcher"
                };
                write!(f, "run {role} {name} at {address} with key {key}")
            }
            Change::RetireNode(name) => write!(f, "retire {name}"),
            Change::RotateAdmin(key) => write!(f, "make {key} its admin key"),
            Change::Admit(Firm {
                name,
                admin,
                trusts,
                nodes,
            }) => {
                write!(
                    f,
                    "admit {name}, with admin key {admin}, to rely on {trusts}"
                )?;
                nodes
                    .iter()
                    .try_for_each(|node| write!(f, " and {}", Change::PutNode(node.clone())))
            }
            Change::Expel(names) => write!(f, "expel {}", names.join(", ")),
            Change::Amend(amendment) => amendment.fmt(f),
            Change::Restart(Restart {
                gone, survivors, ..
            }) => write!(
                f,
                "restart without {}, on the word of {}",
                gone.join(", "),
                survivors.join(", ")
            ),
        }
    }
}
