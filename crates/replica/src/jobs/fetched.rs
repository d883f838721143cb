//! A fetched ledger that waits for its turn, so that another core can do part of its replay meanwhile.

use std::sync::{Mutex, MutexGuard, PoisonError};

use trellis_ledger::{Hash, Ledger, Summary};

/// The summary is made once, by whoever gets to it first. So the replica's course never depends on who that is.
#[derive(Debug)]
pub struct Fetched {
    pub(crate) ledger: Ledger,
    /// That of the ledger, which every turn asks for.
    pub(crate) size: usize,
    progress: Mutex<Progress>,
}

#[derive(Debug)]
enum Progress {
    Waiting,
    Prepared(Summary),
    Taken,
}

impl Fetched {
    pub(crate) fn new(ledger: Ledger) -> Fetched {
        Fetched {
            size: ledger.size(),
            ledger,
            progress: Mutex::new(Progress::Waiting),
        }
    }

    pub fn prepare(&self, network: &Hash) {
        let mut progress = self.progress();
        if matches!(*progress, Progress::Waiting) {
            *progress = Progress::Prepared(self.ledger.summary(network));
        }
    }

    /// If it is being prepared just now, waiting for that is quicker than beginning again.
    pub(crate) fn take_summary(&self, network: &Hash) -> Summary {
        let before = std::mem::replace(&mut *self.progress(), Progress::Taken);
        match before {
            Progress::Prepared(summary) => summary,
            Progress::Waiting | Progress::Taken => self.ledger.summary(network),
        }
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
