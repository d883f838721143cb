//! An acceptance of many slots at once.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::Hash;

/// How far past its tip a node pledges. Nodes that need each other can close this many ledgers in one round trip.
pub(crate) const MAX_PLEDGED_SLOTS: u64 = 256;

/// A validator's word that it accepts these values, and will accept no others, in the slots from `first` on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub first: u64,
    pub values: Vec<Hash>,
}

impl Pledge {
    /// Each slot with its value, but no more than an honest node pledges.
    pub fn slots(&self) -> impl Iterator<Item = (u64, Hash)> {
        let slots = self.first..self.first.saturating_add(MAX_PLEDGED_SLOTS);
        slots.zip(self.values.iter().copied())
    }
}
