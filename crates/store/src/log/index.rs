//! From a sequence to its ledger and its seals, on disk, so that memory does not grow with history.
//!
//! An entry is written only once what it points at is synced. Entries themselves are synced only by a checkpoint,
//! since a start writes those after it again.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use trellis_replica::StorageError;

use super::{Found, LedgerEntry, Place};
use crate::Name;
use crate::disk::{Files, Handle};

const PLACE_BYTES: usize = 12;
const HEADER_BYTES: usize = 284;

pub(crate) struct Index {
    pub ledgers: Table<LedgerEntry>,
    pub seals: Table<Place>,
}

/// Entries of one size, each with a checksum that covers its sequence.
pub(crate) struct Table<T> {
    /// The lock keeps a reader from seeing half of a write.
    file: RwLock<Handle>,
    width: usize,
    entry: PhantomData<T>,
}

impl Index {
    pub fn open(files: &Files) -> Result<Index, StorageError> {
        Ok(Index {
            ledgers: Table::new(
                files.open_or_create(Name::LedgerIndex)?,
                HEADER_BYTES + PLACE_BYTES,
            ),
            seals: Table::new(files.open_or_create(Name::SealIndex)?, PLACE_BYTES),
        })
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

    pub fn sync(&self) -> Result<(), StorageError> {
        self.ledgers.sync().and_then(|()| self.seals.sync())
    }
}

impl<T: BorshSerialize + BorshDeserialize> Table<T> {
    pub fn new(file: Handle, entry_bytes: usize) -> Table<T> {
        Table {
            file: RwLock::new(file),
            width: entry_bytes + 4,
            entry: PhantomData,
        }
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        // Not under the lock, which the way to "confirmed" needs.
        let file = self.file.read().clone();
        file.sync()
    }

    /// One more than the highest sequence that the file has room for.
    pub fn extent(&self) -> Result<u64, StorageError> {
        Ok(self.file.read().size()? / self.width as u64)
    }

    /// `None` if it was never written, or is damaged.
    pub fn get(&self, sequence: u64) -> Result<Option<T>, StorageError> {
        self.read(&self.file.read(), sequence)
    }

    fn read(&self, file: &Handle, sequence: u64) -> Result<Option<T>, StorageError> {
        let Some(bytes) = file.read_vec(sequence * self.width as u64, self.width)? else {
            return Ok(None);
        };
        let sound = bytes
            .split_last_chunk()
            .filter(|(entry, check)| checksum(sequence, entry) == **check);
        Ok(sound.and_then(|(entry, _)| borsh::from_slice(entry).ok()))
    }

    pub fn put(&self, sequence: u64, entry: &T) -> Result<(), StorageError> {
        self.put_if(sequence, entry, |_| true)
    }

    fn put_if(
        &self,
        sequence: u64,
        entry: &T,
        replaces: impl Fn(&T) -> bool,
    ) -> Result<(), StorageError> {
        let mut bytes = trellis_ledger::encode(entry);
        bytes.extend(checksum(sequence, &bytes));
        assert_eq!(bytes.len(), self.width, "the index's entries have one size");
        let file = self.file.write();
        if self
            .read(&file, sequence)?
            .is_none_or(|held| replaces(&held))
        {
            file.write(sequence * self.width as u64, &bytes)?;
        }
        Ok(())
    }
}

fn checksum(sequence: u64, entry: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&sequence.to_le_bytes(), entry].concat()).to_le_bytes()
}
