//! The thread that measures the data folder, copies history to the archive, and keeps the folder within its budget.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, io};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use trellis_replica::{History, StorageError};
use trellis_store::Archiver;

use crate::NodeConfig;
use crate::metrics::Metrics;
use crate::threads::{Priority, Thread};

/// Seals reach the log after their ledger. A ledger is archived only after this long, so that they go with it.
const SEALS_SETTLE: Duration = Duration::from_secs(10);
/// Pruning aims this part below the budget, which leaves room to grow until the next round.
const HEADROOM_DIVISOR: u64 = 10;

/// Dropping it waits for the request in progress, so interrupt the archive first.
pub(crate) struct DiskKeeper {
    _stop: mpsc::Sender<()>,
    _thread: Thread,
}

#[derive(Default)]
struct Gauges {
    folder_bytes: Gauge,
    free_bytes: Gauge,
    unarchived_ledgers: Gauge,
    failures: Counter,
}

struct Rounds {
    folder: PathBuf,
    budget_bytes: Option<u64>,
    every: Duration,
    history: Arc<dyn History>,
    archiver: Option<Archiver>,
    gauges: Gauges,
    stop: mpsc::Receiver<()>,
}

impl DiskKeeper {
    pub fn start(
        config: &NodeConfig,
        history: Arc<dyn History>,
        archiver: Option<Archiver>,
        metrics: &Metrics,
    ) -> io::Result<DiskKeeper> {
        let (stop, stopped) = mpsc::channel();
        let rounds = Rounds {
            folder: config.data.clone(),
            budget_bytes: config.disk.budget_bytes(),
            every: Duration::from_secs(config.archive.every_s.get()),
            gauges: Gauges::register(metrics, config.disk.budget_bytes()),
            stop: stopped,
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
                "disk_free_bytes",
                "Free space on the data folder's file system",
                &gauges.free_bytes,
            ),
            (
                "unarchived_ledgers",
                "Ledgers that it holds and its archive lacks; 0 without an archive",
                &gauges.unarchived_ledgers,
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
            let settled = self.history.tip();
            if !self.wait(settle) {
                return;
            }
            if let Err(error) = self.archive_up_to(settled) {
                self.gauges.failures.inc();
                tracing::warn!("{error}");
            }
            if let Some((bytes, budget)) = self.budget_bytes.map(|budget| (self.measure(), budget))
                && bytes > budget
            {
                tracing::warn!(
                    bytes,
                    budget,
                    "the data folder is over its budget, and nothing in it can go yet"
                );
            }
            if !self.wait(self.every - settle) {
                return;
            }
        }
    }

    /// Returns whether to go on.
    fn wait(&self, time: Duration) -> bool {
        self.stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout)
    }

    fn archive_up_to(&mut self, last: u64) -> Result<(), StorageError> {
        while self.wait(Duration::ZERO) {
            let bytes = self.measure();
            let Some(archiver) = &mut self.archiver else {
                break;
            };
            archiver.prune(excess(bytes, self.budget_bytes))?;
            if !archiver.archive_next(last)? {
                break;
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
