//! The little that the store asks of a disk: one flat folder of files.
//!
//! After a power cut, a file holds what it held at its last [`File::sync`], plus any part of the writes since. The
//! folder holds the names that it held at the last [`Disk::sync_names`], plus any of the changes since, each whole or
//! not at all. Neither sync implies the other.

mod checked;
mod folder;
mod mapping;
mod named;

use std::io;
use std::sync::Arc;

pub use folder::Folder;
pub use mapping::Mapping;
pub(crate) use mapping::gather;
pub(crate) use named::{Files, Handle, PAGE_BYTES};

/// A full disk is reported as [`io::ErrorKind::StorageFull`].
pub trait Disk: Send + Sync {
    /// Makes a new, empty file. The store never asks for a name that is taken.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>>;

    /// Whether `name` still leads to `file`. Someone else may have deleted or replaced it.
    fn leads_to(&self, name: &str, _file: &dyn File) -> io::Result<bool> {
        Ok(self.open(name)?.is_some())
    }

    /// Every name, in any order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Replaces `to`, if there is one.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// It is no error if there is no such file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// The same, but whoever has the file open may lose it too. That lets a large one be freed a little at a time.
    fn erase(&self, name: &str) -> io::Result<()> {
        self.remove(name)
    }

    /// Makes all creations, renames and removals so far durable.
    fn sync_names(&self) -> io::Result<()>;
}

/// An open file stays usable when it is renamed or removed.
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;

    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// A gap between the end of the file and `offset` reads as zeros. After an error, any part may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the size and the content durable, but not the name.
    fn sync(&self) -> io::Result<()>;

    /// What tells it from every other open file, if the disk knows that: its device and its inode.
    fn identity(&self) -> io::Result<Option<(u64, u64)>> {
        Ok(None)
    }

    /// The first `length` bytes, for a quicker way to read many small parts of them. Every call must give the same length.
    fn mapping(&self, _length: usize) -> Option<Arc<Mapping>> {
        None
    }

    /// Whether a read of this byte is known to have to wait for the disk. The call itself does not wait.
    fn is_uncached(&self, _offset: u64) -> bool {
        false
    }

    /// A hint that these bytes are about to be read. It does not wait for them, so the disk can fetch many parts at once.
    fn start_reading(&self, _offset: u64, _length: u64) {}

    /// A hint that these bytes are final and may as well go to the disk now. It promises nothing.
    fn start_write_back(&self, _offset: u64, _length: u64) {}

    /// A hint that the file is synced and will not be read soon, so that its memory is better used for something else.
    fn drop_from_cache(&self) {}
}
