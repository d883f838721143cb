//! Reading outputs from other threads than the replica's, ahead of the ledger that will spend them.

use std::sync::Arc;

use parking_lot::Mutex;
use trellis_ledger::{Genesis, Output};
use trellis_replica::StorageError;

use super::{Created, First, Layout};
use crate::disk::Files;

/// Each thread borrows open files of its own, so that none waits behind another's read of the disk.
pub(crate) struct Readers {
    files: Files,
    genesis: Arc<Genesis>,
    layout: Layout,
    pool: Mutex<Pool>,
}

#[derive(Default)]
struct Pool {
    idle: Vec<OpenFiles>,
    /// Rises when the files change, so that those which were borrowed at the time are not put back.
    generation: u64,
}

struct OpenFiles {
    first: First,
    created: Created,
}

impl Readers {
    pub fn new(files: Files, genesis: Arc<Genesis>, layout: Layout) -> Readers {
        Readers {
            files,
            genesis,
            layout,
            pool: Mutex::default(),
        }
    }

    /// Gives `None` for numbers from `output_count` on, and for outputs that cannot be read.
    pub fn read(
        &self,
        output_count: u64,
        numbers: &[u64],
    ) -> Result<Vec<Option<Output>>, StorageError> {
        let (idle, generation) = {
            let mut pool = self.pool.lock();
            (pool.idle.pop(), pool.generation)
        };
        let mut open = match idle {
            Some(open) => open,
            None => OpenFiles {
                first: First::open(&self.files, &self.genesis)?,
                created: Created::new(&self.files, self.layout),
            },
        };
        let read = |number: &u64| match *number {
            number if number < self.genesis.output_count => open.first.read(number),
            number if number < output_count => open.created.read(number),
            _ => Ok(None),
        };
        let outputs = numbers.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let mut pool = self.pool.lock();
        if pool.generation == generation && open.first.is_complete() {
            pool.idle.push(open);
        }
        Ok(outputs)
    }

    /// Closes all files, since some were replaced, and an open one would keep its room on the disk.
    pub fn close(&self) {
        let mut pool = self.pool.lock();
        pool.idle.clear();
        pool.generation += 1;
    }
}
