//! What an exchange asks of the database, what the last one said, and when the next may begin.

use std::sync::Arc;

use trellis_books::{Block, Flight};
use trellis_ledger::{Hash, Header};

use crate::limits::RETRY_GAP_MS;

/// A ledger. It goes by the close time first, since a restart of the network uses ledgers' numbers again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch {
    pub close_time_ms: u64,
    pub ledger: u64,
}

impl Epoch {
    pub fn of(header: &Header) -> Epoch {
        Epoch {
            close_time_ms: header.close_time_ms,
            ledger: header.sequence,
        }
    }
}

/// The default is that of a database which has had no turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TurnName {
    /// It rises with each turn, and may go back in a restore.
    pub number: u64,
    /// Drawn at random for each.
    pub token: u64,
}

/// The database does all of it in one statement, which commits by itself. So a gateway that freezes holds no lock.
#[derive(Clone, Default)]
pub struct Call {
    /// If not, the reply needs no turn, flights or blocks.
    pub is_writer: bool,
    /// That of the last reply. `None` asks for all flights.
    pub last_turn: Option<TurnName>,
    /// If there are any, they are a turn. It commits only if `last_turn` still is the last, and no twin has reserved the next.
    pub flights: Vec<Arc<Flight>>,
    /// Unless its turn commits or a reservation is in force, this reserves the next turn for [`Call::RESERVATION_MS`]. So a busy
    /// twin cannot keep out a quiet one, and a frozen one keeps out nobody for long.
    pub wants_turn: bool,
    /// The stored promise rises to it, durably.
    pub promise: Option<Epoch>,
    /// These are deleted.
    pub ended_flights: Vec<Hash>,
    /// Each is stored, unless it is there or has been forgiven.
    pub owed: Vec<Block>,
    pub forgiven: Vec<Block>,
}

impl Call {
    pub const RESERVATION_MS: u64 = 100;
}

/// All as the call has left it.
#[derive(Clone, Default)]
pub struct Reply {
    pub is_committed: bool,
    /// No twin has reserved the next turn.
    pub may_write: bool,
    pub last_turn: TurnName,
    pub promise: Epoch,
    /// The last ledger from which anyone may have been answered, by the promise and by all that this process has seen. `None` if no
    /// ledger that it has seen will do, as after a start.
    pub floor: Option<u64>,
    /// Those of the turns since the call's `last_turn`, but for its own.
    pub flights: Vec<Flight>,
    /// Those that are owed, and not forgiven.
    pub blocks: Vec<Block>,
}

#[derive(Default)]
pub struct Exchanges {
    is_under_way: bool,
    /// One is due, though no request waits for it.
    pub is_wanted: bool,
    /// The one under way is a writer's, and so brings flights.
    hears_turns: bool,
    began_ms: Option<u64>,
    /// The last one has failed, or has found the books behind.
    is_in_trouble: bool,
    may_write: bool,
    pub last_turn: Option<TurnName>,
    /// As the last one found it.
    pub promised: Epoch,
}

impl Exchanges {
    pub fn is_idle(&self) -> bool {
        !self.is_under_way
    }

    /// A turn must know of all the appends that came before it.
    pub fn may_take_turn(&self) -> bool {
        !self.is_under_way && self.may_write
    }

    /// For one without a turn. `None` while one is under way.
    pub fn next_ms(&self, gap_ms: u64) -> Option<u64> {
        let gap_ms = if self.is_in_trouble {
            RETRY_GAP_MS
        } else {
            gap_ms
        };
        (!self.is_under_way).then(|| self.began_ms.map_or(0, |it| it + gap_ms))
    }

    pub fn begin(&mut self, call: &Call, now_ms: u64) {
        (self.is_under_way, self.is_wanted) = (true, false);
        (self.hears_turns, self.began_ms) = (call.is_writer, Some(now_ms));
    }

    pub fn end(&mut self, reply: Option<&Reply>) {
        self.is_under_way = false;
        self.is_in_trouble = reply.is_none_or(|it| it.floor.is_none());
        let heard = reply.filter(|_| self.hears_turns);
        self.may_write = heard.is_some_and(|it| it.may_write);
        // After a failure all flights are read again, since its own turn may be among them.
        self.last_turn = heard.map(|it| it.last_turn);
        self.promised = reply.map_or(Epoch::default(), |it| it.promise);
    }
}
