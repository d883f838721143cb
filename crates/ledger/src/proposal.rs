//! What a leader proposes for a slot. Agreement sees only its hash.
//!
//! Several slots are open at once, so a proposal cannot name the ledger before it, and may list batches that an
//! earlier slot turns out to take first. Those are *stale* by the time that it is applied, and are skipped.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Hash, Header, PublicKey, SecretKey, Signature};

pub const MAX_MANIFEST_BATCHES: usize = 8192;

const MANIFEST: Domain = Domain::new("trellis/manifest");
const SIGNED: Domain = Domain::new("trellis/value-signed");
const VALUE: Domain = Domain::new("trellis/value");

/// What a value is bound to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotId {
    pub network: Hash,
    /// The hash of the trust map that the slot runs under.
    pub trust_map: Hash,
    pub sequence: u64,
}

impl SlotId {
    pub fn after(network: Hash, parent: &Header) -> SlotId {
        SlotId {
            network,
            trust_map: parent.trust_map,
            sequence: parent.sequence + 1,
        }
    }
}

/// A proposer's opinion on how the coming slots should run. No rule of the ledger depends on it.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Advice {
    /// How far apart proposals should be.
    pub interval_ms: u32,
    /// The validators that should not lead, by their numbers in the trust map of the slot.
    pub avoid: Vec<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Value {
    pub network: Hash,
    pub trust_map: Hash,
    pub sequence: u64,
    /// The proposer's clock. See [`crate::State::close_time_of`] for the ledger's.
    pub close_time_ms: u64,
    pub advice: Advice,
    pub manifest: Hash,
    pub proposer: PublicKey,
    pub signature: Signature,
}

impl Value {
    pub fn hash(&self) -> Hash {
        VALUE.hash_of(self)
    }

    pub fn slot(&self) -> SlotId {
        SlotId {
            network: self.network,
            trust_map: self.trust_map,
            sequence: self.sequence,
        }
    }

    pub fn is_signed(&self) -> bool {
        self.proposer
            .verifies(&self.signed_digest(), &self.signature)
    }

    fn signed_digest(&self) -> Hash {
        let Value {
            network,
            trust_map,
            sequence,
            close_time_ms,
            advice,
            manifest,
            proposer,
            ..
        } = self;
        SIGNED.hash_of(&(
            network,
            trust_map,
            sequence,
            close_time_ms,
            advice,
            manifest,
            proposer,
        ))
    }
}

/// An entry of a manifest. It gives the lane and the number as well as the hash, so that a node can tell that a batch
/// is stale without holding it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct BatchRef {
    /// The author's number in the trust map of the slot.
    pub lane: u16,
    pub number: u64,
    pub hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proposal {
    pub value: Value,
    /// The batches of the ledger, in the order in which they apply.
    pub manifest: Vec<BatchRef>,
}

impl Proposal {
    /// With no advice.
    pub fn sign(
        proposer: &SecretKey,
        slot: SlotId,
        close_time_ms: u64,
        manifest: Vec<BatchRef>,
    ) -> Proposal {
        Proposal::sign_with_advice(proposer, slot, close_time_ms, Advice::default(), manifest)
    }

    pub fn sign_with_advice(
        proposer: &SecretKey,
        SlotId {
            network,
            trust_map,
            sequence,
        }: SlotId,
        close_time_ms: u64,
        advice: Advice,
        manifest: Vec<BatchRef>,
    ) -> Proposal {
        let mut value = Value {
            network,
            trust_map,
            sequence,
            close_time_ms,
            advice,
            manifest: MANIFEST.hash_of(&manifest),
            proposer: proposer.public(),
            signature: Signature([0; 64]),
        };
        value.signature = proposer.sign(&value.signed_digest());
        Proposal { value, manifest }
    }

    /// Whether the manifest is the one that the value names.
    pub fn is_whole(&self) -> bool {
        self.manifest.len() <= MAX_MANIFEST_BATCHES
            && MANIFEST.hash_of(&self.manifest) == self.value.manifest
    }
}

/// Why an honest node does not vote for a value. None of these depends on a clock or on a payment's content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidProposal {
    #[error("it is not for an open slot of this network under its trust map")]
    WrongSlot,
    #[error("its proposer is not a validator")]
    UnknownProposer,
    #[error("it lists a batch whose author is not a validator")]
    UnknownLane,
    #[error("the batch numbers of a lane do not rise")]
    LaneOrder,
    #[error("its batches are not the fresh ones of its manifest")]
    WrongBatches,
    #[error("it is over the ceiling for a ledger or for one firm")]
    TooLarge,
}
