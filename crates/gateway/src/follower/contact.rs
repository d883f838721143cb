//! Whether this process hears its nodes, and whether the network has gone on without its books.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use trellis_books::rows::Link;
use trellis_client::Client;
use trellis_ledger::Header;

use super::download::QUIET_TIME;
use super::vouching::Vouching;
use crate::books::Books;
use crate::clock::now_ms;

const GAP: Duration = Duration::from_secs(1);

/// Even a key that has its answer must not get it from books that the network has left behind, as after a restart that gave their
/// ledgers up. Nothing proves the newer ledger to such books, so a node's word must do. A lie only makes requests wait for the
/// next ledger, and only if the books are long overdue, or no other node vouches for them.
pub async fn keep(books: &Books, node: &Client, vouching: &Arc<Vouching>) -> Infallible {
    let freshness = books.database.freshness();
    loop {
        let before = books.working.head().last;
        sleep(GAP).await;
        let Ok(Ok(shown)) = timeout(QUIET_TIME, node.latest_ledger()).await else {
            continue;
        };
        freshness.note_contact();
        let (head, closed_ms) = (books.working.head(), shown.header.close_time_ms);
        let stands_behind = head.last == before && head.close_time_ms < closed_ms;
        if books.is_overdue(head.close_time_ms) && !books.is_overdue(closed_ms)
            || stands_behind
                && lacks(node, &shown.header, head.last).await
                && vouching.check().await.is_err()
        {
            freshness.note_missed(closed_ms.min(now_ms()));
        }
    }
}

/// Whether the node's chain, which ends in a later ledger with the header `newest`, does not have the ledger `own`.
async fn lacks(node: &Client, newest: &Header, own: Link) -> bool {
    let theirs = timeout(QUIET_TIME, node.ledger_info(own.sequence));
    newest.sequence <= own.sequence || matches!(theirs.await, Ok(Ok(it)) if it.hash != own.hash)
}
