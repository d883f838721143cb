//! Several nodes as one: a request that fails at one goes to the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_ledger::Payment;

use super::Outcome;
use crate::{Client, ClientError};

/// How long a read goes on trying.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
/// How long one node may sit on a payment before the next gets it too: a few ledgers.
const WAIT: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Cheap to clone. It stays with the node that last answered.
#[derive(Clone, Debug)]
pub struct Nodes {
    clients: Arc<[Client]>,
    favourite: Arc<AtomicUsize>,
}

impl Nodes {
    /// At least one of them must keep indexes, as watchers do.
    pub fn new(clients: Vec<Client>) -> Result<Nodes, ClientError> {
        if clients.is_empty() {
            return Err(ClientError::Settings(
                "a wallet needs the URL of at least one node".into(),
            ));
        }
        Ok(Nodes {
            clients: clients.into(),
            favourite: Arc::default(),
        })
    }

    /// The first good reply. It gives up after some seconds, or as soon as no node's error invites a retry.
    pub async fn ask<T, F>(&self, request: impl Fn(Client) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let (deadline, mut pause) = (Instant::now() + PATIENCE, FIRST_PAUSE);
        loop {
            let mut errors = Vec::new();
            for place in self.round() {
                match request(self.clients[place].clone()).await {
                    Ok(reply) => {
                        self.favourite.store(place, Ordering::Relaxed);
                        return Ok(reply);
                    }
                    Err(error) => errors.push(error),
                }
            }
            if Instant::now() >= deadline || !errors.iter().any(ClientError::may_retry) {
                // What a node said tells more than another's silence.
                return Err(errors.swap_remove(
                    errors
                        .iter()
                        .position(|error| error.code().is_some())
                        .unwrap_or(0),
                ));
            }
            back_off(&mut pause).await;
        }
    }

    /// Sends the same bytes to one node after another until one gives a final answer, however long that takes. It
    /// fails only if every node refuses the request itself, as for a wrong token.
    pub async fn deliver(&self, payment: &Payment) -> Result<Outcome, ClientError> {
        let (mut pause, mut is_retry) = (FIRST_PAUSE, false);
        loop {
            let mut refusals = Vec::new();
            for place in self.round() {
                let client = &self.clients[place];
                let answer = if is_retry {
                    client.submit_again(payment, WAIT).await
                } else {
                    client.submit(payment, WAIT).await
                };
                match answer.map(|answer| Outcome::of(&answer.status)) {
                    Ok(Some(outcome)) => {
                        self.favourite.store(place, Ordering::Relaxed);
                        return Ok(outcome);
                    }
                    Err(error) if !error.may_retry() => refusals.push(error),
                    Ok(None) | Err(_) => {}
                }
            }
            if refusals.len() == self.clients.len() {
                return Err(refusals.swap_remove(0));
            }
            // Only now: that one node is down is no reason to give way at the next.
            is_retry = true;
            back_off(&mut pause).await;
        }
    }

    fn round(&self) -> impl Iterator<Item = usize> {
        let favourite = self.favourite.load(Ordering::Relaxed);
        (favourite..self.clients.len()).chain(0..favourite)
    }
}

async fn back_off(pause: &mut Duration) {
    sleep(*pause).await;
    *pause = LONGEST_PAUSE.min(*pause * 2);
}
