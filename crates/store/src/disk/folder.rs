//! A real folder.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Disk, File, Mapping};

const ERASE_STEP_BYTES: u64 = 1 << 20;
/// While there is no free file descriptor, the store tries this often for ten minutes, and warns every ten seconds.
const DESCRIPTOR_GAP: Duration = Duration::from_millis(100);
const DESCRIPTOR_TRIES: u32 = 6_000;
const TRIES_A_WARNING: u32 = 100;

pub struct Folder {
    path: PathBuf,
}

impl Folder {
    /// Makes the folder, durably, if it is not there.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Folder> {
        let path = std::path::absolute(path)?;
        let missing = path
            .ancestors()
            .take_while(|folder| !folder.exists())
            .count();
        fs::create_dir_all(&path)?;
        for parent in path.ancestors().skip(1).take(missing) {
            fs::File::open(parent)?.sync_all()?;
        }
        Ok(Folder { path })
    }
}

impl Disk for Folder {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create_new(true);
        let file = with_a_descriptor(|| options.open(self.path.join(name)))?;
        Ok(OpenFile::new(file))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true);
        match with_a_descriptor(|| options.open(self.path.join(name))) {
            Ok(file) => Ok(Some(OpenFile::new(file))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn leads_to(&self, name: &str, file: &dyn File) -> io::Result<bool> {
        match fs::metadata(self.path.join(name)) {
            Ok(named) => Ok((file.identity()?).is_none_or(|it| it == (named.dev(), named.ino()))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        with_a_descriptor(|| fs::read_dir(&self.path))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    /// A file system that discards freed blocks holds up others' syncs meanwhile, for 20 ms or more per 100 MB.
    fn erase(&self, name: &str) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(self.path.join(name));
        self.remove(name)?;
        let Ok(file) = file else { return Ok(()) };
        let metadata = file.metadata()?;
        // Another folder may share it by a hard link.
        if metadata.nlink() == 0 {
            for steps in (1..metadata.len() / ERASE_STEP_BYTES).rev() {
                file.set_len(steps * ERASE_STEP_BYTES)?;
            }
        }
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        with_a_descriptor(|| fs::File::open(&self.path))?.sync_all()
    }
}

pub(super) fn lacks_descriptors(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Nothing is wrong with the disk when the process or the machine has no descriptor left, and that seldom lasts.
fn with_a_descriptor<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for tries in 0..DESCRIPTOR_TRIES {
        match open() {
            Err(error) if lacks_descriptors(&error) && tries % TRIES_A_WARNING == 0 => {
                tracing::warn!(
                    "waiting for a free file descriptor; raise the limit on open files: {error}"
                )
            }
            Err(error) if lacks_descriptors(&error) => {}
            opened => return opened,
        }
        std::thread::sleep(DESCRIPTOR_GAP);
    }
    open()
}

struct OpenFile {
    file: fs::File,
    mapping: Mutex<Option<Arc<Mapping>>>,
}

impl OpenFile {
    fn new(file: fs::File) -> Arc<OpenFile> {
        let mapping = Mutex::default();
        Arc::new(OpenFile { file, mapping })
    }
}

impl File for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn identity(&self) -> io::Result<Option<(u64, u64)>> {
        let metadata = self.file.metadata()?;
        Ok(Some((metadata.dev(), metadata.ino())))
    }

    #[cfg(target_os = "linux")]
    fn mapping(&self, length: usize) -> Option<Arc<Mapping>> {
        let mut mapping = self.mapping.lock();
        if mapping.is_none() {
            *mapping = Mapping::of(&self.file, length).ok().map(Arc::new);
        }
        mapping.clone()
    }

    #[cfg(target_os = "linux")]
    fn is_uncached(&self, offset: u64) -> bool {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let mut byte = [0];
        let parts = &mut [io::IoSliceMut::new(&mut byte)];
        preadv2(&self.file, parts, offset, ReadWriteFlags::NOWAIT) == Err(Errno::AGAIN)
    }

    #[cfg(target_os = "linux")]
    fn start_reading(&self, offset: u64, length: u64) {
        // No length would mean the whole rest of the file.
        let length = std::num::NonZero::new(length.max(1));
        let _ = rustix::fs::fadvise(&self.file, offset, length, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    fn start_write_back(&self, offset: u64, length: u64) {
        use std::os::fd::AsRawFd;
        // SAFETY: the call takes an open descriptor and plain numbers, and touches none of this process's memory.
        // Without a flag to wait it consumes no write error, so the next sync still reports any.
        unsafe {
            libc::sync_file_range(
                self.file.as_raw_fd(),
                offset as _,
                length as _,
                libc::SYNC_FILE_RANGE_WRITE,
            )
        };
    }

    #[cfg(target_os = "linux")]
    fn drop_from_cache(&self) {
        // The kernel keeps any page that is mapped.
        *self.mapping.lock() = None;
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }
}
