//! A node's outputs may not fit in its memory. A group of payments must then wait for the disk once, and not once for each input.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_replica::Storage;
use trellis_store::{Disk, File, Options};

use crate::chain::{Chain, key};
use crate::node::{Node, founded};

#[derive(Default)]
struct Cache {
    is_cold: bool,
    /// By the file's name.
    started: Vec<(String, Range<u64>)>,
    read: Vec<(String, Range<u64>)>,
    /// Reads that nobody had started before the first of all was waited for.
    waits: usize,
}

struct Counted<T: ?Sized>(Arc<T>, String, Arc<Mutex<Cache>>);

impl Counted<dyn Disk> {
    fn wrap(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Counted(file, name.into(), self.2.clone()))
    }
}

impl Disk for Counted<dyn Disk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.0.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.0.open(name)?.map(|file| self.wrap(name, file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for Counted<dyn File> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut cache = self.2.lock();
        let read = (self.1.clone(), offset..offset + buffer.len() as u64);
        cache.waits += usize::from(cache.is_cold && !cache.started.contains(&read));
        cache.read.push(read);
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn is_uncached(&self, _: u64) -> bool {
        self.2.lock().is_cold
    }

    fn start_reading(&self, offset: u64, length: u64) {
        let mut cache = self.2.lock();
        if cache.read.is_empty() {
            (cache.started).push((self.1.clone(), offset..offset + length));
        }
    }
}

/// What the disk is asked, for all the unspent outputs of a chain. They lie in files of every form.
fn read_all(is_cold: bool) -> Cache {
    let (chain, cache) = (Chain::new(60), Arc::<Mutex<Cache>>::default());
    let disk = Counted(founded(&chain).disk(), String::new(), cache.clone());
    let mut node = Node::open_on(&chain, Arc::new(disk), Options::tiny(&key()));
    node.run_to(chain.tip()).unwrap();
    let (history, state) = (node.store.history(), chain.state(chain.tip()));
    let unspent = state.spent().unspent_in(0..state.tip().output_count);
    let numbers = Vec::from_iter(unspent.chain([0]));
    let expected = Vec::from_iter(numbers.iter().map(|it| Some(chain.outputs[*it as usize])));
    // The first call also opens the files.
    history.outputs_at_hand(&numbers).unwrap();
    *cache.lock() = Cache {
        is_cold,
        ..Cache::default()
    };
    assert_eq!(history.outputs_at_hand(&numbers), Ok(expected));
    let cache = std::mem::take(&mut *cache.lock());
    for form in ["genesis-outputs", "outputs", "packed-outputs"] {
        assert!(cache.read.iter().any(|it| it.0.starts_with(form)), "{form}");
    }
    cache
}

#[test]
fn every_uncached_read_is_under_way_before_the_first_is_waited_for() {
    let cache = read_all(true);
    assert_eq!(cache.waits, 0);
    assert_eq!(cache.started, cache.read);
}

#[test]
fn no_read_is_announced_while_the_outputs_are_cached() {
    assert_eq!(read_all(false).started, []);
}
