//! Making sure, before each batch of orders, that the books are not in a snapshot of the machine's memory.
//!
//! If the clock goes on from the snapshot's time, nothing on the machine shows a gap. But whatever the lost books decided
//! has left a payment in a ledger that these lack. So the gateway asks for the newest ledger, and waits until the books have
//! it. Any one node's word is enough, so that a liar can hold up nothing. One that lies or lags can make the check useless.

use std::time::Duration;

use futures_util::future::select_ok;
use tokio::time::timeout;
use trellis_client::Client;

use crate::books::Books;
use crate::follower::Feed;

const PATIENCE: Duration = Duration::from_secs(5);

/// Whether the books have come as far as one of `nodes` had, at some time since this was called.
pub async fn reach_tip(books: &Books, nodes: &[Client], feed: &Feed) -> bool {
    let asks = (nodes.iter()).map(|node| Box::pin(reach_tip_of(books, node, feed)));
    !nodes.is_empty() && matches!(timeout(PATIENCE, select_ok(asks)).await, Ok(Ok(_)))
}

async fn reach_tip_of(books: &Books, node: &Client, feed: &Feed) -> Result<(), ()> {
    let tip = node.latest_ledger().await.map_err(drop)?.header.sequence;
    loop {
        let mut postings = feed.subscribe();
        if books.progress().await.map_err(drop)?.ledger >= tip {
            return Ok(());
        }
        let _ = postings.recv().await;
    }
}
