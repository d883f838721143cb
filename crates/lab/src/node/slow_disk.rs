//! A disk whose syncs take as long as the node's conditions say. Reads and writes stay quick, as they do in the page cache.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use trellis_store::{Disk, File, Mapping};

use super::{Conditions, SlowSyncs};

/// One for all the disks of a node.
pub(super) struct Brake {
    state: Mutex<(Vec<SlowSyncs>, ChaCha8Rng)>,
    changed: Condvar,
}

impl Brake {
    pub fn new() -> Arc<Brake> {
        Arc::new(Brake {
            state: Mutex::new((Vec::new(), ChaCha8Rng::seed_from_u64(0))),
            changed: Condvar::new(),
        })
    }

    pub fn set(&self, conditions: &Conditions) {
        let rng = ChaCha8Rng::seed_from_u64(conditions.seed);
        *self.state.lock() = (conditions.slow_syncs.clone(), rng);
        self.changed.notify_all();
    }

    pub fn apply(self: &Arc<Brake>, real: Arc<dyn Disk>) -> Arc<dyn Disk> {
        let brake = self.clone();
        Arc::new(Braked { real, brake })
    }

    /// A sync that is under way ends with its fault.
    fn hold_sync(&self) {
        let (began, mut state) = (Instant::now(), self.state.lock());
        let (faults, rng) = &mut *state;
        let struck = Vec::from_iter(
            faults
                .iter()
                .copied()
                .filter(|it| rng.random_bool(it.share)),
        );
        for fault in struck {
            let lasts = |(faults, _): &mut (Vec<SlowSyncs>, _)| faults.contains(&fault);
            match fault.sync_ms.map(Duration::from_millis) {
                Some(took) => {
                    _ = (self.changed).wait_while_for(
                        &mut state,
                        lasts,
                        took.saturating_sub(began.elapsed()),
                    )
                }
                None => self.changed.wait_while(&mut state, lasts),
            }
        }
    }
}

struct Braked<T: ?Sized> {
    real: Arc<T>,
    brake: Arc<Brake>,
}

impl Braked<dyn Disk> {
    fn file(&self, real: Arc<dyn File>) -> Arc<dyn File> {
        let brake = self.brake.clone();
        Arc::new(Braked { real, brake })
    }
}

impl Disk for Braked<dyn Disk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.real.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.real.open(name)?.map(|real| self.file(real)))
    }

    fn leads_to(&self, name: &str, file: &dyn File) -> io::Result<bool> {
        self.real.leads_to(name, file)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.real.remove(name)
    }

    fn erase(&self, name: &str) -> io::Result<()> {
        self.real.erase(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.brake.hold_sync();
        self.real.sync_names()
    }
}

impl File for Braked<dyn File> {
    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.real.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.real.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.brake.hold_sync();
        self.real.sync()
    }

    fn identity(&self) -> io::Result<Option<(u64, u64)>> {
        self.real.identity()
    }

    fn mapping(&self, length: usize) -> Option<Arc<Mapping>> {
        self.real.mapping(length)
    }

    fn start_write_back(&self, offset: u64, length: u64) {
        self.real.start_write_back(offset, length);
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
