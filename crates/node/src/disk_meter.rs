//! What the metrics, the status and the log say of the data folder and of archiving.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use trellis_client::api::DiskStatus;
use trellis_replica::History;
use trellis_store::Archiver;

use crate::NodeConfig;
use crate::metrics::Metrics;

/// It never waits for the archive.
pub(crate) struct DiskMeter {
    folder: PathBuf,
    index_folder: PathBuf,
    budget_bytes: Option<u64>,
    history: Arc<dyn History>,
    archiving: Mutex<Option<Archiving>>,
    gauges: Gauges,
    metrics: Arc<Metrics>,
}

/// What the archiver last said, and the node's tip at the time.
#[derive(Clone, Copy)]
struct Archiving {
    tip: u64,
    unarchived_ledgers: u64,
    needed_bytes: Option<u64>,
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

impl DiskMeter {
    pub fn new(
        config: &NodeConfig,
        index_folder: PathBuf,
        history: Arc<dyn History>,
        metrics: &Arc<Metrics>,
    ) -> DiskMeter {
        DiskMeter {
            folder: config.data.clone(),
            budget_bytes: config.disk.budget_bytes(),
            archiving: Mutex::default(),
            gauges: Gauges::register(metrics, config.disk.budget_bytes()),
            metrics: metrics.clone(),
            index_folder,
            history,
        }
    }

    pub fn note_progress(&self, archiver: &Archiver) {
        let archiving = Archiving {
            tip: self.history.tip(),
            unarchived_ledgers: archiver.unarchived_ledgers(),
            needed_bytes: archiver.needed_bytes().ok(),
        };
        *self.archiving.lock() = Some(archiving);
    }

    pub fn note_failure(&self, what: impl std::fmt::Display) {
        self.gauges.failures.inc();
        self.gauges.is_failing.set(1);
        tracing::warn!("{what}");
    }

    pub fn note_finished_round(&self) {
        self.gauges.is_failing.set(0);
    }

    /// Returns the folder's size.
    pub fn measure(&self) -> u64 {
        let (bytes, gauges) = (folder_bytes(&self.folder), &self.gauges);
        gauges.folder_bytes.set(bytes as i64);
        if let Ok(system) = rustix::fs::statvfs(&self.folder) {
            let free_bytes = system.f_bavail.saturating_mul(system.f_frsize);
            gauges.free_bytes.set(free_bytes as i64);
            // Some file systems report no size at all.
            let is_finite = self.budget_bytes.is_none() && system.f_blocks > 0;
            *self.metrics.unbudgeted_free_bytes.lock() = is_finite.then_some(free_bytes);
        }
        let archiving = *self.archiving.lock();
        let unarchived = archiving.map(|it| it.unarchived_ledgers + self.history.tip() - it.tip);
        gauges
            .unarchived_ledgers
            .set(unarchived.unwrap_or(0) as i64);
        let in_store = archiving.and_then(|it| it.needed_bytes);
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

    pub fn warn_of_budget(&self) {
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
