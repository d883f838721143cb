//! Computing many hashes side by side. Each comes out as [`Domain::hash`] would give it.
//!
//! BLAKE3 fills a processor's vector lanes only on long inputs, so it takes seven times as long for each byte of a short one.
//! The routine that fills them also takes unrelated inputs. The library exports it without promising to keep it, so the
//! tests here compare every result with the ordinary hash.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::{Domain, Hash};

// The flags of BLAKE3's compression function, from its specification.
pub(crate) const CHUNK_START: u8 = 1;
pub(crate) const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
pub(crate) const ROOT: u8 = 8;
pub(crate) const KEYED_HASH: u8 = 16;

const PAGE_CHUNKS: usize = 16;
pub(crate) const PAGE_BYTES: usize = PAGE_CHUNKS * CHUNK_LEN;

/// BLAKE3 is a Merkle tree over chunks of 1 KiB. This page keeps those leaves, and so hashes only the chunks that changed.
#[derive(Clone)]
pub(crate) struct HashedPage {
    bytes: [u8; PAGE_BYTES],
    leaves: [Option<[u8; 32]>; PAGE_CHUNKS],
}

impl HashedPage {
    pub fn new(bytes: [u8; PAGE_BYTES]) -> HashedPage {
        let leaves = [None; _];
        HashedPage { bytes, leaves }
    }

    pub fn bytes(&self) -> &[u8; PAGE_BYTES] {
        &self.bytes
    }

    pub fn byte_mut(&mut self, index: usize) -> &mut u8 {
        self.leaves[index / CHUNK_LEN] = None;
        &mut self.bytes[index]
    }
}

impl Domain {
    /// The hash of each pair, laid end to end.
    pub fn hash_pairs(&self, pairs: &[[[u8; 32]; 2]]) -> Vec<[u8; 32]> {
        self.compress_pairs(pairs, CHUNK_START | CHUNK_END | ROOT)
    }

    /// A page must always be hashed under the same domain.
    pub(crate) fn hash_pages(&self, pages: &mut [&mut HashedPage]) -> Vec<Hash> {
        for place in 0..PAGE_CHUNKS {
            let changed = pages.iter_mut().filter(|it| it.leaves[place].is_none());
            let (chunks, leaves): (Vec<&[u8; CHUNK_LEN]>, Vec<_>) = changed
                .map(|page| (&page.bytes.as_chunks().0[place], &mut page.leaves[place]))
                .unzip();
            let hashes = self.compress(&chunks, place as u64, CHUNK_START, CHUNK_END);
            (leaves.into_iter().zip(hashes)).for_each(|(leaf, hash)| *leaf = Some(hash));
        }
        let mut level = Vec::from_iter(pages.iter().flat_map(|page| page.leaves).flatten());
        for flags in [PARENT, PARENT, PARENT, PARENT | ROOT] {
            level = self.compress_pairs(level.as_chunks().0, flags);
        }
        level.into_iter().map(Hash).collect()
    }

    fn compress_pairs(&self, pairs: &[[[u8; 32]; 2]], flags: u8) -> Vec<[u8; 32]> {
        let blocks = pairs.as_flattened().as_flattened().as_chunks::<BLOCK_LEN>();
        self.compress(&Vec::from_iter(blocks.0), 0, flags, 0)
    }

    /// With further flags for the first and for the last block of each input.
    fn compress<const N: usize>(
        &self,
        inputs: &[&[u8; N]],
        counter: u64,
        first: u8,
        last: u8,
    ) -> Vec<[u8; 32]> {
        let (key, mut hashes) = (words_from_le_bytes_32(&self.0), vec![[0; 32]; inputs.len()]);
        let (same, out) = (IncrementCounter::No, hashes.as_flattened_mut());
        Platform::detect().hash_many(inputs, &key, counter, same, KEYED_HASH, first, last, out);
        hashes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOMAIN: Domain = Domain::new("test");

    #[test]
    fn pairs_hash_as_they_do_alone() {
        let pairs = Vec::from_iter((0..40).map(|n| [[n; 32], DOMAIN.hash(&[n]).0]));
        for count in 0..=pairs.len() {
            let alone = (pairs[..count].iter()).map(|pair| DOMAIN.hash(pair.as_flattened()).0);
            assert_eq!(DOMAIN.hash_pairs(&pairs[..count]), Vec::from_iter(alone));
        }
    }

    #[test]
    fn pages_hash_as_they_do_whole_whichever_bytes_change() {
        let mut pages = Vec::from_iter((0..21).map(|n| HashedPage::new([n; PAGE_BYTES])));
        for round in 0..40 {
            for change in 0..round * round {
                let draw = (round + change) * 7_919;
                *pages[draw % 21].byte_mut(draw % PAGE_BYTES) ^= 1 << (round % 8);
            }
            let whole = Vec::from_iter(pages.iter().map(|page| DOMAIN.hash(page.bytes())));
            let mut pages = Vec::from_iter(&mut pages);
            assert_eq!(DOMAIN.hash_pages(&mut pages), whole);
        }
    }
}
