//! What a leader proposes for a slot. Agreement sees only its hash.
//!
//! Several slots are open at once, so a proposal cannot name the ledger before it, and may list batches that an
//! earlier slot turns out to take first. Those are *stale* by the time that it is applied, and are skipped.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_quorum::NodeId;

use crate::{Batch, Domain, Hash, Header, PublicKey, SecretKey, Signature, State};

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
    /// The proposer's clock. See [`State::close_time_of`] for the ledger's.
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

impl State {
    /// Slot `sequence`, which must not be past [`State::last_open_slot`].
    pub fn slot(&self, sequence: u64) -> SlotId {
        SlotId {
            sequence,
            ..self.next_slot()
        }
    }

    pub fn next_slot(&self) -> SlotId {
        SlotId::after(self.network(), self.tip())
    }

    /// The close time of the next ledger, if `value` is agreed for it. Close times always rise.
    pub fn close_time_of(&self, value: &Value) -> u64 {
        value
            .close_time_ms
            .max(self.tip().close_time_ms.saturating_add(1))
    }

    /// How a manifest names `batch`. `None` if its author is not a validator.
    pub fn refer_to(&self, batch: &Batch) -> Option<BatchRef> {
        let lane = self.roster().validator(&batch.lane())?.0;
        Some(BatchRef {
            lane,
            number: batch.number(),
            hash: batch.hash(),
        })
    }

    /// A proposal of `batches` for the next slot. Those whose authors are not validators are left out.
    pub fn propose(&self, proposer: &SecretKey, close_time_ms: u64, batches: &[Batch]) -> Proposal {
        let manifest = batches
            .iter()
            .filter_map(|batch| self.refer_to(batch))
            .collect();
        Proposal::sign(proposer, self.next_slot(), close_time_ms, manifest)
    }

    /// Whether the next ledger would take the batch that `entry` names.
    pub fn is_fresh(&self, entry: &BatchRef) -> bool {
        let (roster, lane) = (self.roster(), NodeId(entry.lane));
        lane.index() < roster.node_count() && !self.is_stale(&roster.node(lane).key, entry.number)
    }

    /// What can be checked of a proposal without its batches. For an open slot, the verdict never changes. The
    /// signature is the caller's to check.
    pub fn check_proposal(
        &self,
        Proposal { value, manifest }: &Proposal,
    ) -> Result<(), InvalidProposal> {
        let roster = self.roster();
        let is_open = (self.tip().sequence + 1..=self.last_open_slot()).contains(&value.sequence);
        if !is_open || value.slot() != self.slot(value.sequence) {
            return Err(InvalidProposal::WrongSlot);
        }
        roster
            .validator(&value.proposer)
            .ok_or(InvalidProposal::UnknownProposer)?;
        if value.advice.avoid.len() > roster.node_count() {
            return Err(InvalidProposal::TooLarge);
        }
        let mut last_numbers = vec![0; roster.node_count()];
        for entry in manifest {
            let last = last_numbers.get_mut(usize::from(entry.lane));
            let last = last.filter(|_| roster.validators().contains(NodeId(entry.lane)));
            if std::mem::replace(last.ok_or(InvalidProposal::UnknownLane)?, entry.number)
                >= entry.number
            {
                return Err(InvalidProposal::LaneOrder);
            }
        }
        Ok(())
    }

    /// Whether `batches` are just the fresh ones of `manifest`, and fit a ledger. Their authors' signatures are the
    /// caller's to check.
    ///
    /// Later ledgers only ever turn fresh batches stale. So a manifest that passes at one tip passes at every later
    /// one, up to the ledger before its own.
    pub fn check_batches(
        &self,
        manifest: &[BatchRef],
        batches: &[Batch],
    ) -> Result<(), InvalidProposal> {
        let fresh = manifest
            .iter()
            .filter(|entry| self.is_fresh(entry))
            .map(|entry| Some(*entry));
        if !fresh.eq(batches.iter().map(|batch| self.refer_to(batch))) {
            return Err(InvalidProposal::WrongBatches);
        }
        self.check_ceilings(batches)
    }

    pub fn check_ceilings(&self, batches: &[Batch]) -> Result<(), InvalidProposal> {
        let (roster, charter) = (self.roster(), &self.rulebook().charter);
        let mut firm_bytes = vec![0; roster.map().firms.len()];
        for batch in batches {
            let author = roster
                .validator(&batch.lane())
                .ok_or(InvalidProposal::UnknownLane)?;
            firm_bytes[roster.firm_index(author)] += batch.size() as u64;
        }
        let over = firm_bytes
            .iter()
            .any(|bytes| *bytes > charter.max_firm_bytes)
            || firm_bytes.iter().sum::<u64>() > charter.max_ledger_bytes;
        if over {
            Err(InvalidProposal::TooLarge)
        } else {
            Ok(())
        }
    }
}
