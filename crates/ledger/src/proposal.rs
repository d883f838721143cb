//! What a leader proposes for a slot. Agreement sees only its hash.
//!
//! Several slots are open at once, so a proposal cannot name the ledger before it, and may list batches that an
//! earlier slot turns out to take first. Those are *stale* by the time that it is applied, and are skipped.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Hash, Header, PublicKey, SecretKey, Signature};

pub const MAX_MANIFEST_BATCHES: usize = 8192;

const MANIFEST: Domain = Domain::new("trellis/manifest");
const SIGNED: Domain = Domain::new("trellis/value-signed");
const VALUE: Domain = Domain::new("trellis/value");
pub(crate) const WITH_OUTCOME: Domain = Domain::new("trellis/value-with-outcome");
/// Set in the encoded `sequence` of a value that ends with an outcome. Values of version 0.1.0 so keep their bytes.
const HAS_OUTCOME: u64 = 1 << 63;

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Names a header. Voters check it, so their votes prove that header. If the value's ledger changes the trust map, this is
    /// that ledger's own [`Header::outcome`]. Otherwise it may be the hash of the header one window before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Hash>,
}

impl BorshSerialize for Value {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let sequence = self.sequence | self.outcome.map_or(0, |_| HAS_OUTCOME);
        let slot = (self.network, self.trust_map, sequence);
        let rest = (self.close_time_ms, &self.advice, self.manifest);
        borsh::to_writer(&mut *writer, &(slot, rest, self.proposer, self.signature))?;
        (self.outcome).map_or(Ok(()), |outcome| borsh::to_writer(writer, &outcome))
    }
}

impl BorshDeserialize for Value {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Value> {
        let (network, trust_map, sequence) = <(_, _, u64)>::deserialize_reader(reader)?;
        let (close_time_ms, advice, manifest, proposer, signature) =
            BorshDeserialize::deserialize_reader(reader)?;
        let outcome = (sequence & HAS_OUTCOME != 0).then(|| Hash::deserialize_reader(reader));
        Ok(Value {
            network,
            trust_map,
            sequence: sequence & !HAS_OUTCOME,
            close_time_ms,
            advice,
            manifest,
            proposer,
            signature,
            outcome: outcome.transpose()?,
        })
    }
}

impl Header {
    /// The hash of a value that has this inner hash, and names this header's outcome.
    pub fn value_naming_it(&self, inner: Hash) -> Hash {
        WITH_OUTCOME.hash_of(&(inner, self.outcome()))
    }
}

impl Value {
    pub fn hash(&self) -> Hash {
        let inner = VALUE.hash_of(self);
        (self.outcome).map_or(inner, |outcome| WITH_OUTCOME.hash_of(&(inner, outcome)))
    }

    /// If it names an outcome: all that a reader needs of it to see that it does. See [`Header::value_naming_it`].
    pub fn inner_hash(&self) -> Option<Hash> {
        self.outcome.map(|_| VALUE.hash_of(self))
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
        let fields = (
            network,
            trust_map,
            sequence,
            close_time_ms,
            advice,
            manifest,
            proposer,
        );
        match self.outcome {
            None => SIGNED.hash_of(&fields),
            Some(outcome) => SIGNED.hash_of(&(fields, outcome)),
        }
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
            outcome: None,
        };
        value.signature = proposer.sign(&value.signed_digest());
        Proposal { value, manifest }
    }

    /// The same proposal, which also names an outcome.
    pub fn naming(mut self, outcome: Hash, proposer: &SecretKey) -> Proposal {
        self.value.outcome = Some(outcome);
        self.value.signature = proposer.sign(&self.value.signed_digest());
        self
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
    #[error("it lists a batch that needs a later version of the protocol")]
    NewerProtocol,
}
