//! A disk on which `kill -9` is a power cut: nothing reaches the real files until it is synced.
//!
//! Writes wait in this process's memory. A new file has a hidden name, and renames and removals wait in a list.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use trellis_store::{Disk, File, Folder};

const HIDDEN: &str = ".unsynced-";

pub(super) struct VolatileDisk {
    real: Folder,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    /// The folder as the node sees it.
    files: BTreeMap<String, Arc<VolatileFile>>,
    /// Real files to rename, or with `None` to remove, in order.
    unsynced: Vec<(String, Option<String>)>,
    created: u64,
}

impl VolatileDisk {
    pub fn over(real: Folder) -> io::Result<VolatileDisk> {
        let mut names = Names::default();
        for name in real.list()? {
            if name.starts_with(HIDDEN) {
                real.remove(&name)?;
            } else if let Some(file) = real.open(&name)? {
                names.files.insert(name, VolatileFile::over(file)?);
            }
        }
        Ok(VolatileDisk {
            real,
            names: Mutex::new(names),
        })
    }
}

impl Disk for VolatileDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut names = self.names.lock();
        if names.files.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        names.created += 1;
        let hidden = format!("{HIDDEN}{}", names.created);
        let file = VolatileFile::over(self.real.create(&hidden)?)?;
        names.files.insert(name.into(), file.clone());
        names.unsynced.push((hidden, Some(name.into())));
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self
            .names
            .lock()
            .files
            .get(name)
            .map(|file| file.clone() as Arc<dyn File>))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.names.lock().files.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut names = self.names.lock();
        let file = names.files.remove(from).ok_or(ErrorKind::NotFound)?;
        names.files.insert(to.into(), file);
        names.unsynced.push((from.into(), Some(to.into())));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut names = self.names.lock();
        if names.files.remove(name).is_some() {
            names.unsynced.push((name.into(), None));
        }
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        self.names
            .lock()
            .unsynced
            .drain(..)
            .try_for_each(|(from, to)| match to {
                Some(to) => self.real.rename(&from, &to),
                None => self.real.remove(&from),
            })?;
        self.real.sync_names()
    }
}

struct VolatileFile {
    real: Arc<dyn File>,
    content: RwLock<Content>,
}

struct Content {
    real_size: u64,
    size: u64,
    /// Each write and its offset, oldest first.
    unsynced: Vec<(u64, Vec<u8>)>,
}

impl VolatileFile {
    fn over(real: Arc<dyn File>) -> io::Result<Arc<VolatileFile>> {
        let size = real.size()?;
        Ok(Arc::new(VolatileFile {
            real,
            content: RwLock::new(Content {
                real_size: size,
                size,
                unsynced: Vec::new(),
            }),
        }))
    }
}

impl File for VolatileFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.content.read().size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let content = self.content.read();
        let end = offset
            .checked_add(buffer.len() as u64)
            .filter(|end| *end <= content.size);
        let end = end.ok_or(ErrorKind::UnexpectedEof)?;
        let (real, beyond) =
            buffer.split_at_mut((content.real_size.clamp(offset, end) - offset) as usize);
        self.real.read_at(offset, real)?;
        beyond.fill(0);
        for (at, bytes) in &content.unsynced {
            let (from, until) = (offset.max(*at), end.min(at + bytes.len() as u64));
            if from < until {
                let within = |start: u64| (from - start) as usize..(until - start) as usize;
                buffer[within(offset)].copy_from_slice(&bytes[within(*at)]);
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !bytes.is_empty() {
            let mut content = self.content.write();
            content.size = content.size.max(offset + bytes.len() as u64);
            content.unsynced.push((offset, bytes.to_vec()));
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut content = self.content.write();
        content
            .unsynced
            .iter()
            .try_for_each(|(offset, bytes)| self.real.write_at(*offset, bytes))?;
        (content.real_size, content.unsynced) = (content.size, Vec::new());
        drop(content);
        self.real.sync()
    }

    fn is_uncached(&self, offset: u64) -> bool {
        self.real.is_uncached(offset)
    }

    fn start_reading(&self, offset: u64, length: u64) {
        self.real.start_reading(offset, length);
    }

    fn drop_from_cache(&self) {
        self.real.drop_from_cache();
    }
}
