//! The thread that measures the data folder, copies history to the archive, and keeps the folder within its budget.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use trellis_replica::{History, StorageError};
use trellis_store::Archiver;

use crate::NodeConfig;
use crate::disk_meter::DiskMeter;
use crate::metrics::Metrics;
use crate::threads::{Priority, Thread};

/// Seals reach the log after their ledger. A ledger is archived only after this long, so that they go with it.
const SEALS_SETTLE: Duration = Duration::from_secs(10);
/// Pruning aims this part below the budget, which leaves room to grow until the next tick.
const HEADROOM_DIVISOR: u64 = 10;
/// Between two rounds of archiving, the node looks this often for something to prune.
const TICK: Duration = Duration::from_secs(1);
/// A step that takes this long is reported as a failure, though it goes on. A mount that hangs never fails by itself.
const HANG: Duration = Duration::from_secs(20);

/// Dropping it waits for the request in progress, so interrupt the archive first.
pub(crate) struct DiskKeeper {
    _stop: mpsc::Sender<()>,
    _thread: Thread,
    _watcher: Thread,
}

struct Rounds {
    budget_bytes: Option<u64>,
    every: Duration,
    history: Arc<dyn History>,
    archiver: Option<Archiver>,
    /// The last ledger whose seals have had time to arrive.
    settled: u64,
    /// The archive may lack some of those ledgers, or a snapshot.
    is_archiving: bool,
    meter: Arc<DiskMeter>,
    /// Is told when each step begins, and when it ends.
    steps: mpsc::Sender<()>,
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
        let (steps, watched) = mpsc::channel();
        let meter = Arc::new(DiskMeter::new(
            config,
            index_folder,
            history.clone(),
            metrics,
        ));
        let rounds = Rounds {
            budget_bytes: config.disk.budget_bytes(),
            every: Duration::from_secs(config.archive.every_s.get()),
            meter: meter.clone(),
            steps,
            stop: stopped,
            settled: 0,
            is_archiving: false,
            history,
            archiver,
        };
        Ok(DiskKeeper {
            _stop: stop,
            _thread: Thread::spawn("disk-keeper", Priority::Background, || rounds.run())?,
            _watcher: Thread::spawn("archive-watch", Priority::Background, move || {
                report_hangs(&watched, &meter)
            })?,
        })
    }
}

fn report_hangs(steps: &mpsc::Receiver<()>, meter: &DiskMeter) {
    while steps.recv().is_ok() {
        while steps.recv_timeout(HANG) == Err(RecvTimeoutError::Timeout) {
            meter.measure();
            meter.note_failure(
                "the archive hangs or is very slow, so nothing is archived or pruned",
            );
            meter.warn_of_budget();
        }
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
            self.meter.warn_of_budget();
        }
    }

    /// Returns whether it went well.
    fn report(&self, outcome: Result<(), StorageError>) -> bool {
        outcome.map_err(|it| self.meter.note_failure(it)).is_ok()
    }

    /// Passes this much time, and takes at least one step of a round that has begun. After a failure it leaves the archive
    /// alone for the rest of the time. Returns whether to go on.
    fn work_for(&mut self, time: Duration) -> bool {
        let began = Instant::now();
        let left = || time.saturating_sub(began.elapsed());
        while self.is_archiving || left() > TICK && self.archiver.is_some() {
            _ = self.steps.send(());
            let outcome = self.tend().and_then(|()| self.archive_next());
            _ = self.steps.send(());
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
                self.meter.note_finished_round();
                self.measure();
            }
        }
        Ok(())
    }

    /// Returns the folder's size.
    fn measure(&self) -> u64 {
        (self.archiver.iter()).for_each(|it| self.meter.note_progress(it));
        self.meter.measure()
    }
}

/// How much a folder of this size should give up.
pub(crate) fn excess(bytes: u64, budget_bytes: Option<u64>) -> u64 {
    budget_bytes.map_or(0, |budget| {
        bytes.saturating_sub(budget - budget / HEADROOM_DIVISOR)
    })
}
