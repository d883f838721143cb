//! Handing writes to the [`crate::Writer`], and showing readers what they hold once the replica says so.

use trellis_ledger::Ledger;
use trellis_replica::{JournalEntry, StorageError, WriteNumber};

use super::unsynced::{InFlight, Unsynced};
use crate::Store;
use crate::log::{Piece, Place};
use crate::shared_store::SharedStore;
use crate::task_queue::Task;

impl Store {
    /// Makes all that was appended durable and visible before it returns. It is for tools that fill a store, and for repairs.
    pub fn sync_log(&mut self) -> Result<(), StorageError> {
        self.write_now(true, Vec::new())
    }

    /// The same for entries of the vote journal.
    pub fn write_journal(&mut self, entries: &[JournalEntry]) -> Result<(), StorageError> {
        self.write_now(false, entries.to_vec())
    }

    /// It has the number of the write before it, so that the replica's numbers stay its own.
    fn write_now(&mut self, log: bool, entries: Vec<JournalEntry>) -> Result<(), StorageError> {
        self.hand_over(self.last_write, log, entries);
        self.writer.finish_all_now()?;
        self.publish_up_to(self.last_write)
    }

    pub(super) fn hand_over(&mut self, number: WriteNumber, log: bool, entries: Vec<JournalEntry>) {
        self.last_write = number;
        (self.writer).add_write(number, log.then(|| self.log.cut()), entries);
        if log {
            self.in_flight.push_back(InFlight {
                number,
                content: std::mem::take(&mut self.unsynced),
                tip: self.tip.sequence,
                output_count: self.tip.output_count,
                log_end: self.log.end(),
            });
        }
    }

    /// Takes what an append to the log has returned.
    pub(super) fn pass_on(&self, (place, full): (Place, Option<Piece>)) -> Place {
        full.into_iter().for_each(|it| self.writer.add_piece(it));
        place
    }

    /// Newest first.
    pub(super) fn all_unsynced(&self) -> impl Iterator<Item = &Unsynced> {
        let in_flight = self.in_flight.iter().rev().map(|it| &it.content);
        std::iter::once(&self.unsynced).chain(in_flight)
    }

    pub(super) fn publish_up_to(&mut self, last: WriteNumber) -> Result<(), StorageError> {
        while let Some(write) = self.in_flight.pop_front_if(|it| it.number <= last) {
            self.publish_one(write)?;
        }
        Ok(())
    }

    fn publish_one(&mut self, write: InFlight) -> Result<(), StorageError> {
        let (SharedStore { index, queue, .. }, content) = (&*self.shared, write.content);
        for entry in content.ledgers {
            index.ledgers.put(entry.header.sequence, &entry)?;
        }
        for (sequence, place) in content.seals {
            index.seals.put(sequence, &place)?;
        }
        self.shared.set_output_count(write.output_count);
        if let Some(changes) = content.map_changes {
            self.shared.set_map_changes(write.tip, changes);
        }
        self.shared.set_tip(write.tip);
        queue.note_synced(write.log_end)?;
        if let Some(state) = content.snapshot {
            queue.add(Task::Snapshot(state));
        }
        if let Some(checkpoint) = content.checkpoint {
            queue.add(Task::Checkpoint {
                checkpoint,
                outputs: self.created.take_unsynced(),
            });
        }
        Ok(())
    }

    /// Waits until all that was appended is synced, and shows readers none of it.
    pub(super) fn sync_appended(&mut self) -> Result<(), StorageError> {
        (self.log.cut().into_iter()).for_each(|it| self.writer.add_piece(it));
        self.writer.sync_log_now()
    }

    /// Appends ledgers from before the tip, and waits until readers can find them. No vote depends on those.
    pub(super) fn write_earlier(&mut self, ledgers: &[Ledger]) -> Result<(), StorageError> {
        let entries = Vec::from_iter(ledgers.iter().map(|it| self.write_ledger(it, None)));
        self.sync_appended()?;
        let index = &self.shared.index.ledgers;
        (entries.iter()).try_for_each(|entry| index.put(entry.header.sequence, entry))
    }
}
