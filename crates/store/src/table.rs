//! Numbered entries of one size, in a file for each volume, so that old ones can be dropped a file at a time.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use trellis_replica::StorageError;

use crate::Name;
use crate::disk::{Files, Handle, PAGE_BYTES};

/// Each entry has a checksum that covers its number.
pub(crate) struct Table<T> {
    files: Files,
    name: fn(u64) -> Name,
    /// How many numbers a volume has.
    span: u64,
    width: usize,
    /// Every write holds it, and the thread that votes writes. So a reader does not hold it while it waits for the disk.
    writing: RwLock<Writing>,
    entry: PhantomData<T>,
}

#[derive(Default)]
struct Writing {
    /// The file that was last written to. Nearly all reads and writes are of that one, so it stays open.
    last: Option<Handle>,
    unsynced: BTreeSet<u64>,
    /// How many writes there have been.
    count: u64,
}

impl<T: BorshSerialize + BorshDeserialize> Table<T> {
    pub fn new(files: &Files, name: fn(u64) -> Name, span: u64, entry_bytes: usize) -> Table<T> {
        Table {
            files: files.clone(),
            name,
            span,
            width: entry_bytes + 4,
            writing: RwLock::default(),
            entry: PhantomData,
        }
    }

    /// Those that have a file, in order.
    pub fn volumes(&self) -> Result<Vec<u64>, StorageError> {
        let number = |name: Name| name.number().filter(|it| (self.name)(*it) == name);
        Ok(self.files.list()?.into_iter().filter_map(number).collect())
    }

    /// One more than the highest number that the files have room for, padding apart.
    pub fn extent(&self) -> Result<u64, StorageError> {
        let Some(&last) = self.volumes()?.last() else {
            return Ok(0);
        };
        Ok(self.extent_of(last)? - self.padding_of(last)?)
    }

    /// How many blank entries end a file whose last page was written whole, because of a bad sector.
    fn padding_of(&self, volume: u64) -> Result<u64, StorageError> {
        let Some(file) = self.files.open((self.name)(volume))? else {
            return Ok(0);
        };
        let (size, width) = (file.size()?, self.width as u64);
        if size == 0 || !size.is_multiple_of(PAGE_BYTES) {
            return Ok(0);
        }
        let start = (size - PAGE_BYTES).next_multiple_of(width);
        let page = file
            .read_vec(start, (size - start) as usize)?
            .unwrap_or_default();
        let entries = page.chunks_exact(self.width).rev();
        Ok(entries
            .take_while(|it| it.iter().all(|byte| *byte == 0))
            .count() as u64)
    }

    /// One more than the highest number that one volume's file has room for.
    pub fn extent_of(&self, volume: u64) -> Result<u64, StorageError> {
        let file = self.files.open((self.name)(volume))?;
        let bytes = file.map_or(Ok(0), |file| file.size())?;
        Ok(volume * self.span + bytes / self.width as u64)
    }

    /// `None` if it was never written, or is damaged.
    pub fn get(&self, number: u64) -> Result<Option<T>, StorageError> {
        let name = (self.name)(number / self.span);
        let (last, writes) = {
            let writing = self.writing.read();
            let last = writing.last.as_ref().filter(|last| last.name() == name);
            (last.cloned(), writing.count)
        };
        let Some(file) = last.map_or_else(|| self.files.open(name), |it| Ok(Some(it)))? else {
            return Ok(None);
        };
        if let Some(entry) = self.read(&file, number)? {
            return Ok(Some(entry));
        }
        // It may have seen half of a write. By now the page is in the cache.
        let writing = self.writing.read();
        match writing.count == writes {
            true => Ok(None),
            false => self.read(&file, number),
        }
    }

    /// The sound entries of one volume, with their numbers. One that is written meanwhile may be missed.
    pub fn entries_of(&self, volume: u64) -> Result<Vec<(u64, T)>, StorageError> {
        let mut entries = Vec::new();
        if let Some(file) = self.files.open((self.name)(volume))? {
            for number in volume * self.span..self.extent_of(volume)? {
                entries.extend(self.read(&file, number)?.map(|entry| (number, entry)));
            }
        }
        Ok(entries)
    }

    fn offset(&self, number: u64) -> u64 {
        number % self.span * self.width as u64
    }

    fn read(&self, file: &Handle, number: u64) -> Result<Option<T>, StorageError> {
        let Some(bytes) = file.read_vec(self.offset(number), self.width)? else {
            return Ok(None);
        };
        let sound = bytes
            .split_last_chunk()
            .filter(|(entry, check)| checksum(number, entry) == **check);
        Ok(sound.and_then(|(entry, _)| borsh::from_slice(entry).ok()))
    }

    pub fn put(&self, number: u64, entry: &T) -> Result<(), StorageError> {
        self.put_if(number, entry, |_| true)
    }

    /// The next sync covers the entry also if it stays as it is, since an earlier run may have left it unsynced.
    pub fn put_if(
        &self,
        number: u64,
        entry: &T,
        replaces: impl Fn(&T) -> bool,
    ) -> Result<(), StorageError> {
        let mut bytes = trellis_ledger::encode(entry);
        bytes.extend(checksum(number, &bytes));
        assert_eq!(bytes.len(), self.width, "a table's entries have one size");
        let (mut writing, volume) = (self.writing.write(), number / self.span);
        writing.unsynced.insert(volume);
        writing.count += 1;
        let name = (self.name)(volume);
        let last = writing.last.take().filter(|last| last.name() == name);
        let file = last.map_or_else(|| self.files.open_or_create(name), Ok)?;
        let file = writing.last.insert(file);
        if self.read(file, number)?.is_none_or(|held| replaces(&held)) {
            file.write_over_damage(self.offset(number), &bytes)?;
        }
        Ok(())
    }

    /// Has the next sync cover a file that an earlier run wrote.
    pub fn count_as_unsynced(&self, volume: u64) {
        self.writing.write().unsynced.insert(volume);
    }

    /// The names of new files are left for the caller to sync.
    pub fn sync(&self) -> Result<(), StorageError> {
        // The syncs are not under the lock, which the way to "confirmed" needs.
        let unsynced = {
            let mut writing = self.writing.write();
            // The open file is synced every time, whether or not it was written to.
            let open = writing.last.as_ref().and_then(|it| it.name().number());
            std::mem::replace(&mut writing.unsynced, open.into_iter().collect())
        };
        for volume in unsynced {
            let file = self.files.open((self.name)(volume))?;
            file.map_or(Ok(()), |file| file.sync())?;
        }
        Ok(())
    }

    pub fn remove(&self, volume: u64) -> Result<(), StorageError> {
        let (mut writing, name) = (self.writing.write(), (self.name)(volume));
        writing.last.take_if(|last| last.name() == name);
        // Freeing the blocks is the slow part. It waits for this handle, which outlives the lock.
        let _file = self.files.open(name)?;
        let removed = self.files.remove(name);
        drop(writing);
        removed
    }
}

fn checksum(number: u64, entry: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&number.to_le_bytes(), entry].concat()).to_le_bytes()
}
