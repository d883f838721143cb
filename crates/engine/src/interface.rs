//! What a driver gives the engine, and gets back.

use std::sync::Arc;

use trellis_books::rows::{Answered, Head};
use trellis_books::{Asked, Books, Decision, Flight, Posted, Stamp, Stop, Tables, Text};
use trellis_ledger::accounts::Transfer;
use trellis_ledger::{Domain, Hash, Payment};
use trellis_pages::{Epoch, Item};

/// The driver's own name for a request. Each gets exactly one [`Output::Outcome`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone, Copy)]
pub struct Now {
    /// By a clock that never goes back. Deadlines are by this one.
    pub ms: u64,
    /// The machine's time of day, which may be wrong.
    pub clock_ms: u64,
    /// Secret, and new for each call, since a snapshot of a process's memory may be started twice.
    pub entropy: Hash,
    /// A new one, from the same counter as the requests' own.
    pub stamp: Stamp,
}

impl Now {
    /// For what anyone can read in an append. The keys of a page are drawn from the secret one.
    pub(crate) fn public_entropy(&self) -> Hash {
        Domain::new("trellis/engine-nonce").hash(&self.entropy.0)
    }
}

pub struct Ask {
    pub ticket: Ticket,
    pub asked: Asked,
    /// The details whose hashes it has. They are kept if it is recorded, in the page that its append names.
    pub items: Option<Arc<[Item]>>,
    pub deadline_ms: u64,
}

/// A read of rows by their keys.
pub trait Look: Send {
    /// It is run again until it has had all the rows that it read.
    fn run(&mut self, books: &mut Books);
    /// `is_sound` says whether the last run counts. If not, the books were behind until the deadline, or too many waited.
    fn end(self: Box<Self>, is_sound: bool);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Decided {
        /// Never `Recorded`, `Wait` or `Behind`. A request whose append has been posted is `Done`.
        decision: Decision,
        /// What the posted books have under the request's idempotency key.
        answer: Option<Box<Answered>>,
    },
    /// The items are in the database and in the folder.
    Kept,
    /// Its deadline has passed. If it `has_left` in an append, it may still take effect.
    Undecided { has_left: bool },
    /// Too many wait, so it was not looked at.
    TurnedAway,
}

pub enum Output {
    Outcome(Ticket, Outcome),
    /// The block that this request asks for is durable, and every twin will put it ahead of all else.
    Owed(Ticket),
    /// Give it back to [`Engine::take_rows`](crate::Engine::take_rows), filled in. Several may run at once.
    Fetch(Box<Fetch>),
    /// Give it to [`Log::exchange`](trellis_pages::Log::exchange), and the result to
    /// [`Engine::take_reply`](crate::Engine::take_reply).
    Exchange(Box<trellis_pages::Request>),
    /// See that a node takes this append, until it has [`Ended`](Output::Ended).
    Send {
        id: Hash,
        append: Payment,
    },
    /// The transfers that an append initiates or authorizes, for their requests. If it is given up, they get others.
    Transfers(Vec<(Ticket, Transfer)>),
    /// The author of this append has fallen silent, so offer those of its transfers that have not ended.
    Adopted(Arc<Flight>),
    Ended {
        id: Hash,
        is_accepted: bool,
    },
    /// Webhooks may go at once. Keep it for the store and for SQL's tables, until it may be saved.
    Posted(Arc<Posting>),
    /// The postings up to this one may be saved. Tell [`Engine::note_saved`](crate::Engine::note_saved) when the store has them.
    MaySave(Step),
    /// The next ledger cannot be posted. Nothing is answered until it is given again, and can be.
    Stopped(Stop),
}

/// Counts this process's postings. A ledger's number would not do, since books go back while they look for their base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step(pub u64);

/// What one ledger has done to the books.
pub struct Posting {
    pub step: Step,
    pub head: Head,
    pub changes: Tables,
    pub posted: Posted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(pub(crate) u64);

pub struct Fetch {
    pub id: FetchId,
    /// Load their wanted rows from the store, as of any save since this was given out.
    pub tables: Tables,
    /// Give each number the customers whose lockers in the folder have it, each with the hash of those details.
    pub phones: Vec<(Text, Vec<(Text, Hash)>)>,
    /// Set it from the folder's summary, as that is after the numbers have been read.
    pub last_ending: Epoch,
}
