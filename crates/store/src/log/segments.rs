//! The end of the log, on disk: the segments that are being written, or have yet to be synced.

use trellis_replica::StorageError;

use super::Piece;
use crate::Name;
use crate::disk::{Files, Handle};

/// Write-back stops short of a page that is still filling: appending to it would have to wait for the disk.
const PAGE_BYTES: u64 = 4096;

pub(crate) struct Segments {
    files: Files,
    /// Made with its first record, so that a node that fails to start leaves no empty segments.
    current: Option<Handle>,
    written_back: u64,
    /// Those that are full and not yet synced.
    finished: Vec<Finished>,
    has_unsynced_name: bool,
}

struct Finished {
    file: Handle,
    is_mostly_fetched: bool,
}

impl Segments {
    pub fn new(files: Files) -> Segments {
        Segments {
            files,
            current: None,
            written_back: 0,
            finished: Vec::new(),
            has_unsynced_name: false,
        }
    }

    /// Pieces must come in order. Unless it `is_last` before a sync, the disk is told to begin on it.
    pub fn write(&mut self, piece: &Piece, is_last: bool) -> Result<(), StorageError> {
        let segment = match &mut self.current {
            Some(segment) => segment,
            none => {
                (self.has_unsynced_name, self.written_back) = (true, 0);
                none.insert(self.files.create(Name::Log(piece.start.segment.into()))?)
            }
        };
        let offset = u64::from(piece.start.offset);
        segment.write(offset, &piece.bytes)?;
        let whole_pages = (offset + piece.bytes.len() as u64) / PAGE_BYTES * PAGE_BYTES;
        if !is_last {
            segment.start_write_back(self.written_back, whole_pages - self.written_back);
        }
        self.written_back = whole_pages;
        if piece.next.segment > piece.start.segment {
            self.finished
                .extend(self.current.take().map(|file| Finished {
                    file,
                    is_mostly_fetched: piece.is_mostly_fetched,
                }));
        }
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), StorageError> {
        let finished = self.finished.iter_mut().map(|finished| &mut finished.file);
        for file in finished.chain(&mut self.current) {
            file.sync()?;
            self.files.put_back_if_lost(file)?;
        }
        if std::mem::take(&mut self.has_unsynced_name) {
            self.files.sync_names()?;
        }
        // Gigabytes of old ledgers would push the outputs out of the cache. And memory that was just given back is
        // much quicker to fill than memory that a virtual machine has yet to get from its host.
        self.finished
            .drain(..)
            .filter(|it| it.is_mostly_fetched)
            .for_each(|it| it.file.drop_from_cache());
        Ok(())
    }
}
