//! The webhooks that are due, and those that were taken in the last 30 days.
//!
//! Posting writes one row for all of a ledger's events, and never waits for a back end. Delivery follows behind with a cursor,
//! and keeps a row for each [`Run`]. Any gateway on the database may work on them, and locks the cursor to do so.
//!
//! A restore loses the newest of those rows. So the account's log has a **delivery mark,** which says which were taken.

mod bodies;
mod cursor;
mod fresh;
mod owed_replays;
mod queue;
mod replay;
mod senders;

use serde::Serialize;
use trellis_books::rows::Events;

pub use self::bodies::Body;
pub(super) use self::cursor::pending;
pub(super) use self::owed_replays::keep_replays;
pub use self::queue::{Fate, Leased};
pub use self::replay::{ReplayRequest, Replayed, WebhookPage};
use crate::database::{Cell, Key};

const RUN: Key = Key {
    table: "webhooks",
    column: "id",
};
/// No statement changes more, so that no payment waits long for it on SQLite.
const ROWS_AT_ONCE: usize = 1_000;

/// Consecutive events of one ledger that have all fared alike. No two runs overlap.
#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct Run {
    /// The first event's.
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub events: u32,
    /// Only a webhook from before the upgrade to accounts has it in its row. The others have no personal detail there to erase.
    body: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub attempts: u32,
    #[sqlx(try_from = "Cell")]
    due_ms: Option<u64>,
    #[sqlx(try_from = "Cell")]
    taken_ms: Option<u64>,
}

impl Run {
    pub fn id_at(&self, place: usize) -> String {
        let later = Events::id_after(&self.id, place as u32).filter(|_| place > 0);
        later.unwrap_or_else(|| self.id.clone())
    }

    pub fn part(&self, first: usize, events: usize) -> Run {
        Run {
            id: self.id_at(first),
            events: events as u32,
            ..self.clone()
        }
    }

    /// The longest parts whose events all have the same of the `states`.
    fn split_by<'a, T: PartialEq>(&'a self, states: &'a [T]) -> impl Iterator<Item = (Run, &'a T)> {
        states.chunk_by(T::eq).scan(0, |end, alike| {
            *end += alike.len();
            Some((self.part(*end - alike.len(), alike.len()), &alike[0]))
        })
    }
}
