//! Whether this process hears its nodes, and whether the network has gone on without its books.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use trellis_client::Client;

use super::download::QUIET_TIME;
use crate::books::Books;
use crate::clock::now_ms;

const GAP: Duration = Duration::from_secs(1);

/// In a stall, books that are long overdue are still the newest, and may be read. They are not if a node has a recent ledger
/// that they cannot post, as after a restart of the network that gave theirs up. Nothing proves that ledger to such books, so
/// a node's word must do. A lie only makes reads wait until the stall ends.
pub async fn keep(books: &Books, node: &Client) -> Infallible {
    let freshness = books.database.freshness();
    loop {
        sleep(GAP).await;
        let Ok(Ok(shown)) = timeout(QUIET_TIME, node.latest_ledger()).await else {
            continue;
        };
        freshness.note_contact();
        let closed_ms = shown.header.close_time_ms;
        if books.is_overdue(books.working.head().close_time_ms) && !books.is_overdue(closed_ms) {
            freshness.note_missed(closed_ms.min(now_ms()));
        }
    }
}
