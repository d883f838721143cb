//! Randomness that comes from the configured seed alone, so that a simulated run repeats.

use trellis_ledger::{Domain, Hash};

const DICE: Domain = Domain::new("trellis/dice");

pub(crate) struct Dice {
    seed: [u8; 32],
    rolls: u64,
}

impl Dice {
    pub fn new(seed: [u8; 32]) -> Dice {
        Dice { seed, rolls: 0 }
    }

    pub fn hash(&mut self) -> Hash {
        self.rolls += 1;
        DICE.hash_parts(&[&self.seed, &self.rolls.to_le_bytes()])
    }

    pub fn roll(&mut self) -> u64 {
        first_word(&self.hash())
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        self.roll()
            .checked_rem(items.len() as u64)
            .map(|index| items[index as usize])
    }
}

pub(crate) fn first_word(hash: &Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks().0[0])
}
