//! Whether an archive's node has found a fork, and no node has gone on from the archive since.
//!
//! Until one has, nothing shows whether the firms keep the archive's chain. Nothing leaves an archive, so a second note
//! takes the first back.

use trellis_replica::StorageError;

use super::{Archive, list, put_and_verify};

const FORKS: &str = "forks";

/// The last note.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ForkNotes {
    /// An odd one says that the fork is open.
    number: u32,
    /// The ledger at which the node saw the fork. The chains may part earlier.
    sequence: u64,
}

impl ForkNotes {
    pub fn list(archive: &dyn Archive) -> Result<ForkNotes, StorageError> {
        let parse = |name: &String| {
            let (number, sequence) = name.rsplit('/').next()?.split_once('-')?;
            let (number, sequence) = (number.parse().ok()?, sequence.parse().ok()?);
            Some(ForkNotes { number, sequence })
        };
        let last = list(archive, FORKS)?.iter().filter_map(parse).max();
        Ok(last.unwrap_or_default())
    }

    pub fn open_at(&self) -> Option<u64> {
        (self.number % 2 == 1).then_some(self.sequence)
    }

    pub fn open(self, archive: &dyn Archive, sequence: u64) -> Result<(), StorageError> {
        match self.open_at() {
            Some(_) => Ok(()),
            None => self.add(archive, sequence, "A node has found a fork.\n"),
        }
    }

    pub fn close(self, archive: &dyn Archive) -> Result<(), StorageError> {
        match self.open_at() {
            Some(sequence) => self.add(archive, sequence, "A node has gone on since.\n"),
            None => Ok(()),
        }
    }

    fn add(self, archive: &dyn Archive, sequence: u64, text: &str) -> Result<(), StorageError> {
        let name = format!("{FORKS}/{}-{sequence}", self.number.saturating_add(1));
        put_and_verify(archive, &name, text.as_bytes())
    }
}
