//! The vote mark: which write of the journal was synced last, kept apart from the journal.
//!
//! By itself a journal cannot show that it has lost its end. One whose last write has rotted looks like one whose last
//! write was torn, and one from a backup looks like any other. The mark is synced after the journal, and before anything
//! that depends on the write leaves the node. So a journal that lacks the marked write has lost something that may have
//! left, and a power cut, which can only leave the mark behind the journal, raises no false alarm.
//!
//! The file has two pages that are written in turn, so that a torn mark leaves the one before.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_replica::StorageError;

use super::sector::PAGE_BYTES;
use crate::Name;
use crate::disk::{Files, Handle};

const PAGES: u64 = 2;
/// A serial number, a [`Mark`] and a CRC.
const RECORD_BYTES: usize = 8 + 17 + 4;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    pub generation: u64,
    pub write: u32,
    /// The CRC of the generation's writes up to this one. A journal that was begun anew can reach the same numbers.
    pub check: u32,
    /// Whether the journal had amnesia then.
    pub amnesia: bool,
}

pub(crate) struct MarkFile {
    folder: Files,
    file: Handle,
    serial: u64,
    newest: Option<Mark>,
}

impl MarkFile {
    /// Makes the file if it is not there. What it finds is durable when it returns.
    pub fn open(files: &Files) -> Result<MarkFile, StorageError> {
        let file = files.open_or_create(Name::VoteMark)?;
        let (size, full) = (file.size()?, PAGES * PAGE_BYTES as u64);
        if size < full {
            file.write(size, &vec![0; (full - size) as usize])?;
        }
        file.sync()?;
        files.sync_names()?;
        // A mark whose sync has failed is only in the cache, and no later sync writes it.
        file.drop_from_cache();
        let mut records = Vec::new();
        for page in 0..PAGES {
            let bytes = file.read_vec(page * PAGE_BYTES as u64, RECORD_BYTES)?;
            records.extend(bytes.as_deref().and_then(decode));
        }
        let newest = records.into_iter().max_by_key(|(serial, _)| *serial);
        Ok(MarkFile {
            folder: files.clone(),
            file,
            serial: newest.map_or(0, |(serial, _)| serial),
            newest: newest.map(|(_, mark)| mark),
        })
    }

    /// `None` if the file is new, or neither of its pages can be read.
    pub fn newest(&self) -> Option<Mark> {
        self.newest
    }

    pub fn write(&mut self, mark: Mark) -> Result<(), StorageError> {
        if self.newest == Some(mark) {
            return Ok(());
        }
        let serial = self.serial + 1;
        let mut page = trellis_ledger::encode(&(serial, mark));
        page.extend(crc32fast::hash(&page).to_le_bytes());
        // A whole page replaces one that cannot be read, where a part of it would have to be merged with the rest.
        page.resize(PAGE_BYTES, 0);
        self.file.write(serial % PAGES * PAGE_BYTES as u64, &page)?;
        self.file.sync()?;
        self.folder.put_back_if_lost(&mut self.file)?;
        (self.serial, self.newest) = (serial, Some(mark));
        Ok(())
    }
}

fn decode(record: &[u8]) -> Option<(u64, Mark)> {
    let (content, check) = record.split_last_chunk()?;
    let is_sound = crc32fast::hash(content).to_le_bytes() == *check;
    borsh::from_slice(content).ok().filter(|_| is_sound)
}
