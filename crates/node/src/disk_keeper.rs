//! The thread that measures the data folder, copies history to the archive, and keeps the folder within its budget.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use trellis_client::api::DiskStatus;
use trellis_replica::{History, StorageError};
use trellis_store::Archiver;

use crate::NodeConfig;
use crate::metrics::Metrics;
use crate::threads::{Priority, Thread};

/// Seals reach the log after their ledger. A ledger is archived only after this long, so that they go with it.
const SEALS_SETTLE: Duration = Duration::from_secs(10);
/// Pruning aims this part below the budget, which leaves room to grow until the next tick.
const HEADROOM_DIVISOR: u64 = 10;
/// Between two rounds of archiving, the node looks this often for something to prune.
const TICK: Duration = Duration::from_secs(1);

/// Dropping it waits for the request in progress, so interrupt the archive first.
pub(crate) struct DiskKeeper {
    _stop: mpsc::Sender<()>,
    _thread: Thread,
}

#[derive(Default)]
struct Gauges {
    folder_bytes: Gauge,
    needed_bytes: Gauge,
    free_bytes: Gauge,
    unarchived_ledgers: Gauge,
    is_failing: Gauge,
    failures: Counter,
}

struct Rounds {
    folder: PathBuf,
    index_folder: PathBuf,
    budget_bytes: Option<u64>,
    every: Duration,
    history: Arc<dyn History>,
    archiver: Option<Archiver>,
    /// The last ledger whose seals have had time to arrive.
    settled: u64,
    /// The archive may lack some of those ledgers, or a snapshot.
    is_archiving: bool,
    gauges: Gauges,
    metrics: Arc<Metrics>,
    stop: mpsc::Receiver<()>,
}

impl DiskKeeper {
    pub fn start(
        config: &NodeConfig,
        index_folder: PathBuf,
        history: Arc<dyn History>,
        archiver: Option<Archiver>,
        metrics: &Arc<Metrics>,
    ) -> io::Result<DiskKeeper> {
        let (stop, stopped) = mpsc::channel();
        let rounds = Rounds {
            folder: config.data.clone(),
            budget_bytes: config.disk.budget_bytes(),
            every: Duration::from_secs(config.archive.every_s.get()),
            gauges: Gauges::register(metrics, config.disk.budget_bytes()),
            metrics: metrics.clone(),
            stop: stopped,
            settled: 0,
            is_archiving: false,
            index_folder,
            history,
            archiver,
        };
        Ok(DiskKeeper {
            _stop: stop,
            _thread: Thread::spawn("disk-keeper", Priority::Background, || rounds.run())?,
        })
    }
}

impl Gauges {
    fn register(metrics: &Metrics, budget_bytes: Option<u64>) -> Gauges {
        let (gauges, budget) = (Gauges::default(), Gauge::default());
        budget.set(budget_bytes.unwrap_or(0) as i64);
        for (name, help, gauge) in [
            (
                "folder_bytes",
                "The size of the data folder, indexes included",
                &gauges.folder_bytes,
            ),
            (
                "folder_budget_bytes",
                "What the data folder may take; 0 without a budget",
                &budget,
            ),
            (
                "folder_needed_bytes",
                "What the data folder needs however much is pruned: the unspent outputs, the state and the indexes",
                &gauges.needed_bytes,
            ),
            (
                "disk_free_bytes",
                "Free space on the data folder's file system",
                &gauges.free_bytes,
            ),
            (
                "unarchived_ledgers",
                "Ledgers that it holds and its archive lacks; 0 without an archive",
                &gauges.unarchived_ledgers,
            ),
            (
                "archive_failing",
                "1 from a failure of archiving until a round has succeeded",
                &gauges.is_failing,
            ),
        ] {
            metrics.register(name, help, gauge.clone());
        }
        metrics.register(
            "archive_failures",
            "Rounds of archiving that failed",
            gauges.failures.clone(),
        );
        gauges
    }
}

impl Rounds {
    fn run(mut self) {
        let settle = SEALS_SETTLE.min(self.every);
        loop {
            self.measure();
            let settling = self.history.tip();
            if !self.work_for(settle) {
                return;
            }
            // A round begins on time also if the last is still copying a snapshot, since ledgers go first.
            (self.settled, self.is_archiving) = (settling, true);
            if !self.work_for(self.every - settle) {
                return;
            }
            self.warn_of_budget();
        }
    }

    /// Returns whether it went well.
    fn report(&self, outcome: Result<(), StorageError>) -> bool {
        if let Err(error) = &outcome {
            self.gauges.failures.inc();
            self.gauges.is_failing.set(1);
            tracing::warn!("{error}");
        }
        outcome.is_ok()
    }

    fn warn_of_budget(&self) {
        let Some(disk) = *self.metrics.disk.lock() else {
            return;
        };
        let (bytes, budget, needed) = (disk.folder_bytes, disk.budget_bytes, disk.needed_bytes);
        if bytes > budget {
            tracing::warn!(
                bytes,
                budget,
                "the data folder is over its budget, and nothing in it can go yet"
            );
        }
        if disk.is_tight {
            tracing::warn!(
                needed,
                budget,
                "what cannot be pruned takes over three quarters of the disk budget; raise budget_mb"
            );
        }
    }

    /// Passes this much time, and takes at least one step of a round that has begun. After a failure it leaves the archive
    /// alone for the rest of the time. Returns whether to go on.
    fn work_for(&mut self, time: Duration) -> bool {
        let began = Instant::now();
        let left = || time.saturating_sub(began.elapsed());
        while self.is_archiving || left() > TICK && self.archiver.is_some() {
            let outcome = self.tend().and_then(|()| self.archive_next());
            self.is_archiving &= outcome.is_ok();
            let pause = match self.is_archiving {
                true => Duration::ZERO,
                false => TICK.min(left()),
            };
            if !self.report(outcome) || !self.wait(pause) || left().is_zero() {
                break;
            }
        }
        self.wait(left())
    }

    fn tend(&mut self) -> Result<(), StorageError> {
        let bytes = self.budget_bytes.map_or(0, |_| self.measure());
        if let Some(archiver) = &mut self.archiver {
            archiver.take_stock()?;
            archiver.prune(excess(bytes, self.budget_bytes))?;
            archiver.tend_headers()?;
            self.is_archiving |= archiver.holds_up_fetching();
            archiver.compare_chains()?;
        }
        Ok(())
    }

    /// Returns whether to go on.
    fn wait(&self, time: Duration) -> bool {
        self.stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout)
    }

    fn archive_next(&mut self) -> Result<(), StorageError> {
        if self.is_archiving {
            let step = self
                .archiver
                .as_mut()
                .map(|it| it.archive_next(self.settled));
            self.is_archiving = step.transpose()?.unwrap_or(false);
            if !self.is_archiving {
                self.gauges.is_failing.set(0);
                self.measure();
            }
        }
        Ok(())
    }

    /// Returns the folder's size.
    fn measure(&self) -> u64 {
        let (bytes, gauges) = (folder_bytes(&self.folder), &self.gauges);
        gauges.folder_bytes.set(bytes as i64);
        if let Ok(system) = rustix::fs::statvfs(&self.folder) {
            gauges
                .free_bytes
                .set(system.f_bavail.saturating_mul(system.f_frsize) as i64);
        }
        let unarchived = self
            .archiver
            .as_ref()
            .map_or(0, Archiver::unarchived_ledgers);
        gauges.unarchived_ledgers.set(unarchived as i64);
        let in_store = self.archiver.as_ref().and_then(|it| it.needed_bytes().ok());
        let needed_bytes = in_store.map_or(bytes, |it| it + folder_bytes(&self.index_folder));
        gauges.needed_bytes.set(needed_bytes as i64);
        *self.metrics.disk.lock() = self.budget_bytes.map(|budget_bytes| DiskStatus {
            folder_bytes: bytes,
            budget_bytes,
            needed_bytes,
            is_tight: needed_bytes > budget_bytes / 4 * 3,
        });
        bytes
    }
}

/// How much a folder of this size should give up.
pub(crate) fn excess(bytes: u64, budget_bytes: Option<u64>) -> u64 {
    budget_bytes.map_or(0, |budget| {
        bytes.saturating_sub(budget - budget / HEADROOM_DIVISOR)
    })
}

/// Files come and go while it looks, so those that it cannot see count for nothing.
pub(crate) fn folder_bytes(path: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => folder_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(path)
        .into_iter()
        .flatten()
        .flatten()
        .map(size)
        .sum()
}
