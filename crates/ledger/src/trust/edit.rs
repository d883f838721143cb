//! An edit: one change that a firm asks for, signed by its admin key.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Change, EditError, MAX_EDIT_BYTES, RESTART_SPONSOR, Restart, Roster, TrustMap};
use crate::{
    Charter, Domain, Hash, MAX_SIGNERS, PublicKey, Rulebook, RulebookError, SecretKey, Signature,
    encode,
};

const EDIT: Domain = Domain::new("trellis/trust-edit");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub network: Hash,
    /// The firm that asks. To admit or expel a firm, or to amend the rulebook, any member can be the sponsor.
    pub firm: String,
    /// Above that of every edit of this firm that a ledger has taken, so that none can be replayed.
    pub serial: u64,
    /// It cannot take effect in a ledger that closes later than this.
    pub expiry_ms: u64,
    /// For a restart, or a change that [needs the members](Change::needs_the_members): a hash that names the last decision that the
    /// firms had made together when it was drafted. Their next decision voids it, so a copy that was kept back undoes no vote.
    /// A restart gives the present occasion instead, which any firm's next edit also ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<Hash>,
    pub change: Change,
}

/// An admin's or an issuer's signature on an edit's id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Approval {
    pub signer: PublicKey,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedEdit {
    pub edit: Edit,
    pub approvals: Vec<Approval>,
}

impl Edit {
    /// What approvals sign and endorsements name. It leaves the signatures out, so they can be gathered in any order.
    pub fn id(&self) -> Hash {
        EDIT.hash_of(self)
    }

    pub fn unsigned(self) -> SignedEdit {
        SignedEdit {
            edit: self,
            approvals: Vec::new(),
        }
    }

    pub fn restart(&self) -> Option<&Restart> {
        match &self.change {
            Change::Restart(restart) => Some(restart),
            _ => None,
        }
    }

    /// The well-formed map that this edit makes of `map`. Whether that one is safe is for the safety check to say.
    pub fn applied_to(&self, map: &TrustMap) -> Result<TrustMap, EditError> {
        if let Change::Restart(restart) = &self.change {
            return restart.applied_to(map);
        }
        let mut edited = map.clone();
        let firm = &mut edited.firms[map.position(&self.firm)?];
        match &self.change {
            Change::Trust(trusts) => firm.trusts = trusts.clone(),
            Change::PutNode(node) => {
                match firm.nodes.iter_mut().find(|old| old.name == node.name) {
                    Some(old) => *old = node.clone(),
                    None => firm.nodes.push(node.clone()),
                }
            }
            Change::RetireNode(name) => {
                let unknown = || EditError::UnknownNode {
                    firm: self.firm.clone(),
                    node: name.clone(),
                };
                firm.nodes.remove(
                    firm.nodes
                        .iter()
                        .position(|node| node.name == *name)
                        .ok_or_else(unknown)?,
                );
                edited
                    .firms
                    .iter_mut()
                    .for_each(|firm| firm.trusts.forget(&[name]));
            }
            Change::RotateAdmin(key) => firm.admin = *key,
            Change::Amend(_) | Change::Restart(_) => {}
            Change::Admit(newcomer) => edited.firms.push(newcomer.clone()),
            Change::Expel(names) => edited.expel(names)?,
        }
        edited.check_after(map)?;
        Ok(edited)
    }

    /// The first version of the protocol that has it.
    fn protocol(&self) -> u16 {
        match &self.change {
            Change::Amend(amendment) => amendment.protocol(),
            _ => 1,
        }
    }

    /// Whether several firms sign it together, so that it is a link in the chain of their decisions.
    pub(crate) fn is_joint(&self) -> bool {
        self.change.needs_the_members() || self.restart().is_some()
    }

    /// Whether `signers` are all the keys that this edit needs, under the map and the rulebook that it was made for.
    pub(crate) fn check_authority(
        &self,
        roster: &Roster,
        rulebook: &Rulebook,
        signers: &BTreeSet<PublicKey>,
    ) -> Result<(), EditError> {
        if let Some(restart) = self.restart() {
            return self.check_restart_authority(restart, roster, &rulebook.charter, signers);
        }
        if let Some((code, replaced)) = self.change.outgoing_issuer()
            && rulebook.issuer_of(code) != Some(replaced)
        {
            return Err(EditError::OtherIssuer(code.into()));
        }
        let firm = roster
            .map()
            .firm(&self.firm)
            .ok_or_else(|| EditError::UnknownFirm(self.firm.clone()))?;
        if !signers.contains(&firm.admin) {
            return Err(EditError::Unsigned(format!(
                "the admin key of {}",
                firm.name
            )));
        }
        let mut incoming = self.change.incoming_keys().iter();
        if let Some(key) = incoming.find(|key| !signers.contains(key)) {
            return Err(EditError::Unsigned(match self.change {
                Change::Amend(_) => format!("the new issuer key {}", key.address()),
                _ => "the new admin key".into(),
            }));
        }
        if !self.change.needs_the_members() || roster.admins_hold_a_quorum(signers) {
            return Ok(());
        }
        match self.change.outgoing_issuer() {
            Some((_, issuer)) if issuer.is_met(|key| signers.contains(key)) => Ok(()),
            Some((_, issuer)) => Err(EditError::NoIssuer(issuer.need)),
            None => Err(EditError::NoQuorumOfAdmins),
        }
    }

    fn check_restart_authority(
        &self,
        restart: &Restart,
        roster: &Roster,
        charter: &Charter,
        signers: &BTreeSet<PublicKey>,
    ) -> Result<(), EditError> {
        if self.firm != RESTART_SPONSOR || restart.map != roster.hash() {
            return Err(EditError::OtherMap);
        }
        if restart.safety_margin < charter.safety_margin {
            return Err(EditError::MarginTooLow(charter.safety_margin));
        }
        for name in &restart.survivors {
            let firm = &roster.map().firms[roster.map().position(name)?];
            if !signers.contains(&firm.admin) {
                return Err(EditError::Unsigned(format!("the admin key of {name}")));
            }
        }
        Ok(())
    }

    fn gives_a_say_to(&self, roster: &Roster, key: PublicKey) -> bool {
        let mut with_a_say = roster
            .map()
            .firms
            .iter()
            .filter(|firm| firm.name == self.firm || self.is_joint());
        self.change.incoming_keys().contains(&key)
            || with_a_say.any(|firm| firm.admin == key)
            || (self.change.outgoing_issuer()).is_some_and(|(_, issuer)| issuer.keys.contains(&key))
    }
}

impl SignedEdit {
    pub fn signed_by(self, key: &SecretKey) -> SignedEdit {
        let signature = key.sign(&self.edit.id());
        self.with_approval(Approval {
            signer: key.public(),
            signature,
        })
    }

    /// Adds `approval`, in place of any that its signer gave before.
    pub fn with_approval(mut self, approval: Approval) -> SignedEdit {
        self.approvals
            .retain(|given| given.signer != approval.signer);
        self.approvals.push(approval);
        self
    }

    /// Drops the approvals of keys that have lost their say, since one of those would spoil the rest.
    pub fn drop_strays(&mut self, roster: &Roster) {
        (self.approvals).retain(|it| self.edit.gives_a_say_to(roster, it.signer));
    }

    /// The keys that signed, if they are enough. Only keys with a say may sign, which bounds the work.
    pub fn verify(
        &self,
        roster: &Roster,
        rulebook: &Rulebook,
    ) -> Result<BTreeSet<PublicKey>, EditError> {
        // One that came as JSON may be nested too deep for peers to decode, and would spoil the batch that carried it.
        let bytes = encode(&self.edit);
        if bytes.len() > MAX_EDIT_BYTES || self.edit.change.incoming_keys().len() > MAX_SIGNERS {
            return Err(EditError::TooLarge);
        }
        if Edit::try_from_slice(&bytes).map_err(|_| EditError::TooLarge)? != self.edit {
            // The signatures cover its bytes, so they are those of another edit.
            return Err(EditError::OutOfRange);
        }
        // One that the protocol in force does not have would spoil its batch too.
        if self.edit.protocol() > rulebook.charter.protocol {
            return Err(RulebookError::NeedsProtocol(self.edit.protocol()).into());
        }
        self.edit.check_authority(
            roster,
            rulebook,
            &self
                .approvals
                .iter()
                .map(|approval| approval.signer)
                .collect(),
        )?;
        let (id, mut signers) = (self.edit.id(), BTreeSet::new());
        for Approval { signer, signature } in &self.approvals {
            if !self.edit.gives_a_say_to(roster, *signer) || !signers.insert(*signer) {
                return Err(EditError::StraySigner(*signer));
            }
            if !signer.verifies(&id, signature) {
                return Err(EditError::Signature(*signer));
            }
        }
        Ok(signers)
    }
}

/// What a batch can carry besides payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The batch's author has checked an edit against a map, and found it safe.
    Endorsement {
        edit: Hash,
        map: Hash,
    },
    Edit(Box<SignedEdit>),
    /// Another copy of a joint edit that a ledger has taken, with signers that the ledger lacks. Whoever sends the first
    /// copy chooses its signers, and one of those could otherwise void the edit by replacing its own key.
    MoreApprovals(Box<SignedEdit>),
}

impl Notice {
    /// The first version of the protocol whose programs can decode it.
    pub(crate) fn protocol(&self) -> u16 {
        match self {
            Notice::Endorsement { .. } => 1,
            Notice::Edit(signed) | Notice::MoreApprovals(signed) => signed.edit.protocol(),
        }
    }
}
