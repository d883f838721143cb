//! The slow work of a store, which its owner runs wherever it will not be in the way.

use std::sync::Arc;

use parking_lot::Mutex;
use trellis_replica::{History, StorageError};

use crate::compaction::compact;
use crate::log::{self, Position};
use crate::pruning::Horizon;
use crate::scrub::{Scrub, survey};
use crate::shared_store::SharedStore;
use crate::snapshotting::make_snapshot;
use crate::task_queue::Task;

/// Run it from one thread at a time, and let its last task end before the folder is opened again.
pub struct Maintenance {
    shared: Arc<SharedStore>,
    scrub: Mutex<Scrub>,
}

impl Maintenance {
    pub(crate) fn new(shared: Arc<SharedStore>) -> Maintenance {
        Maintenance {
            scrub: Mutex::new(Scrub::new(&shared)),
            shared,
        }
    }

    /// Runs tasks as they come, until the store is dropped.
    pub fn run(&self) {
        let queue = &self.shared.queue;
        while !queue.is_closed() {
            queue.wait();
            self.run_one();
        }
    }

    /// Runs the next task, and returns whether there was one. If it fails, so does the store's next sync.
    pub fn run_one(&self) -> bool {
        let queue = &self.shared.queue;
        let Some(task) = queue.pop() else {
            return false;
        };
        match self.carry_out(task) {
            Ok(()) => {}
            Err(error @ StorageError::Unreachable(_)) => tracing::warn!("{error}"),
            Err(error) => queue.note_failure(error),
        }
        true
    }

    fn carry_out(&self, task: Task) -> Result<(), StorageError> {
        let shared = &*self.shared;
        match task {
            Task::Checkpoint {
                checkpoint,
                outputs,
            } => {
                checkpoint.save(&shared.files, &shared.index, &outputs)?;
                shared.queue.note_checkpoint_saved();
                shared.count_unspent(&checkpoint.state);
                shared.bundles.on_checkpoint();
                shared.volumes.on_checkpoint();
                if shared.options.archive.is_some() {
                    shared.horizons.add(Horizon {
                        segment: checkpoint.tail.segment,
                        // Ledgers beyond a damaged one stay where they were, which may be before the tail.
                        last: checkpoint.state.tip().sequence.max(shared.last_found()),
                        gaps: checkpoint.gaps,
                    });
                }
                shared.queue.add(Task::Compact(Box::new(checkpoint.state)));
                shared.queue.add(Task::Scrub);
            }
            // A snapshot needs the outputs that were unspent at its own ledger. The next checkpoint compacts again.
            Task::Compact(_) if shared.queue.has_snapshot_waiting() => {}
            Task::Compact(state) => {
                let oldest = shared.snapshots.up_to(state.tip().sequence).pop();
                compact(shared, oldest.as_ref().map_or(&state, |held| &held.state))?
            }
            Task::Snapshot(state) => {
                if let Some(schedule) = shared.options.snapshots {
                    make_snapshot(shared, *state, schedule.chunk_outputs)?
                }
            }
            Task::Reindex => reindex(shared)?,
            Task::Scrub => self.scrub.lock().round(shared)?,
            Task::Survey(damaged) => survey(shared, damaged)?,
        }
        Ok(())
    }
}

fn reindex(shared: &SharedStore) -> Result<(), StorageError> {
    let synced = shared.queue.synced();
    log::scan(
        &shared.reader,
        &shared.options.salt,
        Position::default(),
        |place, found| {
            if place.start < synced {
                shared.index.note(place, &found)
            } else {
                Ok(())
            }
        },
    )?;
    let damaged = shared.damage.lock().ledgers.clone();
    for sequence in damaged {
        if sequence <= shared.tip() && shared.find_ledger(sequence)?.is_some() {
            shared.damage.lock().ledgers.remove(&sequence);
        }
    }
    Ok(())
}
