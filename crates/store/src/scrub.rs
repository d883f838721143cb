//! Looking for damage before anyone needs the data, while peers are still likely to hold it.

use trellis_ledger::Domain;
use trellis_replica::{History, StorageError};

use crate::Name;
use crate::outputs::chunk_place;
use crate::shared_store::SharedStore;

/// A round reads this part of what the log grows by between two checkpoints.
const SHARE: u64 = 16;
const START: Domain = Domain::new("trellis/scrub-start");

/// Each run of a node starts from a place of its own, so that frequent restarts leave no part unread.
pub(crate) struct Scrub {
    ledger: u64,
    chunk: u64,
}

impl Scrub {
    pub fn new(shared: &SharedStore) -> Scrub {
        let draw = START.hash_of(&(shared.options.salt, shared.tip())).0;
        let [ledger, chunk] =
            [0, 1].map(|word| u64::from(u32::from_le_bytes(draw.as_chunks().0[word])));
        Scrub {
            ledger: ledger % (shared.tip() + 1),
            chunk,
        }
    }

    /// Reading is all that it takes: the shared store notes what it finds damaged. The archive is not read.
    pub fn round(&mut self, shared: &SharedStore) -> Result<(), StorageError> {
        if let Some(index) = self.chunk.checked_rem(shared.genesis.chunks.len() as u64) {
            let whole = Name::GenesisOutputs(chunk_place(index).file);
            if shared.files.open(whole)?.is_some() {
                shared.genesis_chunk(index)?;
            }
            self.chunk = index + 1;
        }
        let (mut bytes, tip) = (0, shared.tip());
        for _ in 0..shared.options.checkpoint_ledgers.min(tip) {
            // Backward, because history grows faster than this reads, and a pass toward the tip would never end.
            let gap = shared
                .gaps
                .lock()
                .containing(self.ledger)
                .map(|it| it.first);
            let skipped = gap.or(shared.pruned_volume(self.ledger).map(|it| it.first));
            self.ledger = match skipped.unwrap_or(self.ledger) {
                0 | 1 => tip,
                ledger => ledger - 1,
            };
            if shared.catalog.bundle_of(self.ledger).is_none()
                && shared.pruned_volume(self.ledger).is_none()
            {
                let ledger = shared.ledger(self.ledger)?;
                bytes += ledger.iter().map(|ledger| ledger.size()).sum::<usize>() as u64;
            }
            if bytes >= shared.options.checkpoint_bytes / SHARE {
                break;
            }
        }
        Ok(())
    }
}

/// Damage comes in runs, as when a segment is lost. This notes the whole run that a damaged ledger is in.
pub(crate) fn survey(shared: &SharedStore, damaged: u64) -> Result<(), StorageError> {
    let note_run = |sequences: &mut dyn Iterator<Item = u64>| {
        for sequence in sequences {
            if shared.is_in_gap(sequence)
                || shared.find_ledger(sequence)?.is_some()
                || !shared.damage.lock().note_ledger(sequence)
            {
                break;
            }
        }
        Ok(())
    };
    note_run(&mut (damaged + 1..=shared.tip())).and(note_run(&mut (1..damaged).rev()))
}
