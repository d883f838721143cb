//! `--uncached-outputs`: a node whose outputs do not fit in the page cache, on a machine where they would.
//!
//! The kernel keeps whatever a process has mapped, so only the node itself can have its files forgotten.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use trellis_store::{Disk, File};

const FORGET_EVERY: Duration = Duration::from_secs(2);

fn holds_outputs(name: &str) -> bool {
    name.contains("outputs")
}

/// Puts a copy in the place of each file of outputs. Hard links share their page cache, so one node's read would serve all.
pub fn unshare_outputs(store: &Path) -> io::Result<()> {
    let copy = store.join("copy");
    for entry in io::Result::<Vec<_>>::from_iter(fs::read_dir(store)?)? {
        if holds_outputs(&entry.file_name().to_string_lossy()) {
            fs::copy(entry.path(), &copy)?;
            fs::File::open(&copy)?.sync_all()?;
            fs::rename(&copy, entry.path())?;
        }
    }
    Ok(())
}

pub struct Uncached {
    disk: Arc<dyn Disk>,
    outputs: Mutex<Vec<Weak<dyn File>>>,
}

impl Uncached {
    pub fn over(disk: Arc<dyn Disk>) -> Arc<Uncached> {
        let outputs = Mutex::default();
        let uncached = Arc::new(Uncached { disk, outputs });
        let shared = uncached.clone();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(FORGET_EVERY);
                shared.outputs.lock().retain(|it| it.strong_count() > 0);
                let open = Vec::from_iter(shared.outputs.lock().iter().filter_map(Weak::upgrade));
                open.iter().for_each(|file| file.drop_from_cache());
            }
        });
        uncached
    }

    fn watch(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        if holds_outputs(name) {
            self.outputs.lock().push(Arc::downgrade(&file));
        }
        file
    }
}

impl Disk for Uncached {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.watch(name, self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.disk.open(name)?.map(|file| self.watch(name, file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn erase(&self, name: &str) -> io::Result<()> {
        self.disk.erase(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }
}
