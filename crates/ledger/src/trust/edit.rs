//! An edit: one change that a firm asks for, signed by its admin key.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::NodeSet;

use super::{Change, MapError, Roster};
use crate::{Domain, Hash, PublicKey, SecretKey, Signature, encode};

/// Room for a quorum set that names every firm of the largest network.
pub const MAX_EDIT_BYTES: usize = 48 * 1024;

const EDIT: Domain = Domain::new("trellis/trust-edit");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub network: Hash,
    /// The firm that asks. To admit or expel a firm, any member can be the sponsor.
    pub firm: String,
    /// Above that of every edit of this firm that a ledger has taken, so that none can be replayed.
    pub serial: u64,
    /// It cannot take effect in a ledger that closes later than this.
    pub expiry_ms: u64,
    pub change: Change,
}

/// An admin key's signature on an edit's id.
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
        "the edit is over the limit of {MAX_EDIT_BYTES} bytes, or its groups are nested too deep; simplify it"
    )]
    TooLarge,
    #[error("the edit has expired; make it again")]
    Expired,
    #[error("firm {firm} has already used serial {latest}; make the edit again with a higher one")]
    Serial { firm: String, latest: u64 },
    #[error("{0:?} is not a firm of this network")]
    UnknownFirm(String),
    #[error("firm {firm} has no node called {node:?}")]
    UnknownNode { firm: String, node: String },
    #[error("the edit lacks the signature of {0}; have that key sign it")]
    Unsigned(String),
    #[error(
        "admitting or expelling a firm needs the admin keys of a quorum of firms; collect more signatures"
    )]
    NoQuorumOfAdmins,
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

    /// Whether `signers` are all the keys that this edit needs under `roster`.
    pub(super) fn check_authority(
        &self,
        roster: &Roster,
        signers: &BTreeSet<PublicKey>,
    ) -> Result<(), EditError> {
        let firms = &roster.map().firms;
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
        if self
            .change
            .incoming_admin()
            .is_some_and(|key| !signers.contains(&key))
        {
            return Err(EditError::Unsigned("the new admin key".into()));
        }
        if self.change.needs_the_members() {
            let approving = (0..firms.len()).filter(|index| signers.contains(&firms[*index].admin));
            if !roster.holds_a_quorum(&approving.fold(NodeSet::EMPTY, |nodes, index| {
                nodes | roster.nodes_of(index)
            })) {
                return Err(EditError::NoQuorumOfAdmins);
            }
        }
        Ok(())
    }

    fn gives_a_say_to(&self, roster: &Roster, key: PublicKey) -> bool {
        let mut with_a_say = roster
            .map()
            .firms
            .iter()
            .filter(|firm| firm.name == self.firm || self.change.needs_the_members());
        self.change.incoming_admin() == Some(key) || with_a_say.any(|firm| firm.admin == key)
    }
}

impl SignedEdit {
    /// Adds `admin`'s signature, in place of any that it gave before.
    pub fn signed_by(mut self, admin: &SecretKey) -> SignedEdit {
        self.approvals
            .retain(|approval| approval.signer != admin.public());
        self.approvals.push(Approval {
            signer: admin.public(),
            signature: admin.sign(&self.edit.id()),
        });
        self
    }

    /// The keys that signed, if they are enough. Only keys with a say may sign, which bounds the work.
    pub fn verify(&self, roster: &Roster) -> Result<BTreeSet<PublicKey>, EditError> {
        // One that came as JSON may be nested too deep for peers to decode, and would spoil the batch that carried it.
        let bytes = encode(&self.edit);
        if bytes.len() > MAX_EDIT_BYTES || Edit::try_from_slice(&bytes).is_err() {
            return Err(EditError::TooLarge);
        }
        self.edit.check_authority(
            roster,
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
