//! Moves reviews along: asks the screening service until it answers, and makes the payments that have been allowed. Any
//! gateway may do either, and doing one twice is harmless.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::books::{Books, LONGEST_PAUSE_MS, ReviewWork};
use crate::clock::{millis, now_ms};
use crate::config::Scope;
use crate::database;
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::model::{PaymentKind, PaymentStatus, Review, ReviewState, Screening, read_id, to_text};
use crate::orders::Orders;
use crate::payouts::Payouts;
use crate::remittances::Remittances;

const QUESTIONS_AT_ONCE: usize = 256;
/// Those that wait for a ledger.
const REVIEWS_AT_ONCE: usize = 8_192;
const LEASE_TIME: Duration = REPLY_TIME.saturating_add(Duration::from_secs(5));
/// Leases and pauses end with no ledger.
const RECHECK: Duration = Duration::from_secs(1);
/// Reviews that end within this time of each other share a statement.
const GATHERING_TIME: Duration = Duration::from_millis(5);
const LOST_SENDER: &str =
    "What the sender's firm said of it was lost in a restore, or erased, so it cannot be screened.";
const ERASED_REQUEST: &str = "Its request was erased, so it cannot be screened.";

#[derive(Clone)]
pub struct Reviewer {
    pub books: Arc<Books>,
    pub orders: Arc<Orders>,
    pub payouts: Arc<Payouts>,
    pub remittances: Arc<Remittances>,
}

#[derive(Default)]
struct Working {
    asking: JoinSet<(ReviewWork, Review, Option<Screening>)>,
    /// Each says whether its work is done.
    recording: JoinSet<(ReviewWork, bool)>,
}

impl Reviewer {
    pub async fn run(self) -> Infallible {
        let (mut working, mut postings) = (Working::default(), self.books.postings());
        loop {
            let mut outcome = self.start_due(&mut working).await;
            let (mut asked, mut ended) = (None, None);
            tokio::select! {
                Some(first) = working.asking.join_next() => asked = Some(first),
                Some(first) = working.recording.join_next() => ended = Some(first),
                _ = timeout(RECHECK, postings.changed()) => {}
            }
            // The others are not waited for, since one may get no answer.
            sleep(GATHERING_TIME).await;
            while let Some(next) = asked.take().or_else(|| working.asking.try_join_next()) {
                let (work, review, answer) = next.expect("no question panics");
                working
                    .recording
                    .spawn(self.clone().record(work, review, answer));
            }
            let (mut done, mut postponed) = (Vec::new(), Vec::new());
            while let Some(next) = ended.take().or_else(|| working.recording.try_join_next()) {
                let (work, is_done) = next.expect("no review panics");
                if is_done { &mut done } else { &mut postponed }.push(work);
            }
            if done.len() + postponed.len() > 0 {
                outcome = outcome.and(self.books.end_review_leases(&done, &postponed).await);
            }
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot work on the queue of reviews");
            }
        }
    }

    /// Books that are catching up pass through reviews that have long been decided.
    async fn start_due(&self, working: &mut Working) -> database::Result<()> {
        let room = (QUESTIONS_AT_ONCE - working.asking.len())
            .min(REVIEWS_AT_ONCE.saturating_sub(working.recording.len()));
        if room == 0 || !self.books.has_compliance() || self.books.check_ready().await.is_err() {
            return Ok(());
        }
        let due = self
            .books
            .lease_reviews(now_ms(), now_ms() + millis(LEASE_TIME), room);
        for (work, review) in due.await? {
            let orders = self.orders.clone();
            working.asking.spawn(async move {
                let answer = match review.state == ReviewState::Screening && is_whole(&review) {
                    true => orders.question(&review.id, &review.proposal).await,
                    false => None,
                };
                (work, review, answer)
            });
        }
        Ok(())
    }

    /// Work that is not done falls due again after a quarter of the review's age.
    async fn record(
        self,
        mut work: ReviewWork,
        review: Review,
        answer: Option<Screening>,
    ) -> (ReviewWork, bool) {
        let is_done = match (review.state, answer) {
            (state, _) if state != work.state => true,
            (_, Some(answer)) => self.orders.note_screening(&review.id, answer).await.is_ok(),
            (ReviewState::Allowed, _) => match self.send_again(&review).await {
                Ok(is_final) => is_final,
                Err(error) if error.code == ErrorCode::Unauthorized => {
                    self.orders.refuse_as_revoked(&review.id).await.is_ok()
                }
                Err(error) => !error.retry,
            },
            _ if is_whole(&review) => false,
            // A request that was only lost comes back when the back end sends it again, or its payout does.
            _ if review.proposal.subject.is_null() => {
                let _ = self.payouts.remind_review(&review.id).await;
                matches!(self.books.has_erased_request(&review.id).await, Ok(true))
                    && (self
                        .orders
                        .hold_for_a_person(&review.id, ERASED_REQUEST.into())
                        .await)
                        .is_ok()
            }
            _ if !self.has_lost_details(&review).await.unwrap_or(false) => false,
            _ => self
                .orders
                .hold_for_a_person(&review.id, LOST_SENDER.into())
                .await
                .is_ok(),
        };
        let age_ms = now_ms().saturating_sub(review.decided_ms.unwrap_or(review.opened_ms));
        work.due_ms = now_ms() + (age_ms / 4).clamp(millis(RECHECK), LONGEST_PAUSE_MS);
        (work, is_done)
    }

    /// Whether it still lacks what a restore has lost, and the sender's firm is no longer expected to give that back.
    async fn has_lost_details(&self, review: &Review) -> Reply<bool> {
        let transfer = review.proposal.subject["ledger_payment"]
            .as_str()
            .and_then(|it| it.parse().ok());
        let awaited = self.books.being_recalled(Vec::from_iter(transfer)).await?;
        // Details that have come since `review` was read are not awaited either, so it is read again after that question.
        Ok(awaited.is_empty() && !is_whole(&self.books.review(&review.id).await?))
    }

    /// Sends the request of a payment that was held, just as its back end could. If a restore has lost the request, this ends
    /// in `bad_request`, and the payment waits for the back end. Returns whether its answer is final.
    async fn send_again(&self, review: &Review) -> Reply<bool> {
        fn read<T: DeserializeOwned>(value: &Value) -> Reply<T> {
            T::deserialize(value).map_err(|error| ErrorCode::BadRequest.because(error))
        }
        let key = review.idempotency_key.as_deref().unwrap_or_default();
        let case = (review.proposal.subject["recall"].as_str()).and_then(|it| read_id("rec_", it));
        let scope = match self.books.owner_of_key(key).await? {
            Some(_) => Scope::Treasury,
            None if case.is_some() => Scope::Review,
            None => Scope::Pay,
        };
        let name = review.token.as_deref().unwrap_or_default();
        let token = &scope.held_by(&to_text("a token's name", name)?);
        self.orders.check_asked_for(token, review).await?;
        let (subject, wait) = (&review.proposal.subject, Duration::ZERO);
        let payment = match read(&review.proposal.kind.as_str().into())? {
            _ if subject["request"]["qr"].is_string() => {
                self.remittances
                    .pay_request(token, key, read(&subject["request"])?, wait)
                    .await
            }
            PaymentKind::Hold => {
                return self
                    .orders
                    .hold(token, key, &read(subject)?)
                    .await
                    .map(|_| true);
            }
            PaymentKind::Capture => {
                let (hold, request): (String, _) =
                    (read(&subject["capture_of"])?, read(&subject["request"])?);
                self.orders.capture(token, key, &hold, &request).await
            }
            PaymentKind::Remittance => {
                self.remittances
                    .remit(token, key, read(subject)?, wait)
                    .await
            }
            PaymentKind::Refund => {
                let (reference, request): (String, _) =
                    (read(&subject["refund_of"])?, read(&subject["request"])?);
                self.remittances
                    .send_back(token, key, &reference, &request, case, wait)
                    .await
            }
            _ => self.orders.pay(token, key, &read(subject)?, wait).await,
        };
        Ok(payment?.status != PaymentStatus::Pending)
    }
}

/// The screening service must never allow what it has seen only a part of.
fn is_whole(Review { proposal, .. }: &Review) -> bool {
    let lacks_sender =
        proposal.kind == "remittance_received" && proposal.subject["ivms101"].is_null();
    !proposal.subject.is_null() && !lacks_sender && proposal.subject["details_lost"] != true
}
