//! The webhooks that are due, and those that were taken in the last 30 days.
//!
//! Posting writes one row for all of a ledger's events, and never waits for a back end. Delivery follows behind with a cursor,
//! and gives each event a row of its own when it first tries it. Any gateway on the database may work on them.
//!
//! A restore loses the newest of those rows. So the account's log has a **delivery mark,** before which all were taken.

mod bodies;
mod queue;
mod replay;

use serde::Serialize;

pub(super) use self::queue::pending;
pub use self::replay::{ReplayRequest, Replayed, WebhookPage};
use crate::database::Cell;

const TABLE: &str = "webhooks";
/// A replay changes no more in one statement, so that no payment waits long for it on SQLite.
const ROWS_AT_ONCE: usize = 1_000;

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct Webhook {
    pub id: String,
    /// Only one from before the upgrade to accounts has it in its row. The others have no personal detail there to erase.
    #[serde(skip)]
    pub body: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub attempts: u32,
    #[sqlx(try_from = "Cell")]
    pub due_ms: Option<u64>,
    #[sqlx(try_from = "Cell")]
    pub taken_ms: Option<u64>,
}
