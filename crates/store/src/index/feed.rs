//! The thread that keeps the indexes up with the log, and makes them again when they are lost.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::{Condvar, Mutex, RwLock};
use trellis_ledger::{Hash, Header};
use trellis_replica::History;

use super::entries::Draft;
use super::founders::Founders;
use super::holdings::HoldingsCache;
use super::tables::Tables;
use super::{IndexError, Reader};

/// When the feed is behind, one table takes no further ledger once it has this many payments or ledgers.
const FULL_TABLE_PAYMENTS: usize = 100_000;
const FULL_TABLE_LEDGERS: u64 = 4_096;
/// How long the feed waits for a ledger that the log lacks, or after a failure.
const PAUSE: Duration = Duration::from_secs(1);

/// Dropping it stops the feed.
pub struct Index {
    shared: Arc<Shared>,
    feed: Option<JoinHandle<()>>,
}

struct Shared {
    history: Arc<dyn History>,
    founders: Founders,
    holdings: HoldingsCache,
    /// `None` while they are being opened or thrown away. Readers hold the lock, so nothing is deleted under them.
    tables: RwLock<Option<Tables>>,
    network: Hash,
    /// The ledger to index up to, or `None` to stop.
    goal: Mutex<Option<u64>>,
    changed: Condvar,
}

impl Index {
    /// `report` is told the last ledger indexed whenever that changes, and `None` when the indexes are thrown away.
    pub fn start(
        folder: &Path,
        history: Arc<dyn History>,
        report: impl Fn(Option<u64>) + Send + 'static,
    ) -> io::Result<Index> {
        let shared = Arc::new(Shared {
            network: history.genesis().hash(),
            founders: Founders::new(folder.join("founders"), history.clone()),
            history,
            holdings: HoldingsCache::default(),
            tables: RwLock::new(None),
            goal: Mutex::new(Some(0)),
            changed: Condvar::new(),
        });
        let feed = Feed {
            shared: shared.clone(),
            folder: folder.join("tables"),
            report,
        };
        let feed = thread::Builder::new()
            .name("index".into())
            .spawn(move || feed.run())?;
        Ok(Index {
            shared,
            feed: Some(feed),
        })
    }

    /// Lets the feed go on to this ledger, which must be durable.
    pub fn extend_to(&self, sequence: u64) {
        if let Some(goal) = &mut *self.shared.goal.lock() {
            *goal = sequence.max(*goal);
        }
        self.shared.changed.notify_one();
    }

    /// Runs `read` on the indexes as they were just after the ledger `as_of`. It blocks on the disk.
    pub fn read<T>(
        &self,
        as_of: &Header,
        read: impl FnOnce(&Reader) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let tables = self.shared.tables.try_read().ok_or(IndexError::Behind)?;
        let tables = tables
            .as_ref()
            .filter(|tables| tables.indexed() >= as_of.sequence)
            .ok_or(IndexError::Behind)?;
        let outcome = read(&Reader {
            history: &*self.shared.history,
            founders: &self.shared.founders,
            cache: &self.shared.holdings,
            tables,
            as_of: as_of.into(),
        });
        if let Err(IndexError::Unusable(_)) = outcome {
            tables.condemned.store(true, Ordering::Relaxed);
            self.extend_to(as_of.sequence);
        }
        outcome
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        *self.shared.goal.lock() = None;
        self.shared.changed.notify_one();
        if self.feed.take().is_some_and(|feed| feed.join().is_err()) {
            tracing::error!("the indexes' thread had panicked");
        }
    }
}

struct Feed<R> {
    shared: Arc<Shared>,
    folder: PathBuf,
    report: R,
}

impl<R: Fn(Option<u64>)> Feed<R> {
    fn run(self) {
        super::yield_to_agreement();
        // The embedded store answers some kinds of damage with a panic.
        let panicked = |_| Err(IndexError::Unusable("the embedded store gave up".into()));
        while let Err(error) =
            catch_unwind(AssertUnwindSafe(|| self.open_and_follow())).unwrap_or_else(panicked)
        {
            (self.report)(None);
            *self.shared.tables.write() = None;
            if let IndexError::Unusable(cause) = error {
                tracing::warn!(
                    cause,
                    "the indexes are unusable, and are made again from the log"
                );
                // If this fails, so does the next opening, and that says why.
                fs::remove_dir_all(&self.folder).ok();
            }
            if !self.pause() {
                return;
            }
        }
    }

    /// Returns once the index is dropped.
    fn open_and_follow(&self) -> Result<(), IndexError> {
        let opened = Tables::open(&self.folder, &*self.shared.history)?;
        *self.shared.tables.write() = Some(opened);
        let tables = self.shared.tables.read();
        let Some(tables) = &*tables else {
            return Ok(());
        };
        loop {
            (self.report)(Some(tables.indexed()));
            let is_condemned = || tables.condemned.load(Ordering::Relaxed);
            let is_idle = |goal: &mut Option<u64>| {
                goal.is_some_and(|goal| goal <= tables.indexed()) && !is_condemned()
            };
            let mut goal = self.shared.goal.lock();
            self.shared.changed.wait_while(&mut goal, is_idle);
            let Some(last) = *goal else { return Ok(()) };
            drop(goal);
            if is_condemned() {
                return Err(IndexError::Unusable("a read met damage".into()));
            }
            if !self.add_table(tables, last)? && !self.pause() {
                return Ok(());
            }
        }
    }

    /// Whether the log had the next ledger. It may not while history is still being fetched or repaired.
    fn add_table(&self, tables: &Tables, goal: u64) -> Result<bool, IndexError> {
        let (mut draft, mut last) = (Draft::default(), None);
        for sequence in tables.indexed() + 1..=goal.min(tables.indexed() + FULL_TABLE_LEDGERS) {
            let Some(ledger) = self.shared.history.ledger(sequence)? else {
                break;
            };
            draft.add(&self.shared.network, &tables.salt, &ledger);
            last = Some(ledger.header);
            if draft.payments() >= FULL_TABLE_PAYMENTS {
                break;
            }
        }
        last.map_or(Ok(false), |last| tables.append(draft, &last).map(|()| true))
    }

    /// Whether to go on afterwards.
    fn pause(&self) -> bool {
        let mut goal = self.shared.goal.lock();
        self.shared
            .changed
            .wait_while_for(&mut goal, |goal| goal.is_some(), PAUSE);
        goal.is_some()
    }
}
