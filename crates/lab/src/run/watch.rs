//! Asking nodes, again and again, for the newest ledger that they serve.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use trellis_client::{Client, ClientError, ClientOptions};

use crate::check::CAUGHT_UP_S;
use crate::clock::{Clock, Micros, SECOND};
use crate::record::{Poll, Served};

const POLL_EVERY: Micros = SECOND / 2;

pub struct Watch {
    clients: BTreeMap<usize, Client>,
    clock: Clock,
    polls: Arc<Mutex<BTreeMap<usize, Vec<Poll>>>>,
    pollers: JoinSet<()>,
}

/// For reads that are repeated anyway, so that a frozen node does not hold up the next. It names no ledger, or the node
/// would refuse the very polls that show it going backward.
pub fn impatient_client(url: &str) -> Result<Client, ClientError> {
    Client::with_options(
        url,
        ClientOptions {
            timeout: Duration::from_secs(2),
            ..ClientOptions::default()
        },
    )
    .map(|client| client.forgetful())
}

impl Watch {
    pub fn start(clients: BTreeMap<usize, Client>, clock: Clock) -> Watch {
        let mut watch = Watch {
            clients,
            clock,
            polls: Arc::default(),
            pollers: JoinSet::new(),
        };
        for (place, (node, client)) in (0..).zip(watch.clients.clone()) {
            let (polls, offset) = (
                watch.polls.clone(),
                POLL_EVERY * place / watch.clients.len() as u64,
            );
            watch.pollers.spawn(async move {
                clock.until(offset).await;
                loop {
                    let poll = poll(node, &client, clock).await;
                    polls.lock().entry(node).or_default().push(poll);
                    clock.until(poll.sent + POLL_EVERY).await;
                }
            });
        }
        watch
    }

    /// Waits until every node has caught up and has gone past both `sequence` and all that any of them serves now.
    /// Returns whether any has.
    pub async fn settle(&self, sequence: u64, deadline: Micros) -> bool {
        let past = self
            .latest()
            .iter()
            .flatten()
            .map(|served| served.sequence)
            .fold(sequence, u64::max);
        loop {
            let latest = self.latest();
            let newest_ms = latest
                .iter()
                .flatten()
                .map(|served| served.close_time_ms)
                .max()
                .unwrap_or(0);
            let is_settled = |served: &Served| {
                served.sequence > past
                    && (newest_ms - served.close_time_ms) as f64 <= CAUGHT_UP_S * 1e3
            };
            if latest
                .iter()
                .all(|served| served.as_ref().is_some_and(is_settled))
                || self.clock.now() >= deadline
            {
                return latest.iter().flatten().any(|served| served.sequence > past);
            }
            self.clock.until(self.clock.now() + POLL_EVERY / 5).await;
        }
    }

    /// Every poll, node by node, and the tip of each node that still serves. No poll is ahead of its node's tip.
    pub async fn stop(mut self) -> (Vec<Poll>, BTreeMap<usize, u64>) {
        self.pollers.shutdown().await;
        let last = join_all(
            self.clients
                .iter()
                .map(|(node, client)| poll(*node, client, self.clock)),
        )
        .await;
        let tips = last
            .iter()
            .filter_map(|poll| Some((poll.node.into(), poll.served?.sequence)))
            .collect();
        (
            std::mem::take(&mut *self.polls.lock())
                .into_values()
                .flatten()
                .chain(last)
                .collect(),
            tips,
        )
    }

    fn latest(&self) -> Vec<Option<Served>> {
        let polls = self.polls.lock();
        self.clients
            .keys()
            .map(|node| polls.get(node)?.last()?.served)
            .collect()
    }
}

async fn poll(node: usize, client: &Client, clock: Clock) -> Poll {
    let sent = clock.now();
    let header = client
        .latest_ledger()
        .await
        .ok()
        .map(|latest| latest.header);
    let served = header.map(|header| Served {
        sequence: header.sequence,
        hash: header.hash(),
        close_time_ms: header.close_time_ms,
    });
    Poll {
        node: node as u16,
        sent,
        heard: clock.now(),
        served,
    }
}
