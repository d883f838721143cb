//! Sends payments to nodes. Sending is always safe and never final: only a ledger ends it.
//!
//! A node can say that it has taken a payment on, and then drop or delay it. The writer's [`appends`] are most of the ledger's
//! bytes, so each goes to one node while another watches. Sweeps and the like are rare, and simply go to two at once.

pub mod appends;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trellis_client::api::PaymentStatus;
use trellis_client::{Client, ClientError};
use trellis_ledger::Payment;

/// How long a node has to say whether it takes payments on.
const NODE_TIME: Duration = Duration::from_secs(1);
const COPIES: usize = 2;

#[derive(Clone)]
pub struct Submitter {
    nodes: Arc<[Client]>,
}

impl Submitter {
    pub fn new(nodes: &[Client]) -> Submitter {
        Submitter {
            nodes: nodes.into(),
        }
    }

    /// For as many as fit in one request to a node. It returns at once. `attempts` is how often they were sent before.
    pub fn send_all(&self, payments: Vec<Payment>, attempts: usize) {
        for copy in 0..COPIES.min(self.nodes.len()) {
            // Each copy has its own share of the nodes, and each attempt begins with the next of those.
            let mut nodes = Vec::from_iter(self.nodes[copy..].iter().step_by(COPIES).cloned());
            let first = attempts % nodes.len();
            nodes.rotate_left(first);
            tokio::spawn(offer_in_turn(nodes, payments.clone(), attempts > 0));
        }
    }
}

async fn offer_in_turn(nodes: Vec<Client>, mut payments: Vec<Payment>, is_retry: bool) {
    for node in nodes {
        match timeout(NODE_TIME, offer(&node, &payments, is_retry)).await {
            Ok(Ok(refused)) if refused.is_empty() => return,
            Ok(Ok(refused)) => payments = refused,
            Ok(Err(error)) if !error.may_retry() => {
                tracing::warn!(%error, "a node refuses payments")
            }
            Ok(Err(_)) | Err(_) => {}
        }
    }
}

/// Returns the payments that the node did not take on. What else it says is one node's word, and is not believed.
async fn offer(
    node: &Client,
    payments: &[Payment],
    is_retry: bool,
) -> Result<Vec<Payment>, ClientError> {
    let bytes = Vec::from_iter(payments.iter().map(|payment| &payment.bytes()[..])).concat();
    let retried = if is_retry { payments.len() } else { 0 };
    let mut answers = node
        .submit_bytes(bytes.into(), payments.len(), retried, Duration::ZERO)
        .await?;
    let mut refused = Vec::new();
    while let Some((index, answer)) = answers.next().await? {
        match answer.map(|answer| answer.status) {
            Ok(PaymentStatus::TryLater { .. }) | Err(_) => refused.push(payments[index].clone()),
            Ok(_) => {}
        }
    }
    Ok(refused)
}
