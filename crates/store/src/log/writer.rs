//! The end of the log.

use borsh::BorshSerialize;
use trellis_ledger::Hash;
use trellis_replica::StorageError;

use super::{Kind, Place, Position, frame};
use crate::disk::{Files, Handle};
use crate::{Name, Options};

/// Records gather in memory up to this size, and are then sent on to the disk, so that a sync finds little to do.
const FLUSH_BYTES: usize = 128 << 10;
/// The same for fetched history, which comes a hundred times as fast. Longer writes cost the kernel less for each byte.
const FETCHED_FLUSH_BYTES: usize = 1 << 20;
/// Write-back stops short of a page that is still filling: appending to it would have to wait for the disk.
const PAGE_BYTES: u64 = 4096;

pub(crate) struct Writer {
    files: Files,
    salt: Hash,
    segment_bytes: u32,
    /// Where `buffer` will go.
    flushed: Position,
    buffer: Vec<u8>,
    /// Made with its first record, so that a node that fails to start leaves no empty segments.
    segment: Option<Handle>,
    written_back: u64,
    unsynced: bool,
    unsynced_name: bool,
    /// Finished segments that are not yet synced.
    finished: Vec<Finished>,
    appended_bytes: u64,
    /// How much of the present segment is fetched history.
    fetched_bytes: u32,
}

struct Finished {
    file: Handle,
    is_mostly_fetched: bool,
}

impl Writer {
    /// `segment` must never have been used.
    pub fn new(files: Files, options: &Options, segment: u32) -> Writer {
        Writer {
            files,
            salt: options.salt,
            segment_bytes: options.log_segment_bytes,
            flushed: Position { segment, offset: 0 },
            buffer: Vec::new(),
            segment: None,
            written_back: 0,
            unsynced: false,
            unsynced_name: false,
            finished: Vec::new(),
            appended_bytes: 0,
            fetched_bytes: 0,
        }
    }

    /// Where the next record goes.
    pub fn end(&self) -> Position {
        Position {
            offset: self.flushed.offset + self.buffer.len() as u32,
            ..self.flushed
        }
    }

    /// Since the store was opened.
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    pub fn append(
        &mut self,
        kind: Kind,
        body: &impl BorshSerialize,
    ) -> Result<Place, StorageError> {
        let place = self.buffer_record(kind, body);
        self.flush_if_past(FLUSH_BYTES)?;
        Ok(place)
    }

    /// For a part of a ledger that the others closed without us.
    pub fn append_fetched(
        &mut self,
        kind: Kind,
        body: &impl BorshSerialize,
    ) -> Result<Place, StorageError> {
        let place = self.buffer_record(kind, body);
        self.fetched_bytes += place.length;
        self.flush_if_past(FETCHED_FLUSH_BYTES)?;
        Ok(place)
    }

    pub fn sync(&mut self) -> Result<(), StorageError> {
        self.flush()?;
        let finished = self.finished.iter().map(|finished| &finished.file);
        finished
            .chain(self.segment.iter().filter(|_| self.unsynced))
            .try_for_each(Handle::sync)?;
        let finished = self.finished.iter_mut().map(|finished| &mut finished.file);
        finished
            .chain(&mut self.segment)
            .try_for_each(|file| self.files.put_back_if_lost(file))?;
        if self.unsynced_name {
            self.files.sync_names()?;
        }
        // Gigabytes of old ledgers would push the outputs out of the cache. And memory that was just given back is
        // much quicker to fill than memory that a virtual machine has yet to get from its host.
        self.finished
            .drain(..)
            .filter(|it| it.is_mostly_fetched)
            .for_each(|it| it.file.drop_from_cache());
        (self.unsynced, self.unsynced_name) = (false, false);
        Ok(())
    }

    fn buffer_record(&mut self, kind: Kind, body: &impl BorshSerialize) -> Place {
        let start = self.end();
        frame::encode(&self.salt, start, kind, body, &mut self.buffer);
        let length = self.end().offset - start.offset;
        self.appended_bytes += u64::from(length);
        Place { start, length }
    }

    fn flush_if_past(&mut self, buffer_bytes: usize) -> Result<(), StorageError> {
        let end = self.end();
        if end.offset >= self.segment_bytes {
            self.flush_early()?;
            let is_mostly_fetched = self.fetched_bytes > end.offset / 2;
            self.finished
                .extend(self.segment.take().map(|file| Finished {
                    file,
                    is_mostly_fetched,
                }));
            self.flushed = Position {
                segment: end.segment + 1,
                offset: 0,
            };
            (self.written_back, self.fetched_bytes, self.unsynced) = (0, 0, false);
        } else if self.buffer.len() >= buffer_bytes {
            self.flush_early()?;
        }
        Ok(())
    }

    fn flush_early(&mut self) -> Result<(), StorageError> {
        self.flush()?;
        let whole_pages = u64::from(self.flushed.offset) / PAGE_BYTES * PAGE_BYTES;
        if let Some(segment) = &self.segment {
            segment.start_write_back(self.written_back, whole_pages - self.written_back);
        }
        self.written_back = whole_pages;
        Ok(())
    }

    fn flush(&mut self) -> Result<(), StorageError> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let segment = match &mut self.segment {
            Some(segment) => segment,
            none => {
                self.unsynced_name = true;
                none.insert(self.files.create(Name::Log(self.flushed.segment.into()))?)
            }
        };
        segment.write(self.flushed.offset.into(), &self.buffer)?;
        self.flushed = self.end();
        self.buffer.clear();
        self.unsynced = true;
        Ok(())
    }
}
