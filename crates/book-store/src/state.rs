//! What each save records of the whole store, in the same batch as its rows.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::rows::Head;
use trellis_ledger::encode;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::error::{Result, StoreError, decode};
use crate::files::Lengths;
use crate::layout::Space;

const FORMAT: u32 = 1;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub saves: u64,
    pub head: Option<Head>,
    pub rows: Lengths,
    pub history: Lengths,
    pub tallies: [Tally; Space::ALL.len()],
}

/// How many keys a keyspace has, and the sum of a hash of each with its value. A save changes it only by what the books say was
/// there. So a key that the store has lost stays missing from it, also once that key has been written again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub keys: i64,
    sum: u64,
}

impl State {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(FORMAT, self))
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Result<State> {
        match u32::deserialize(&mut bytes)? {
            FORMAT => decode(bytes),
            other => Err(StoreError::OtherFormat(other)),
        }
    }
}

impl Tally {
    pub fn replace(&mut self, key: &[u8], before: Option<&[u8]>, after: Option<&[u8]>) {
        let seed = xxh3_64(key);
        let hash = |value: Option<&[u8]>| value.map_or(0, |it| xxh3_64_with_seed(it, seed));
        self.keys += i64::from(after.is_some()) - i64::from(before.is_some());
        self.sum = self
            .sum
            .wrapping_add(hash(after))
            .wrapping_sub(hash(before));
    }
}
