//! New books are made beside their place, and moved there once they are whole. So a kill leaves a folder empty or whole.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::disk::Disk;
use crate::error::{Result, StoreError};
use crate::files::sync;

pub fn books_in(folder: &Path) -> PathBuf {
    folder.join("books")
}

pub struct Unfinished {
    pub disk: Disk,
    folder: PathBuf,
    _lock: Lock,
}

/// So that no other process takes these books for what a kill has left.
struct Lock(File);

impl Drop for Lock {
    /// Closing the file would not do, while a child that is being started has it too.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Unfinished {
    const NAME: &str = "books.unfinished";

    pub fn begin(folder: &Path, cache_bytes: u64) -> Result<Unfinished> {
        fs::create_dir_all(folder)?;
        let lock = Lock(File::create(folder.join("books.lock"))?);
        lock.0.try_lock().map_err(std::io::Error::from)?;
        if books_in(folder).try_exists()? {
            return Err(StoreError::NotEmpty);
        }
        let path = folder.join(Unfinished::NAME);
        if path.try_exists()? {
            fs::remove_dir_all(&path)?;
        }
        Ok(Unfinished {
            disk: Disk::open(&path, cache_bytes)?,
            folder: folder.into(),
            _lock: lock,
        })
    }

    pub fn finish(self) -> Result<()> {
        drop(self.disk);
        let path = self.folder.join(Unfinished::NAME);
        sync(&path)?;
        fs::rename(path, books_in(&self.folder))?;
        sync(&self.folder)
    }
}
