//! Reading outputs from other threads than the replica's, ahead of the ledger that will spend them.

use parking_lot::Mutex;
use trellis_ledger::Output;
use trellis_replica::StorageError;

use super::{Created, First};
use crate::library::Library;

/// Each thread borrows open files of its own, so that none waits behind another's read of the disk.
#[derive(Default)]
pub(crate) struct Readers(Mutex<Shelf>);

#[derive(Default)]
struct Shelf {
    idle: Vec<(First, Created)>,
    /// Rises when the files change, so that readers that were out at the time are not put back.
    edition: u64,
}

impl Readers {
    pub fn read(
        &self,
        library: &Library,
        numbers: &[u64],
    ) -> Result<Vec<Option<Output>>, StorageError> {
        let (idle, edition) = {
            let mut shelf = self.0.lock();
            (shelf.idle.pop(), shelf.edition)
        };
        let (first, mut created) = match idle {
            Some(reader) => reader,
            None => (
                First::open(&library.files, &library.genesis)?,
                Created::new(library),
            ),
        };
        let count = library.output_count();
        let read = |number: &u64| match *number {
            number if number < library.genesis.output_count => first.read(number),
            number if number < count => created.read(number),
            _ => Ok(None),
        };
        let outputs = numbers.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        let mut shelf = self.0.lock();
        if shelf.edition == edition && first.is_complete() {
            shelf.idle.push((first, created));
        }
        Ok(outputs)
    }

    /// Lets go of all files, since some were replaced, and an open one would keep its room on the disk.
    pub fn close(&self) {
        let mut shelf = self.0.lock();
        shelf.idle.clear();
        shelf.edition += 1;
    }
}
