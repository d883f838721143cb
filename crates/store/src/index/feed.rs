//! The thread that keeps the indexes up with the log, and makes them again when they are lost.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::{Condvar, Mutex, RwLock};
use trellis_ledger::{Hash, Header};
use trellis_replica::History;

use super::entries::Draft;
use super::founders::Founders;
use super::holdings::HoldingsCache;
use super::seed::seed;
use super::tables::Tables;
use super::{IndexError, Reader};

/// When the feed is behind, one table takes no further ledger once it has this many payments, ledgers or bytes for owners.
const FULL_TABLE_PAYMENTS: usize = 100_000;
const FULL_TABLE_OWNERS_BYTES: usize = 16 << 20;
const FULL_TABLE_LEDGERS: u64 = 4_096;
/// How long the feed waits for a ledger that the log lacks, or after a failure.
const PAUSE: Duration = Duration::from_secs(1);

/// The size to which tables may grow from this one, both before they must be folded again and while they are.
fn with_slack(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 8)
}

/// Dropping it stops the feed.
pub struct Index {
    shared: Arc<Shared>,
    feed: Option<JoinHandle<()>>,
    has_budget: bool,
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
    /// Tables that pass `budget_bytes` forget the older half of their ledgers.
    ///
    /// `report` is told the last ledger indexed whenever that changes, and `None` when the indexes are thrown away.
    pub fn start(
        folder: &Path,
        history: Arc<dyn History>,
        budget_bytes: Option<u64>,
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
            folded: folder.join("folded-tables"),
            budget_bytes,
            report,
        };
        let feed = thread::Builder::new()
            .name("index".into())
            .spawn(move || feed.run())?;
        Ok(Index {
            shared,
            feed: Some(feed),
            has_budget: budget_bytes.is_some(),
        })
    }

    pub fn has_budget(&self) -> bool {
        self.has_budget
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
            .filter(|tables| (tables.forgotten..=tables.indexed()).contains(&as_of.sequence))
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
    /// Where the tables are copied to while they are folded.
    folded: PathBuf,
    budget_bytes: Option<u64>,
    report: R,
}

enum Ending {
    /// The index was dropped.
    Stopped,
    /// A folded copy of the tables is ready to take their place.
    Folded,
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
        loop {
            // The last run may have ended while it was folding.
            fs::remove_dir_all(&self.folded).ok();
            let opened = self.open(&self.folder)?;
            *self.shared.tables.write() = Some(opened);
            let ending =
                (self.shared.tables.read().as_ref()).map(|tables| self.follow_and_fold(tables));
            let Some(Ending::Folded) = ending.transpose()? else {
                return Ok(());
            };
            *self.shared.tables.write() = None;
            // Were the old tables removed where they are, a crash could leave some of their files to be opened.
            let old = self.folder.with_extension("old");
            fs::remove_dir_all(&old).ok();
            fs::rename(&self.folder, &old)?;
            fs::rename(&self.folded, &self.folder)?;
            fs::remove_dir_all(&old)?;
        }
    }

    fn open(&self, folder: &Path) -> Result<Tables, IndexError> {
        Tables::open(folder, &*self.shared.history, self.budget_bytes)
    }

    fn follow_and_fold(&self, tables: &Tables) -> Result<Ending, IndexError> {
        if let Some(sequence) = self.snapshot_to_start_from(tables)? {
            tracing::info!(sequence, "starting the indexes from a snapshot");
            let (history, is_wanted) =
                (&*self.shared.history, || self.shared.goal.lock().is_some());
            seed(&self.open(&self.folded)?, history, sequence, is_wanted)?;
            return Ok(Ending::Folded);
        }
        // What owners hold is never forgotten. If that alone fills the budget, folding must not go on without a break.
        let least = if tables.forgotten > 0 {
            with_slack(tables.bytes())
        } else {
            0
        };
        let limit = self
            .budget_bytes
            .map_or(u64::MAX, |budget| budget.max(least));
        let is_stranded = || self.budget_bytes.is_some() && self.snapshot_past(tables).is_some();
        if !self.follow(tables, || tables.bytes() > limit || is_stranded())? {
            return Ok(Ending::Stopped);
        }
        if is_stranded() {
            return self.follow_and_fold(tables);
        }
        let (folded, history, is_wanted) = (
            self.open(&self.folded)?,
            &*self.shared.history,
            AtomicBool::new(true),
        );
        let goal = &self.shared.goal;
        let keep_going = || is_wanted.load(Ordering::Relaxed) && goal.lock().is_some();
        thread::scope(|scope| {
            let folding = scope.spawn(|| tables.fold_into(folded, history, keep_going));
            // What is added meanwhile serves only until the copy takes over. A feed that is far behind would add gigabytes.
            let is_done = || folding.is_finished() || tables.bytes() > with_slack(limit);
            let followed = self.follow(tables, is_done);
            is_wanted.store(matches!(followed, Ok(true)), Ordering::Relaxed);
            let outcome = folding.join().unwrap_or_else(|panic| resume_unwind(panic));
            if !followed? {
                return Ok(Ending::Stopped);
            }
            tracing::info!("the indexes were over their budget, and forgot their older half");
            outcome.map(|()| Ending::Folded)
        })
    }

    /// New indexes that may forget do not wait for ledgers that the node has skipped, or read them all from the archive.
    fn snapshot_to_start_from(&self, tables: &Tables) -> Result<Option<u64>, IndexError> {
        let history = &self.shared.history;
        if self.budget_bytes.is_none() {
            return Ok(None);
        }
        if tables.indexed() > 0 || history.header_at_hand(1)?.is_some() {
            return Ok(self.snapshot_past(tables));
        }
        Ok(history.snapshots().first().map(|it| it.header.sequence))
    }

    /// The newest, if the next ledger to index is one that the node will never fetch.
    fn snapshot_past(&self, tables: &Tables) -> Option<u64> {
        let history = &self.shared.history;
        let snapshots = (history.is_left_out(tables.indexed() + 1)).then(|| history.snapshots());
        let newest = snapshots?.first()?.header.sequence;
        (newest > tables.indexed()).then_some(newest)
    }

    /// Until `is_done`, which it asks after each ledger. Returns false if the index is dropped first.
    fn follow(&self, tables: &Tables, is_done: impl Fn() -> bool) -> Result<bool, IndexError> {
        loop {
            (self.report)(Some(tables.indexed()));
            if is_done() {
                return Ok(true);
            }
            let is_condemned = || tables.condemned.load(Ordering::Relaxed);
            let is_idle = |goal: &mut Option<u64>| {
                goal.is_some_and(|goal| goal <= tables.indexed()) && !is_condemned()
            };
            let mut goal = self.shared.goal.lock();
            self.shared.changed.wait_while(&mut goal, is_idle);
            drop(goal);
            let has_room = tables.wait_for_merges()?;
            let Some(last) = *self.shared.goal.lock() else {
                return Ok(false);
            };
            if is_condemned() {
                return Err(IndexError::Unusable("a read met damage".into()));
            }
            if has_room && !self.add_table(tables, last)? && !self.pause() {
                return Ok(false);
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
            if draft.payments() >= FULL_TABLE_PAYMENTS
                || draft.owners_bytes() >= FULL_TABLE_OWNERS_BYTES
            {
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
