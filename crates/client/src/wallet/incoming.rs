//! Following the payments that reach an address.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use trellis_ledger::PublicKey;

use super::Nodes;
use crate::ClientError;
use crate::api::{HistoryEntry, MAX_PAGE};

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
            let page = self
                .nodes
                .ask(|node| async move { node.history_after(owner, cursor, MAX_PAGE).await })
                .await?;
            if page.entries.is_empty() {
                if self.doubt_at <= Instant::now() {
                    self.nodes.leave_a_stalled_node().await?;
                    self.doubt_at = Instant::now() + DOUBT;
                }
                tokio::time::sleep(POLL).await;
            }
            self.fetched = page.entries.into();
        }
    }
}
