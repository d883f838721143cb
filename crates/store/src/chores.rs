//! The slow work of a store, which its owner runs wherever it will not be in the way.

use std::collections::{BTreeSet, VecDeque};
use std::mem::discriminant;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use trellis_ledger::State;
use trellis_replica::{History, StorageError};

use crate::checkpoint::Checkpoint;
use crate::disk::Handle;
use crate::library::Library;
use crate::log::{self, Position};
use crate::outputs;
use crate::scrub::{Scrub, survey};

pub(crate) enum Chore {
    Checkpoint {
        checkpoint: Box<Checkpoint>,
        outputs: Vec<Handle>,
    },
    /// Packs the outputs that are unspent in a state whose checkpoint is durable.
    Compact(Box<State>),
    /// Moves a segment below this one to the archive.
    Archive(u64),
    /// Makes lost entries of the index again from the log.
    Reindex,
    Scrub,
    /// Looks for more damage on both sides of this ledger.
    Survey(u64),
}

/// It holds at most one chore of each kind.
#[derive(Default)]
pub(crate) struct Queue {
    board: Mutex<Board>,
    changed: Condvar,
}

#[derive(Default)]
struct Board {
    waiting: VecDeque<Chore>,
    closed: bool,
    /// From when a checkpoint is added until it is durable.
    checkpointing: bool,
    failure: Option<StorageError>,
    /// Segments of outputs whose files were replaced, and that the store must open again.
    replaced: BTreeSet<u64>,
    /// How far the log is synced.
    synced: Position,
}

impl Queue {
    pub fn add(&self, chore: Chore) {
        let mut board = self.board.lock();
        board.checkpointing |= matches!(chore, Chore::Checkpoint { .. });
        match board
            .waiting
            .iter_mut()
            .find(|waiting| discriminant(*waiting) == discriminant(&chore))
        {
            Some(waiting) => *waiting = chore,
            None => board.waiting.push_back(chore),
        }
        self.changed.notify_one();
    }

    pub fn is_checkpointing(&self) -> bool {
        self.board.lock().checkpointing
    }

    /// Also returns the error of a chore that failed, which stops the node as any failed write does.
    pub fn note_synced(&self, end: Position) -> Result<(), StorageError> {
        let mut board = self.board.lock();
        board.synced = end;
        board.failure.clone().map_or(Ok(()), Err)
    }

    pub fn note_replaced(&self, segment: u64) {
        self.board.lock().replaced.insert(segment);
    }

    pub fn take_replaced(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.board.lock().replaced)
    }

    pub fn close(&self) {
        let mut board = self.board.lock();
        board.closed = true;
        board.waiting.clear();
        self.changed.notify_all();
    }

    pub fn is_closed(&self) -> bool {
        self.board.lock().closed
    }
}

/// Run them from one thread at a time, and let the last one end before the folder is opened again.
pub struct Chores {
    library: Arc<Library>,
    scrub: Mutex<Scrub>,
}

impl Chores {
    pub(crate) fn new(library: Arc<Library>) -> Chores {
        Chores {
            scrub: Mutex::new(Scrub::new(&library)),
            library,
        }
    }

    /// Runs chores as they come, until the store is dropped.
    pub fn run(&self) {
        let queue = &self.library.queue;
        while !queue.is_closed() {
            queue.changed.wait_while(&mut queue.board.lock(), |board| {
                board.waiting.is_empty() && !board.closed
            });
            self.run_one();
        }
    }

    /// Runs the next chore, and returns whether there was one. If it fails, so does the store's next sync.
    pub fn run_one(&self) -> bool {
        let queue = &self.library.queue;
        let Some(chore) = queue.board.lock().waiting.pop_front() else {
            return false;
        };
        match self.carry_out(chore) {
            Ok(()) => {}
            Err(error @ StorageError::Unreachable(_)) => tracing::warn!("{error}"),
            Err(error) => drop(queue.board.lock().failure.get_or_insert(error)),
        }
        true
    }

    fn carry_out(&self, chore: Chore) -> Result<(), StorageError> {
        let library = &*self.library;
        match chore {
            Chore::Checkpoint {
                checkpoint,
                outputs,
            } => {
                checkpoint.save(library, &outputs)?;
                library.queue.board.lock().checkpointing = false;
                if library.options.archiving.is_some() {
                    library
                        .queue
                        .add(Chore::Archive(checkpoint.tail.segment.into()));
                }
                library
                    .queue
                    .add(Chore::Compact(Box::new(checkpoint.state)));
                library.queue.add(Chore::Scrub);
            }
            Chore::Compact(state) => outputs::compact(library, &state)?,
            Chore::Archive(below) => {
                if let Some(archiving) = &library.options.archiving
                    && archiving.move_oldest(&library.files, below)?
                {
                    library.queue.add(Chore::Archive(below));
                }
            }
            Chore::Reindex => reindex(library)?,
            Chore::Scrub => self.scrub.lock().round(library)?,
            Chore::Survey(damaged) => survey(library, damaged)?,
        }
        Ok(())
    }
}

fn reindex(library: &Library) -> Result<(), StorageError> {
    let synced = library.queue.board.lock().synced;
    log::scan(
        &library.reader,
        &library.options.salt,
        Position::default(),
        |place, found| {
            if place.start < synced {
                library.index.note(place, &found)
            } else {
                Ok(())
            }
        },
    )?;
    let damaged = library.damage.lock().ledgers.clone();
    for sequence in damaged {
        if sequence <= library.tip() && library.find_ledger(sequence)?.is_some() {
            library.damage.lock().ledgers.remove(&sequence);
        }
    }
    Ok(())
}
