//! What a leader proposes for a slot. Agreement sees only its hash.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Batch, Domain, Genesis, Hash, Header, PublicKey, SecretKey, Signature, State};

pub const MAX_MANIFEST_BATCHES: usize = 8192;

const MANIFEST: Domain = Domain::new("trellis/manifest");
const SIGNED: Domain = Domain::new("trellis/value-signed");
const VALUE: Domain = Domain::new("trellis/value");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Value {
    pub sequence: u64,
    /// The hash of the header before. It ties the value to one network as well.
    pub parent: Hash,
    pub close_time_ms: u64,
    pub manifest: Hash,
    pub proposer: PublicKey,
    pub signature: Signature,
}

impl Value {
    pub fn hash(&self) -> Hash {
        VALUE.hash_of(self)
    }

    pub fn is_signed(&self) -> bool {
        self.proposer
            .verifies(&self.signed_digest(), &self.signature)
    }

    fn signed_digest(&self) -> Hash {
        SIGNED.hash_of(&(
            self.sequence,
            self.parent,
            self.close_time_ms,
            self.manifest,
            self.proposer,
        ))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proposal {
    pub value: Value,
    /// The batches of the ledger, by hash, in the order in which they apply.
    pub manifest: Vec<Hash>,
}

impl Proposal {
    pub fn sign(
        proposer: &SecretKey,
        parent: &Header,
        close_time_ms: u64,
        manifest: Vec<Hash>,
    ) -> Proposal {
        let mut value = Value {
            sequence: parent.sequence + 1,
            parent: parent.hash(),
            close_time_ms,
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

/// Why no honest node will ever vote for a value. None of these depends on a clock or on a payment's content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidProposal {
    #[error("it does not follow the last ledger")]
    WrongParent,
    #[error("its close time does not rise")]
    CloseTime,
    #[error("its proposer is not a validator")]
    UnknownProposer,
    #[error("it lists a batch whose author is not a validator")]
    UnknownLane,
    #[error("the batch numbers of a lane do not rise")]
    LaneOrder,
    #[error("it is over the ceiling for a ledger or for one firm")]
    TooLarge,
}

impl State {
    /// Whether `value` can come next. Its signature is the caller's to check.
    pub fn check_value(&self, value: &Value) -> Result<(), InvalidProposal> {
        if value.sequence != self.tip().sequence + 1 || value.parent != self.tip().hash() {
            Err(InvalidProposal::WrongParent)
        } else if value.close_time_ms <= self.tip().close_time_ms {
            Err(InvalidProposal::CloseTime)
        } else if self.roster().validator(&value.proposer).is_none() {
            Err(InvalidProposal::UnknownProposer)
        } else {
            Ok(())
        }
    }

    /// Whether `batches`, in this order, can be the next ledger's. Their authors' signatures are the caller's to check.
    pub fn check_manifest(
        &self,
        genesis: &Genesis,
        batches: &[Batch],
    ) -> Result<(), InvalidProposal> {
        let roster = self.roster();
        let mut numbers = vec![None; roster.node_count()];
        let mut firm_bytes = vec![0; roster.map().firms.len()];
        for batch in batches {
            let author = roster
                .validator(&batch.lane())
                .ok_or(InvalidProposal::UnknownLane)?;
            let last = numbers[author.index()].replace(batch.number());
            if batch.number() <= last.unwrap_or_else(|| self.lane_tip(&batch.lane())) {
                return Err(InvalidProposal::LaneOrder);
            }
            firm_bytes[roster.firm_index(author)] += batch.size() as u64;
        }
        let charter = &genesis.charter;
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
