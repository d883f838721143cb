//! Moves reviews along: asks the screening service about credits, and sends payments to the gate again once they have been
//! decided or can be screened. Any gateway may do either, and doing one twice is harmless.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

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
/// Reviews that end within this time of each other are recorded in one transaction.
const GATHERING_TIME: Duration = Duration::from_millis(5);

/// Each gives a review's id, and what the screening service said of it.
type Working = JoinSet<(String, Option<Screening>)>;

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
        let mut working = Working::new();
        loop {
            let mut postings = self.feed.subscribe();
            let mut outcome = self.start_due(direction, &mut working).await;
            tokio::select! {
                Some(first) = working.join_next() => {
                    // The others are not waited for, since one may get no answer.
                    sleep(GATHERING_TIME).await;
                    let ended = std::iter::from_fn(|| working.try_join_next()).chain([first]);
                    let done = Vec::from_iter(ended.map(|done| done.expect("a review never panics")));
                    outcome = outcome.and(self.books.finish_reviews(&done, now_ms()).await);
                }
                _ = timeout(RECHECK, postings.recv()) => {}
            }
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot work on the queue of reviews");
            }
        }
    }

    async fn start_due(&self, direction: Direction, working: &mut Working) -> database::Result<()> {
        let (until_ms, room) = (
            now_ms() + millis(LEASE_TIME),
            REVIEWS_AT_ONCE - working.len(),
        );
        let due = self
            .books
            .lease_reviews(direction, now_ms(), until_ms, room);
        for review in due.await? {
            let reviewer = self.clone();
            working.spawn(async move { reviewer.work_on(review).await });
        }
        Ok(())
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
