//! Sparing a node that has just said that it is overloaded.
//!
//! A refusal costs a node about a tenth of what a payment does, so at ten times its capacity refusals would take all of its
//! time. Each payment's own backoff does not help, since new ones keep coming. So a refusal holds for all that follow it.

use std::time::Duration;

use tokio::time::Instant;

use super::{Client, ClientError};
use crate::api::{Answer, Delay, ErrorCode, PaymentStatus};

const PAUSE: Duration = Duration::from_millis(100);

/// Whoever sends many payments should call these around each. All clones of a client pause together.
impl Client {
    /// Fails as the node would, for 100 ms after it has refused such a payment. Try another node, or try again later.
    pub fn check_pause(&self, is_retry: bool) -> Result<(), ClientError> {
        match self.paused_until()[usize::from(is_retry)] {
            Some(until) if Instant::now() < until => Err(ErrorCode::TryLater
                .because("this node is overloaded; try again shortly")
                .into()),
            _ => Ok(()),
        }
    }

    /// A node that has no room for retries may still have some for first tries, but not the other way round.
    pub fn pause_if_refused(&self, answer: &Answer, was_retry: bool) {
        if let PaymentStatus::TryLater {
            reason: Delay::Overloaded,
            ..
        } = answer.status
        {
            self.paused_until()[usize::from(was_retry)..].fill(Some(Instant::now() + PAUSE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_overload_brings_a_pause_and_a_refused_retry_holds_up_no_first_try() {
        let client = Client::new("http://127.0.0.1:1").unwrap();
        let paused = || {
            [false, true].map(|it| {
                client
                    .clone()
                    .check_pause(it)
                    .is_err_and(|it| it.may_retry())
            })
        };
        let refusal = |reason| Answer {
            id: Default::default(),
            as_of: None,
            status: PaymentStatus::TryLater {
                reason,
                message: String::new(),
            },
        };
        client.pause_if_refused(&refusal(Delay::InputPending), false);
        assert_eq!(paused(), [false, false]);
        client.pause_if_refused(&refusal(Delay::Overloaded), true);
        assert_eq!(paused(), [false, true]);
        client.pause_if_refused(&refusal(Delay::Overloaded), false);
        assert_eq!(paused(), [true, true]);
        tokio::time::advance(PAUSE).await;
        assert_eq!(paused(), [false, false]);
    }
}
