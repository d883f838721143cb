//! From a sequence to its ledger and its seals, on disk, so that memory does not grow with history.
//!
//! An entry is written only once what it points at is synced. Entries themselves are synced only by a checkpoint,
//! since a start writes those after it again.

use std::ops::RangeInclusive;

use trellis_replica::StorageError;

use super::{Found, LedgerEntry, Place};
use crate::Name;
use crate::disk::Files;
use crate::table::Table;

const PLACE_BYTES: usize = 12;
const HEADER_BYTES: usize = 284;

pub(crate) struct Index {
    pub ledgers: Table<LedgerEntry>,
    pub seals: Table<Place>,
}

impl Index {
    pub fn new(files: &Files, volume_ledgers: u64) -> Index {
        let entry_bytes = HEADER_BYTES + PLACE_BYTES;
        Index {
            ledgers: Table::new(files, Name::LedgerIndex, volume_ledgers, entry_bytes),
            seals: Table::new(files, Name::SealIndex, volume_ledgers, PLACE_BYTES),
        }
    }

    /// Points at a record, unless the entry points at a later one already.
    pub fn note(&self, place: Place, found: &Found) -> Result<(), StorageError> {
        match found {
            Found::Ledger(record) => {
                let entry = LedgerEntry {
                    header: record.header.clone(),
                    place,
                };
                self.ledgers
                    .put_if(entry.header.sequence, &entry, |held| held.place < place)
            }
            Found::Seals { sequence } => self.seals.put_if(*sequence, &place, |held| *held < place),
            Found::Batch { .. } | Found::Proposal(_) => Ok(()),
        }
    }

    /// The last segment that a ledger after `sequence` is in, or was in until its file was lost.
    pub fn last_segment_after(&self, sequence: u64) -> Result<u32, StorageError> {
        (sequence + 1..self.ledgers.extent()?).try_fold(0, |last, sequence| {
            Ok(self
                .ledgers
                .get(sequence)?
                .map_or(last, |entry| entry.place.start.segment.max(last)))
        })
    }

    /// The ledgers whose records are in these segments. It reads the whole index.
    pub fn ledgers_in(&self, segments: RangeInclusive<u32>) -> Result<Vec<u64>, StorageError> {
        let mut ledgers = Vec::new();
        for volume in self.ledgers.volumes()? {
            let entries = self.ledgers.entries_of(volume)?.into_iter();
            let within = entries.filter(|(_, it)| segments.contains(&it.place.start.segment));
            ledgers.extend(within.map(|(sequence, _)| sequence));
        }
        Ok(ledgers)
    }

    /// Whether a ledger of this volume, or seals on one, are in `segment` or a later one.
    pub fn reaches(&self, volume: u64, segment: u32) -> Result<bool, StorageError> {
        let ledgers = self.ledgers.entries_of(volume)?.into_iter();
        let seals = self.seals.entries_of(volume)?.into_iter();
        let mut places = (ledgers.map(|(_, entry)| entry.place)).chain(seals.map(|(_, it)| it));
        Ok(places.any(|place| place.start.segment >= segment))
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.ledgers.sync().and_then(|()| self.seals.sync())
    }
}
