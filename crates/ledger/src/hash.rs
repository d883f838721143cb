//! Hashing, with a key for each purpose so that no two kinds of thing can share a hash.

use std::cmp::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encode;
use crate::hex_text::hex_text;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hash(pub [u8; 32]);

hex_text!(Hash, 32, "hash");

/// The order of the bytes. Comparing them as numbers spares a call to compare memory.
impl Ord for Hash {
    #[inline]
    fn cmp(&self, other: &Hash) -> Ordering {
        let half = |hash: &Hash, index: usize| u128::from_be_bytes(hash.0.as_chunks().0[index]);
        (half(self, 0).cmp(&half(other, 0))).then_with(|| half(self, 1).cmp(&half(other, 1)))
    }
}

impl PartialOrd for Hash {
    #[inline]
    fn partial_cmp(&self, other: &Hash) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A purpose: keyed BLAKE3, whose key is the purpose's name padded with zeros.
#[derive(Clone, Copy)]
pub struct Domain(pub(crate) [u8; 32]);

impl Domain {
    pub const fn new(name: &str) -> Domain {
        let mut key = [0; 32];
        key.split_at_mut(name.len())
            .0
            .copy_from_slice(name.as_bytes());
        Domain(key)
    }

    pub fn hash(&self, bytes: &[u8]) -> Hash {
        Hash(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// The hash of `parts` laid end to end.
    pub fn hash_parts(&self, parts: &[&[u8]]) -> Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for part in parts {
            hasher.update(part);
        }
        Hash(hasher.finalize().into())
    }

    /// The hash of `item`'s canonical bytes.
    pub fn hash_of<T: BorshSerialize + ?Sized>(&self, item: &T) -> Hash {
        self.hash(&encode(item))
    }
}
