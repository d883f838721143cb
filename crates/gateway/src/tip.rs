//! Making sure, before each batch of orders, that the books are not in a snapshot of the machine's memory.
//!
//! If the clock goes on from the snapshot's time, nothing on the machine shows a gap. But whatever the lost books decided
//! has left a payment in a ledger that these lack. So the gateway asks for the newest ledger, and waits until the books have
//! it. That must hold for half of the nodes. So fewer than half can neither hide a ledger, as one that is in the same snapshot
//! would, nor hold anything up.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::ready;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;
use trellis_client::Client;

use crate::books::Books;
use crate::follower::Feed;

const PATIENCE: Duration = Duration::from_secs(5);

/// Whether the books have come as far as half of `nodes` had, at some time since this was called.
pub async fn reach_tip(books: &Books, nodes: &[Client], feed: &Feed) -> bool {
    let asks = (nodes.iter()).map(|node| reach_tip_of(books, node, feed));
    let needed = nodes.len().div_ceil(2).max(1);
    let reached = FuturesUnordered::from_iter(asks).filter(|it| ready(it.is_ok()));
    timeout(PATIENCE, reached.take(needed).count()).await == Ok(needed)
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
