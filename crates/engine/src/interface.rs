//! What a driver gives the engine, and gets back.

use std::sync::Arc;

use trellis_books::rows::{Answered, Head};
use trellis_books::{Bindings, Books, Decision, Flight, Posted, Tables};
use trellis_ledger::Hash;
use trellis_ledger::accounts::Transfer;

use crate::exchanges::Call;
use crate::fetches::Fetch;
use crate::ledgers::Unposted;
use crate::trail::Step;

#[derive(Clone, Copy)]
pub struct Now {
    /// By a clock that never goes back.
    pub ms: u64,
    /// The machine's time of day, which may be wrong.
    pub clock_ms: u64,
    /// New for each call, since a snapshot of a process's memory may be started twice.
    pub entropy: Hash,
}

/// Whoever waits for the outcome of a request. The engine's thread calls all but the last of these, so they must be quick.
pub trait Asker: Send {
    /// If not, the request is withdrawn. An append that has it may still be accepted, and a block stays owed.
    fn is_waiting(&self) -> bool;
    /// It has passed its fence, and its rows are in memory.
    fn note_read(&mut self) {}
    /// Its append leaves. If that is given up, the request is decided again, and may get another transfer.
    fn note_sent(&mut self, _transfer: Option<SentTransfer>) {}
    fn end(self: Box<Self>, outcome: Result<Outcome, Unanswered>);
}

/// The transfer that a request initiates or authorizes.
pub struct SentTransfer {
    pub transfer: Transfer,
    /// Those of the append that initiates it, if that has a root of them.
    pub bindings: Option<Arc<Bindings>>,
}

/// A read of rows by their keys.
pub trait Look: Send {
    /// It is run again until it has had all the rows that it read.
    fn run(&mut self, books: &mut Books);
    /// The last run counts, unless there is an error.
    fn end(self: Box<Self>, read: Result<(), Unanswered>);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// Never `Recorded`, `Wait` or `Behind`. A request whose append has been posted is `Done`.
    pub decision: Decision,
    /// What the posted books have under the request's idempotency key.
    pub answer: Option<Answered>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// Too many wait, so it was not looked at.
    Full,
    /// An exchange or a fetch has failed.
    Failed,
    /// The books have stayed behind for too long. Only a look ends so.
    Behind,
    /// The driver has said that the books are not [ready](crate::Engine::set_ready).
    Unready,
}

/// They must be carried out in their order.
pub enum Output {
    /// Call [`Asker::end`].
    Outcome(Box<dyn Asker>, Box<Result<Outcome, Unanswered>>),
    /// Call [`Look::end`].
    Looked(Box<dyn Look>, Result<(), Unanswered>),
    /// Give it back to [`Engine::take_rows`](crate::Engine::take_rows), filled in. Several may run at once.
    Fetch(Box<Fetch>),
    /// Give its reply to [`Engine::take_reply`](crate::Engine::take_reply).
    Exchange(Box<Call>),
    /// See that a node takes this append, until it has [`Ended`](Output::Ended). A twin's may have been sent already.
    Send {
        flight: Arc<Flight>,
        is_own: bool,
    },
    Ended {
        id: Hash,
        is_accepted: bool,
    },
    /// Appends have lost to one of a copy that shares no database with this gateway.
    Beaten,
    /// Webhooks may go at once. Save it, and then tell [`Engine::note_saved`](crate::Engine::note_saved).
    Posted(Box<Posting>),
    /// The ledger that was given last has not been posted.
    Unposted(Unposted),
    /// Memory has started again from the tables' head, which counts as saved. Earlier postings need no save.
    Restarted {
        step: Step,
        head: Box<Head>,
    },
    /// Rows that are no longer needed. Freeing them takes a while.
    Evicted(Box<Tables>),
}

/// What one ledger has done to the books.
pub struct Posting {
    pub step: Step,
    pub head: Head,
    pub changes: Tables,
    pub posted: Posted,
}
