//! The end of a turn: its write is handed over, and effects leave as their writes become durable. So does a halt.

use std::time::Duration;

use super::Replica;
use crate::{Effect, Halt, Now, WriteNumber};

impl Replica {
    /// The effects that have been waiting for writes that are durable by now. Call it whenever the store's writer has
    /// news. It costs far less than a turn, and may bring [`Replica::deadline`] forward.
    pub fn release(&mut self, now: Now) -> Result<Vec<Effect>, Halt> {
        let effects = self.shared.release(now)?;
        match &self.halt {
            Some(halt) if self.durable_write() == self.last_write() => {
                if effects.is_empty() {
                    return Err(halt.clone());
                }
                self.shared.context().wake_at(now.steady_ms);
            }
            _ => {}
        }
        Ok(effects)
    }

    /// The replica's state is ahead of its disk. Whatever is read from it now may be shown only once this write is published.
    pub fn last_write(&self) -> WriteNumber {
        self.shared.writes().last()
    }

    /// The ledgers up to this write are synced, and so are our own votes in their slots.
    pub fn published_write(&self) -> WriteNumber {
        self.shared.writes().published()
    }

    /// As of the last turn or [`Replica::release`].
    pub fn durable_write(&self) -> WriteNumber {
        self.shared.writes().durable()
    }

    /// Whether clients that wait for a write should give up, and go to another node.
    pub fn is_disk_hung(&self, now: Now) -> bool {
        (self.shared.writes().hung_from_ms()).is_some_and(|it| it <= now.steady_ms)
    }

    /// Whether it only waits for its last write in order to halt. What its last turn did never leaves.
    pub fn is_halting(&self) -> bool {
        self.halt.is_some()
    }

    /// Tells how long the longest sync has taken since the writer last had news.
    pub fn note_sync(&mut self, took: Duration) {
        self.shared.note_sync(took.as_millis() as u64);
    }

    /// Tells how much room is left on a disk from which nothing is pruned, so that no one firm takes all of it.
    pub fn note_free_bytes(&mut self, bytes: Option<u64>) {
        self.shared.context().note_free_bytes(bytes);
    }

    /// Seals become durable with the ledger after theirs. Call this between turns if none may follow for a while.
    pub fn sync_seals(&mut self, now: Now) -> Result<(), Halt> {
        if self.halt.is_none() {
            self.shared.set_time(now);
            self.seals.save_now(&mut self.shared.context())?;
            self.shared.context().disk.require_sync();
            self.end_turn();
        }
        Ok(())
    }

    pub(super) fn end_turn(&mut self) {
        let entries = self.consensus.take_unwritten();
        let holds_from = self.consensus.journal().first_ledger_held_by(&entries);
        self.shared.end_turn(entries, holds_from);
    }

    /// A failed disk stops us at once. For any other reason we first finish our writes, and let out what earlier turns said.
    pub(super) fn halt_when_durable(&mut self, outcome: Result<(), Halt>) -> Result<(), Halt> {
        if let Ok(()) | Err(Halt::Storage(_)) = outcome {
            return outcome;
        }
        self.halt = outcome.err();
        self.shared.take_effects();
        self.shared.context().disk.require_sync();
        self.end_turn();
        Ok(())
    }
}
