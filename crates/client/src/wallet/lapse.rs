//! What became of a payment that is older than a node remembers.

use trellis_ledger::Payment;

use super::Outcome;
use crate::api::OutputStatus;
use crate::{Client, ClientError};

/// If a ledger has closed after the payment's expiry, and one of its inputs is not spent even then, it was never applied.
/// The node's reads never go backward, so the time is read first. `None` if it has not expired yet.
pub(super) async fn outcome_by_inputs(
    node: &Client,
    payment: &Payment,
) -> Result<Option<Outcome>, ClientError> {
    let network = node.network().await?;
    if network.close_time_ms <= payment.view().expiry_ms() {
        return Ok(None);
    }
    for input in Vec::from_iter(payment.view().inputs()) {
        if node.output(input).await?.status != OutputStatus::Spent {
            return Ok(Some(Outcome::Expired));
        }
    }
    let url = node.url().into();
    Err(ClientError::Forgotten { url })
}
