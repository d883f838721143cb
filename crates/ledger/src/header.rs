//! A ledger's header, and the seals by which validators vouch for it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Hash, PublicKey, SecretKey, Signature};

const HEADER: Domain = Domain::new("trellis/header");
const OUTCOME: Domain = Domain::new("trellis/outcome");
const SEAL: Domain = Domain::new("trellis/seal");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Header {
    pub sequence: u64,
    /// The hash of the header before; for ledger 0, the hash of the genesis.
    pub parent: Hash,
    /// The hash of the value that was agreed.
    pub value: Hash,
    pub close_time_ms: u64,
    /// The hash of one bit for each payment: applied or not.
    pub results: Hash,
    /// How many payments were applied.
    pub confirmed_count: u32,
    /// The Merkle root over those, which receipts lead to.
    pub confirmed: Hash,
    /// The hash of the outputs that this ledger created.
    pub created: Hash,
    /// How many outputs have ever been created, up to and including this ledger's.
    pub output_count: u64,
    /// The hash of the spent bits, supplies, lanes and pending trust edits that this ledger leaves.
    pub state: Hash,
    /// The hash of the trust map that this ledger leaves, under which the next slot runs.
    pub trust_map: Hash,
    /// The hash of the charter and the assets that this ledger leaves, under which the next slot runs.
    pub rulebook: Hash,
}

impl Header {
    pub fn hash(&self) -> Hash {
        HEADER.hash_of(self)
    }

    /// The hash of all of it but its value, so that the value can name this in turn.
    pub fn outcome(&self) -> Hash {
        OUTCOME.hash_of(&Header {
            value: Hash::default(),
            ..self.clone()
        })
    }

    /// What a seal on this header signs.
    pub fn seal_digest(&self, network: &Hash) -> Hash {
        SEAL.hash_of(&(network, self.sequence, self.hash()))
    }
}

/// A validator's word that it has applied a ledger and has it on disk.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Seal {
    pub signer: PublicKey,
    pub signature: Signature,
}

impl Seal {
    pub fn sign(network: &Hash, validator: &SecretKey, header: &Header) -> Seal {
        Seal {
            signer: validator.public(),
            signature: validator.sign(&header.seal_digest(network)),
        }
    }

    pub fn is_for(&self, network: &Hash, header: &Header) -> bool {
        self.signer
            .verifies(&header.seal_digest(network), &self.signature)
    }
}
