//! Moves reviews along: asks the screening service about credits, and sends payments to the gate again once they have been
//! decided or can be screened. Any gateway may do either, and doing one twice is harmless.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;

use crate::books::Books;
use crate::clock::{millis, now_ms};
use crate::database;
use crate::follower::Feed;
use crate::http::REPLY_TIME;
use crate::model::{Direction, Review, Screening};
use crate::payments::Payments;
use crate::webhooks::Webhooks;

const REVIEWS_AT_ONCE: usize = 128;
const LEASE_TIME: Duration = REPLY_TIME.saturating_add(Duration::from_secs(5));
/// A person's decision comes with no ledger, and may be made at another gateway.
const RECHECK: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Reviewer {
    pub books: Arc<Books>,
    pub payments: Arc<Payments>,
    pub webhooks: Option<Arc<Webhooks>>,
    pub feed: Feed,
}

impl Reviewer {
    /// Each direction needs a loop of its own, since a payment may be waiting for a credit.
    pub async fn run(self, direction: Direction) -> Infallible {
        loop {
            let mut postings = self.feed.subscribe();
            let count = self.round(direction).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot work on the queue of reviews");
                0
            });
            if count < REVIEWS_AT_ONCE {
                let _ = timeout(RECHECK, postings.recv()).await;
            }
        }
    }

    async fn round(&self, direction: Direction) -> database::Result<usize> {
        let until_ms = now_ms() + millis(LEASE_TIME);
        let reviews = self
            .books
            .lease_reviews(direction, now_ms(), until_ms, REVIEWS_AT_ONCE)
            .await?;
        let done = join_all(reviews.into_iter().map(|review| self.work_on(review))).await;
        if !done.is_empty() {
            self.books.finish_reviews(&done, now_ms()).await?;
        }
        Ok(done.len())
    }

    async fn work_on(&self, review: Review) -> (String, Option<Screening>) {
        let answer = match (review.proposal.direction, &self.webhooks) {
            (Direction::In, Some(webhooks)) => {
                webhooks
                    .screen("credit.proposed", &review.id, &review.proposal)
                    .await
            }
            (Direction::In, None) => None,
            (Direction::Out, _) => {
                // The books have the outcome.
                let _ = self.payments.send_again(&review).await;
                None
            }
        };
        (review.id, answer)
    }
}
