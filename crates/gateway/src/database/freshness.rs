//! How far a database must have come before anyone is answered from it.
//!
//! Restored books would give an old balance, or no payment for a key that has paid. A process that was running knows how far
//! they had come. One that has just started, or has stood still as in a snapshot, waits for a ledger that closed since.
//!
//! A gateway answers from a ledger before it has saved it. So it first commits a **promise** of that ledger, and a read at any
//! twin waits until the books have come that far.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::error::{DatabaseError, Result};
use crate::clock::{Moment, Pulse, now_ms};

/// How long a read waits for books that are behind.
const CATCH_UP_TIME: Duration = Duration::from_secs(3);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Freshness {
    /// Unset in a command that follows no ledgers, and so reads the books as they are.
    started: OnceLock<Moment>,
    pulse: Pulse,
    /// The furthest that the database has been seen to come.
    ledger: watch::Sender<u64>,
    close_time_ms: AtomicU64,
    promised: AtomicU64,
    /// The close time of a ledger that a node has, and that overdue books lacked.
    missed_ms: AtomicU64,
    /// When a node last answered this process, or else when that started.
    contact: Mutex<Option<Instant>>,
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
        self.contact.lock().get_or_insert_with(Instant::now);
        self.pulse.beat(now_ms());
    }

    /// Nobody is answered until the books have a ledger that closed after now, as after a start.
    pub fn start_anew(&self) {
        self.pulse.wake(now_ms());
    }

    pub fn note_contact(&self) {
        *self.contact.lock() = Some(Instant::now());
    }

    /// For how long no node has answered this process.
    pub fn silence(&self) -> Duration {
        self.contact
            .lock()
            .map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Nobody is answered until the books have a ledger that closed at that time, or later.
    pub fn note_missed(&self, close_time_ms: u64) {
        self.missed_ms.store(close_time_ms, Ordering::SeqCst);
    }

    pub fn note_ledger(&self, ledger: u64) {
        self.note_promise(ledger);
        self.ledger
            .send_if_modified(|known| std::mem::replace(known, ledger.max(*known)) < ledger);
    }

    pub fn note_promise(&self, ledger: u64) {
        self.promised.fetch_max(ledger, Ordering::SeqCst);
    }

    /// The last ledger from which anyone is known to have been answered.
    pub fn promised(&self) -> u64 {
        self.promised.load(Ordering::SeqCst)
    }

    /// Of the newest ledger that this process has seen saved.
    pub fn close_time_ms(&self) -> u64 {
        self.close_time_ms.load(Ordering::SeqCst)
    }

    pub fn saves(&self) -> watch::Receiver<u64> {
        self.ledger.subscribe()
    }

    pub fn note_posting(&self, ledger: u64, close_time_ms: u64) {
        self.note_ledger(ledger);
        self.close_time_ms
            .fetch_max(close_time_ms, Ordering::SeqCst);
    }

    /// There are ledgers that the books cannot post. That holds until the next posting.
    pub fn note_stop(&self) {
        self.close_time_ms.store(0, Ordering::SeqCst);
        self.ledger.send_replace(0);
        self.promised.store(0, Ordering::SeqCst);
    }

    pub fn needed(&self) -> Needed {
        let Some(started) = self.started.get() else {
            return Needed::Nothing;
        };
        let awake_ms = started.ms().max(self.pulse.woke_ms());
        if self.close_time_ms() < awake_ms.max(self.missed_ms.load(Ordering::SeqCst)) {
            return Needed::Unknown;
        }
        Needed::Ledger(*self.ledger.borrow())
    }
}

/// One read's wait for books that are behind.
pub struct Patience(Instant);

impl Patience {
    pub fn new() -> Patience {
        Patience(Instant::now())
    }

    /// The longest to wait before the next attempt, unless it is time to give up.
    pub fn next_pause(&self) -> Result<Duration> {
        match self.0.elapsed() {
            waited if waited < CATCH_UP_TIME => Ok(CATCH_UP_POLL + waited / 8),
            _ => Err(DatabaseError::Behind),
        }
    }
}
