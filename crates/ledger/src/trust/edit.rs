//! An edit: one change that a firm asks for, signed by its admin key.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Change, MapError, RESTART_SPONSOR, Restart, Roster};
use crate::{
    Charter, Domain, Hash, MAX_SIGNERS, PublicKey, Rulebook, SecretKey, Signature, encode,
};

/// Room for a quorum set that names every firm of the largest network.
pub const MAX_EDIT_BYTES: usize = 48 * 1024;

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
    /// For a restart, or a change that [needs the members](Change::needs_the_members): the id of the last decision that the
    /// firms had made together when it was drafted. Their next decision voids it, so a copy that was kept back undoes no vote.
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error("the edit was made for another network; make it again for this one")]
    Network,
    #[error(
        "the edit is over the limit of {MAX_EDIT_BYTES} bytes or {MAX_SIGNERS} new keys, or its groups are nested too deep; simplify it"
    )]
    TooLarge,
    #[error("the edit has expired; make it again")]
    Expired,
    #[error("firm {firm} has already used serial {latest}; make the edit again with a higher one")]
    Serial { firm: String, latest: u64 },
    #[error("the serial is too far above {latest}, which {firm} used last; make the edit again")]
    SerialTooHigh { firm: String, latest: u64 },
    #[error("the edit does not follow the firms' last decision; make it and sign it again")]
    Superseded,
    #[error("the edit replaces other keys than those that issue {0} now; make it again")]
    OtherIssuer(String),
    #[error("{0:?} is not a firm of this network")]
    UnknownFirm(String),
    #[error("firm {firm} has no node called {node:?}")]
    UnknownNode { firm: String, node: String },
    #[error("the edit lacks the signature of {0}; have that key sign it")]
    Unsigned(String),
    #[error("this edit needs the admin keys of a quorum of firms; collect more signatures")]
    NoQuorumOfAdmins,
    #[error(
        "replacing an issuer needs {0} of its present keys, or else the admin keys of a quorum of firms; collect more signatures"
    )]
    NoIssuer(u8),
    #[error("the restart is for another trust map; plan it again")]
    OtherMap,
    #[error("the restart was judged for a safety margin below the charter's {0}; plan it again")]
    MarginTooLow(u32),
    #[error("the edit must leave out at least one firm")]
    NobodyGone,
    #[error("key {0} signed twice, or has no say in this edit; remove its signature")]
    StraySigner(PublicKey),
    #[error("the signature of key {0} is not for this edit; have it sign again")]
    Signature(PublicKey),
    #[error(transparent)]
    Map(#[from] MapError),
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

    /// Whether several firms sign it together, so that it is a link in the chain of their decisions.
    pub(super) fn is_joint(&self) -> bool {
        self.change.needs_the_members() || self.restart().is_some()
    }

    pub(super) fn is_superseded_by(&self, last_decision: Option<Hash>) -> bool {
        self.is_joint() && self.follows != last_decision
    }

    /// Whether `signers` are all the keys that this edit needs, under the map and the rulebook that it was made for.
    pub(super) fn check_authority(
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

    /// The keys that signed, if they are enough. Only keys with a say may sign, which bounds the work.
    pub fn verify(
        &self,
        roster: &Roster,
        rulebook: &Rulebook,
    ) -> Result<BTreeSet<PublicKey>, EditError> {
        // One that came as JSON may be nested too deep for peers to decode, and would spoil the batch that carried it.
        let bytes = encode(&self.edit);
        if bytes.len() > MAX_EDIT_BYTES
            || Edit::try_from_slice(&bytes).is_err()
            || self.edit.change.incoming_keys().len() > MAX_SIGNERS
        {
            return Err(EditError::TooLarge);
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
