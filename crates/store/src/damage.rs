//! What a store knows to be missing or damaged.

use std::collections::BTreeSet;

/// Damaged ledgers beyond this many are found again once these are mended.
const MAX_DAMAGED_LEDGERS: usize = 4096;
/// The same for outputs. The replica's thread looks for the ledger of each, once a second.
const MAX_DAMAGED_OUTPUTS: usize = 16;

#[derive(Default)]
pub(crate) struct Damage {
    /// Chunks of the genesis, to be fetched from peers.
    pub chunks: BTreeSet<u64>,
    /// Ledgers, to be fetched from peers.
    pub ledgers: BTreeSet<u64>,
    /// Packed segments of outputs, to be made again from the log.
    pub segments: BTreeSet<u64>,
    /// Outputs that cannot be made again until their ledger has been fetched.
    pub outputs: BTreeSet<u64>,
}

impl Damage {
    pub fn note_chunk(&mut self, index: u64) {
        if self.chunks.insert(index) {
            tracing::warn!("chunk {index} of the genesis is damaged; fetching it from peers");
        }
    }

    pub fn note_output(&mut self, number: u64) {
        if self.outputs.len() < MAX_DAMAGED_OUTPUTS && self.outputs.insert(number) {
            tracing::warn!("output {number} is damaged; fetching its ledger from peers");
        }
    }

    /// Returns whether it is news.
    pub fn note_ledger(&mut self, sequence: u64) -> bool {
        let news = self.ledgers.len() < MAX_DAMAGED_LEDGERS && self.ledgers.insert(sequence);
        if news {
            tracing::warn!("ledger {sequence} is damaged in the log; fetching it from peers");
        }
        news
    }
}
