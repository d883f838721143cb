//! A disk as the rest of the store sees it: errors name their file, and small files are replaced whole.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use trellis_replica::StorageError;

use super::folder::lacks_descriptors;
use super::{Disk, File, Mapping};
use crate::Name;

/// A long write is handed to the disk in pieces of this size, so that others' syncs can get in between.
const WRITE_BACK_BYTES: usize = 1 << 20;
/// A bad sector fails every read of its page.
pub(crate) const PAGE_BYTES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct Files(pub Arc<dyn Disk>);

#[derive(Clone)]
pub(crate) struct Handle {
    file: Arc<dyn File>,
    name: Name,
}

fn explain(what: impl std::fmt::Display, error: io::Error) -> StorageError {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            StorageError::Full(format!("writing {what}"))
        }
        _ if lacks_descriptors(&error) => StorageError::OutOfFiles(format!("{what}: {error}")),
        _ => StorageError::Failed(format!("{what}: {error}")),
    }
}

impl Files {
    pub fn open(&self, name: Name) -> Result<Option<Handle>, StorageError> {
        let file = self
            .0
            .open(&name.to_string())
            .map_err(|error| explain(name, error))?;
        Ok(file.map(|file| Handle { file, name }))
    }

    pub fn create(&self, name: Name) -> Result<Handle, StorageError> {
        Ok(Handle {
            file: self
                .0
                .create(&name.to_string())
                .map_err(|error| explain(name, error))?,
            name,
        })
    }

    pub fn open_or_create(&self, name: Name) -> Result<Handle, StorageError> {
        self.open(name)?.map_or_else(|| self.create(name), Ok)
    }

    pub fn remove(&self, name: Name) -> Result<(), StorageError> {
        self.0
            .remove(&name.to_string())
            .map_err(|error| explain(name, error))
    }

    pub fn erase(&self, name: Name) -> Result<(), StorageError> {
        (self.0.erase(&name.to_string())).map_err(|error| explain(name, error))
    }

    /// The store's own files, in order.
    pub fn list(&self) -> Result<Vec<Name>, StorageError> {
        let mut names: Vec<Name> = self
            .all_names()?
            .iter()
            .filter_map(|name| Name::parse(name))
            .collect();
        names.sort();
        Ok(names)
    }

    fn all_names(&self) -> Result<Vec<String>, StorageError> {
        self.0
            .list()
            .map_err(|error| explain("the store's folder", error))
    }

    pub fn sync_names(&self) -> Result<(), StorageError> {
        self.0
            .sync_names()
            .map_err(|error| explain("the store's folder", error))
    }

    /// Begins a file that gets its name only from [`Files::publish`].
    pub fn draft(&self, name: Name) -> Result<Handle, StorageError> {
        let file = self
            .0
            .remove(&name.draft())
            .and_then(|()| self.0.create(&name.draft()));
        Ok(Handle {
            file: file.map_err(|error| explain(name, error))?,
            name,
        })
    }

    /// The name never leads to less than the whole draft, though it is durable only after [`Files::sync_names`].
    pub fn publish(&self, draft: &Handle) -> Result<(), StorageError> {
        draft.sync()?;
        self.0
            .rename(&draft.name.draft(), &draft.name.to_string())
            .map_err(|error| explain(draft.name, error))
    }

    /// A file that was deleted or replaced while we held it still takes writes and syncs, but no reader and no later run
    /// finds them. This durably gives its name to a copy of it, which `file` then is.
    pub fn put_back_if_lost(&self, file: &mut Handle) -> Result<(), StorageError> {
        let name = file.name;
        let is_there = self.0.leads_to(&name.to_string(), &*file.file);
        if is_there.map_err(|error| explain(name, error))? {
            return Ok(());
        }
        tracing::warn!("{name} was deleted or replaced while it was in use; putting it back");
        let (copy, size) = (self.draft(name)?, file.size()?);
        for offset in (0..size).step_by(WRITE_BACK_BYTES) {
            let mut piece = vec![0; WRITE_BACK_BYTES.min((size - offset) as usize)];
            file.read_around_damage(offset, &mut piece)?;
            copy.write_through(offset, &piece)?;
        }
        self.publish(&copy)?;
        self.sync_names()?;
        *file = copy;
        Ok(())
    }

    /// Replaces `to`, if there is one.
    pub fn rename(&self, from: Name, to: Name) -> Result<(), StorageError> {
        let renamed = self.0.rename(&from.to_string(), &to.to_string());
        renamed.map_err(|error| explain(to, error))
    }

    pub fn remove_draft(&self, draft: &Handle) -> Result<(), StorageError> {
        let removed = self.0.remove(&draft.name.draft());
        removed.map_err(|error| explain(draft.name, error))
    }

    pub fn remove_drafts(&self) -> Result<(), StorageError> {
        let mut drafts = self.all_names()?;
        drafts.retain(|name| Name::is_draft(name));
        drafts.sort();
        drafts
            .iter()
            .try_for_each(|name| self.0.remove(name).map_err(|error| explain(name, error)))
    }
}

impl Handle {
    pub fn name(&self) -> Name {
        self.name
    }

    pub fn size(&self) -> Result<u64, StorageError> {
        self.file.size().map_err(|error| explain(self.name, error))
    }

    /// False if the file ends too soon or has a bad sector there, which is damage like any other.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<bool, StorageError> {
        match self.file.read_at(offset, buffer) {
            Ok(()) => Ok(true),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            Err(error) if error.raw_os_error() == Some(libc::EIO) => Ok(false),
            Err(error) => Err(explain(self.name, error)),
        }
    }

    pub fn mapping(&self, length: usize) -> Option<Arc<Mapping>> {
        self.file.mapping(length)
    }

    pub fn is_uncached(&self, offset: u64) -> bool {
        self.file.is_uncached(offset)
    }

    pub fn start_reading(&self, offset: u64, length: u64) {
        self.file.start_reading(offset, length);
    }

    pub fn read_vec(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>, StorageError> {
        let mut bytes = vec![0; length];
        Ok(self.read(offset, &mut bytes)?.then_some(bytes))
    }

    /// With zeros for what cannot be read, so that a bad sector costs only the records that it held. Their checksums tell.
    /// Returns whether the first read succeeded.
    pub fn read_around_damage(&self, offset: u64, buffer: &mut [u8]) -> Result<bool, StorageError> {
        let is_read = self.read(offset, buffer)?;
        if !is_read {
            self.salvage(offset, buffer)?;
        }
        Ok(is_read)
    }

    /// Reads in halves what could not be read whole. A disk may take seconds over each read that fails, so this gives up
    /// on a part of one page if neither of its halves can be read.
    fn salvage(&self, offset: u64, buffer: &mut [u8]) -> Result<(), StorageError> {
        let (length, end) = (buffer.len() as u64, offset + buffer.len() as u64);
        if length <= 1 {
            buffer.fill(0);
            return Ok(());
        }
        let (first_page, last_page) = (offset / PAGE_BYTES, (end - 1) / PAGE_BYTES);
        let middle = match first_page == last_page {
            true => offset + length / 2,
            false => (first_page + last_page).div_ceil(2) * PAGE_BYTES,
        };
        let (first, second) = buffer.split_at_mut((middle - offset) as usize);
        let are_read = [self.read(offset, first)?, self.read(middle, second)?];
        if are_read == [false; 2] && first_page == last_page {
            buffer.fill(0);
            return Ok(());
        }
        let halves = [(offset, first), (middle, second)]
            .into_iter()
            .zip(are_read);
        (halves.filter(|(_, is_read)| !is_read))
            .try_for_each(|((offset, half), _)| self.salvage(offset, half))
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        self.file
            .write_at(offset, bytes)
            .map_err(|error| explain(self.name, error))
    }

    /// For a file whose records have checksums, and can be made again. Linux must read a page before it writes a part of
    /// it, which a bad sector prevents. This then writes whole pages, with zeros for what cannot be read.
    pub fn write_over_damage(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        match self.file.write_at(offset, bytes) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => {}
            written => return written.map_err(|error| explain(self.name, error)),
        }
        tracing::warn!("{} has a bad sector; writing its page again", self.name);
        let start = offset - offset % PAGE_BYTES;
        let end = (offset + bytes.len() as u64).next_multiple_of(PAGE_BYTES);
        let mut pages = vec![0; (end - start) as usize];
        let held = self.size()?.clamp(start, end) - start;
        self.read_around_damage(start, &mut pages[..held as usize])?;
        pages[(offset - start) as usize..][..bytes.len()].copy_from_slice(bytes);
        self.write(start, &pages)
    }

    /// Writes, and sends the bytes on their way to the disk without waiting for them.
    pub fn write_through(&self, mut offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        for piece in bytes.chunks(WRITE_BACK_BYTES) {
            self.write(offset, piece)?;
            self.start_write_back(offset, piece.len() as u64);
            offset += piece.len() as u64;
        }
        Ok(())
    }

    pub fn start_write_back(&self, offset: u64, length: u64) {
        if length > 0 {
            self.file.start_write_back(offset, length);
        }
    }

    pub fn drop_from_cache(&self) {
        self.file.drop_from_cache();
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.file.sync().map_err(|error| explain(self.name, error))
    }
}
