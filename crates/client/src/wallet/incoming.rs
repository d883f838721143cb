//! Following the payments that reach an address.
//!
//! A node's cursor is a ledger's number and a place in it. After an unproved restart, the numbers of the ledgers that it gave up
//! stand for others. So these cursors also have the ledger's close time, which rises along every chain and across a restart.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use trellis_ledger::PublicKey;

use super::Nodes;
use crate::api::{HistoryEntry, MAX_PAGE};
use crate::{Client, ClientError};

const POLL: Duration = Duration::from_millis(250);
/// While nothing arrives, it makes sure this often that its node is not stalled.
const DOUBT: Duration = Duration::from_secs(5);

/// Each payment that raised one of the address's balances, once, oldest first. This is the nodes' word; before
/// handing over goods, check a [`super::Proof`].
pub struct Incoming {
    nodes: Nodes,
    owner: PublicKey,
    cursor: Option<String>,
    fetched: VecDeque<HistoryEntry>,
    doubt_at: Instant,
}

impl Incoming {
    /// Starts after `cursor`, which is that of the last entry dealt with, or else at the genesis.
    pub fn new(nodes: Nodes, owner: PublicKey, cursor: Option<String>) -> Incoming {
        Incoming {
            nodes,
            owner,
            cursor,
            fetched: VecDeque::new(),
            doubt_at: Instant::now(),
        }
    }

    /// Waits for the next. After an error, or if the future is dropped, nothing is lost: call it again.
    pub async fn next(&mut self) -> Result<HistoryEntry, ClientError> {
        loop {
            while let Some(entry) = self.fetched.pop_front() {
                self.cursor = Some(entry.cursor.clone());
                if entry.movements.iter().any(|movement| movement.net() > 0) {
                    return Ok(entry);
                }
            }
            let (owner, cursor) = (&self.owner, self.cursor.as_deref());
            let entries = self
                .nodes
                .ask(|node| async move { history_after(&node, owner, cursor).await })
                .await?;
            if entries.is_empty() {
                if self.doubt_at <= Instant::now() {
                    self.nodes.leave_a_stalled_node().await?;
                    self.doubt_at = Instant::now() + DOUBT;
                }
                tokio::time::sleep(POLL).await;
            }
            self.fetched = entries.into_iter().map(with_time).collect();
        }
    }
}

fn with_time(entry: HistoryEntry) -> HistoryEntry {
    HistoryEntry {
        cursor: format!("{}-{}", entry.cursor, entry.close_time_ms),
        ..entry
    }
}

/// A ledger, a place in it, and its close time.
fn parse(cursor: &str) -> Option<[u64; 3]> {
    let numbers: Option<Vec<_>> = cursor.split('-').map(|it| it.parse().ok()).collect();
    numbers?.try_into().ok()
}

/// The next entries, oldest first. A cursor with no time is taken to be of the node's chain.
async fn history_after(
    node: &Client,
    owner: &PublicKey,
    cursor: Option<&str>,
) -> Result<Vec<HistoryEntry>, ClientError> {
    let Some([ledger, place, time_ms]) = cursor.and_then(parse) else {
        return Ok(node.history_after(owner, cursor, MAX_PAGE).await?.entries);
    };
    let before = match (ledger, place) {
        (0, 0) => None,
        (_, 0) => Some(format!("{}-{}", ledger - 1, u32::MAX)),
        _ => Some(format!("{ledger}-{}", place - 1)),
    };
    let page = node.history_after(owner, before.as_deref(), MAX_PAGE);
    let mut entries = page.await?.entries.into_iter();
    match entries.next().map(with_time) {
        Some(first) if Some(&*first.cursor) == cursor => Ok(entries.collect()),
        // The node lags, or one of the two chains was given up.
        _ => closed_after(node, owner, time_ms).await,
    }
}

/// The oldest page of them.
async fn closed_after(
    node: &Client,
    owner: &PublicKey,
    time_ms: u64,
) -> Result<Vec<HistoryEntry>, ClientError> {
    let mut later = VecDeque::<HistoryEntry>::new();
    loop {
        let last = later.front().map(|it| it.cursor.clone());
        let page = node.history(owner, last.as_deref(), MAX_PAGE).await?;
        let is_fresh = |it: &HistoryEntry| it.close_time_ms > time_ms;
        let goes_on = page.more && page.entries.last().is_some_and(is_fresh);
        for entry in page.entries.into_iter().filter(is_fresh) {
            later.push_front(entry);
        }
        later.truncate(MAX_PAGE as usize);
        if !goes_on {
            return Ok(later.into());
        }
    }
}
