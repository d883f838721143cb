//! What one node says has become of a payment.

use std::time::Duration;

use trellis_ledger::{Hash, Payment};

use super::Outcome;
use crate::api::{Answer, ErrorCode, OutputStatus, PaymentStatus};
use crate::{Client, ClientError};

/// How long a node holds its reply while a payment is pending.
const WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Asking {
    Sending,
    SendingAgain,
    /// The node is not to get the payment's bytes.
    ById(Hash),
}

/// An answer that is not final is an error which invites a retry.
pub(super) async fn final_word(
    node: &Client,
    payment: &Payment,
    asking: Asking,
) -> Result<Outcome, ClientError> {
    let answer = match asking {
        Asking::Sending => send(node, payment, false).await?,
        Asking::SendingAgain => send(node, payment, true).await?,
        Asking::ById(id) => node.status(&id, WAIT).await?,
    };
    let outcome = match &answer.status {
        PaymentStatus::Unknown { .. } => outcome_by_inputs(node, payment).await?,
        status => Outcome::of(status),
    };
    outcome.ok_or_else(|| ErrorCode::NotYet.because("no final answer yet").into())
}

async fn send(node: &Client, payment: &Payment, is_retry: bool) -> Result<Answer, ClientError> {
    node.check_pause(is_retry)?;
    let answer = match is_retry {
        false => node.submit(payment, WAIT).await?,
        true => node.submit_again(payment, WAIT).await?,
    };
    node.pause_if_refused(&answer, is_retry);
    Ok(answer)
}

/// If a ledger has closed after the payment's expiry, and one of its inputs is not spent even then, it was never applied.
/// The node's reads never go backward, so the time is read first. `None` if it has not expired yet.
async fn outcome_by_inputs(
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
