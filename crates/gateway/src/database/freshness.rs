//! How far a database must have come before anyone is answered from it.
//!
//! Restored books would give an old balance, or no payment for a key that has paid. A process that was running knows how far
//! they had come. One that has just started, or has stood still as in a snapshot, waits for a ledger that closed since.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::clock::{Moment, Pulse, now_ms};

#[derive(Default)]
pub struct Freshness {
    /// Unset in a command that follows no ledgers, and so reads the books as they are.
    started: OnceLock<Moment>,
    pulse: Pulse,
    /// The furthest that the books have been seen to come.
    ledger: AtomicU64,
    close_time_ms: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needed {
    Nothing,
    Ledger(u64),
    /// No ledger that this process has seen will do.
    Unknown,
}

impl Freshness {
    /// From the first call on, reads are guarded. It must then be called well within every [`Pulse::GAP`].
    pub fn beat(&self) {
        self.started.get_or_init(|| Moment::at(now_ms()));
        self.pulse.beat(now_ms());
    }

    pub fn note_ledger(&self, ledger: u64) {
        self.ledger.fetch_max(ledger, Ordering::SeqCst);
    }

    pub fn note_posting(&self, ledger: u64, close_time_ms: u64) {
        self.note_ledger(ledger);
        self.close_time_ms
            .fetch_max(close_time_ms, Ordering::SeqCst);
    }

    /// There are ledgers that the books cannot post. That holds until the next posting.
    pub fn note_stop(&self) {
        self.close_time_ms.store(0, Ordering::SeqCst);
        self.ledger.store(0, Ordering::SeqCst);
    }

    pub fn needed(&self) -> Needed {
        let Some(started) = self.started.get() else {
            return Needed::Nothing;
        };
        if self.close_time_ms.load(Ordering::SeqCst) < started.ms().max(self.pulse.woke_ms()) {
            return Needed::Unknown;
        }
        Needed::Ledger(self.ledger.load(Ordering::SeqCst))
    }
}
