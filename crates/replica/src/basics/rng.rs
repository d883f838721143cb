//! The replica's one random generator. It draws from the configured seed alone, so that a simulated run repeats.

use trellis_ledger::{Domain, Hash};

const DOMAIN: Domain = Domain::new("trellis/dice");

pub(crate) struct SeededRng {
    seed: [u8; 32],
    draws: u64,
}

impl SeededRng {
    pub fn new(seed: [u8; 32]) -> SeededRng {
        SeededRng { seed, draws: 0 }
    }

    pub fn next_hash(&mut self) -> Hash {
        self.draws += 1;
        DOMAIN.hash_parts(&[&self.seed, &self.draws.to_le_bytes()])
    }

    pub fn next_u64(&mut self) -> u64 {
        first_u64(&self.next_hash())
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        self.next_u64()
            .checked_rem(items.len() as u64)
            .map(|index| items[index as usize])
    }
}

/// The first eight bytes of a hash.
pub(crate) fn first_u64(hash: &Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks().0[0])
}

/// SplitMix64's finalizer: a quick hash of a number, for choices that need not be hard to predict.
pub(crate) fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
