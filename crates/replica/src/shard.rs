//! A Reed-Solomon shard of a batch.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::Hash;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub batch: Hash,
    pub index: u8,
    pub bytes: Vec<u8>,
}
