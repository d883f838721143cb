//! The queue between a store and its maintenance: tasks go one way, and their outcomes the other.

use std::collections::{BTreeSet, VecDeque};
use std::mem::discriminant;

use parking_lot::{Condvar, Mutex};
use trellis_ledger::State;
use trellis_replica::StorageError;

use crate::checkpoint::Checkpoint;
use crate::disk::Handle;
use crate::log::Position;
use crate::span::Span;

pub(crate) enum Task {
    Checkpoint {
        checkpoint: Box<Checkpoint>,
        outputs: Vec<Handle>,
    },
    /// Packs the outputs that are unspent in a state whose checkpoint is durable.
    Compact(Box<State>),
    /// Makes the snapshot of a state that is durable.
    Snapshot(Box<State>),
    /// Makes lost entries of the index again from the log.
    Reindex,
    /// Reads a little of the history, to find damage early.
    Scrub,
    /// Looks for more damage on both sides of this ledger.
    Survey(u64),
}

/// Files of outputs that were replaced, and that the store must open again.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Replaced {
    First { file: u64 },
    Created(Span),
}

/// It holds at most one task of each kind.
#[derive(Default)]
pub(crate) struct TaskQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    waiting: VecDeque<Task>,
    closed: bool,
    /// From when a checkpoint is added until it is durable.
    checkpointing: bool,
    failure: Option<StorageError>,
    replaced: BTreeSet<Replaced>,
    /// How far the log is synced.
    synced: Position,
}

impl TaskQueue {
    pub fn add(&self, task: Task) {
        let mut state = self.state.lock();
        state.checkpointing |= matches!(task, Task::Checkpoint { .. });
        match state
            .waiting
            .iter_mut()
            .find(|waiting| discriminant(*waiting) == discriminant(&task))
        {
            Some(waiting) => *waiting = task,
            None => state.waiting.push_back(task),
        }
        self.changed.notify_one();
    }

    pub fn has_snapshot_waiting(&self) -> bool {
        let state = self.state.lock();
        state
            .waiting
            .iter()
            .any(|task| matches!(task, Task::Snapshot(_)))
    }

    pub fn pop(&self) -> Option<Task> {
        self.state.lock().waiting.pop_front()
    }

    /// Returns once there is a task, or the queue is closed.
    pub fn wait(&self) {
        let is_idle = |state: &mut QueueState| state.waiting.is_empty() && !state.closed;
        self.changed.wait_while(&mut self.state.lock(), is_idle);
    }

    pub fn note_failure(&self, error: StorageError) {
        self.state.lock().failure.get_or_insert(error);
    }

    pub fn note_checkpoint_saved(&self) {
        self.state.lock().checkpointing = false;
    }

    pub fn is_checkpointing(&self) -> bool {
        self.state.lock().checkpointing
    }

    /// Also returns the error of a task that failed, which stops the node as any failed write does.
    pub fn note_synced(&self, end: Position) -> Result<(), StorageError> {
        let mut state = self.state.lock();
        state.synced = end;
        state.failure.clone().map_or(Ok(()), Err)
    }

    pub fn synced(&self) -> Position {
        self.state.lock().synced
    }

    pub fn note_replaced(&self, replaced: Replaced) {
        self.state.lock().replaced.insert(replaced);
    }

    pub fn take_replaced(&self) -> BTreeSet<Replaced> {
        std::mem::take(&mut self.state.lock().replaced)
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.waiting.clear();
        self.changed.notify_all();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }
}
