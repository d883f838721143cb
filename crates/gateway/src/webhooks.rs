//! Calls the firm's own back end, by the Standard Webhooks convention.
//!
//! An event is written in the transaction that it tells of, and leaves the queue once it has been taken. So each arrives at
//! least once, always with the same `webhook-id`, and in no particular order.

mod failure;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use standardwebhooks::{HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP};
use tokio::time::{Instant, timeout};

use self::failure::{Failure, FailureLog};
use crate::books::{Books, EventRow};
use crate::clock::{millis, now_ms, timestamp};
use crate::follower::Feed;
use crate::http::{MAX_BODY_BYTES, REPLY_TIME};
use crate::metrics::Metrics;
use crate::model::{Event, Screening};
use crate::{SetupError, config, database};

const EVENTS_IN_A_ROUND: usize = 512;
/// For the decisions, and as many again for the other events.
const CALLS_AT_ONCE: usize = 64;
/// A round starts its calls within this time, and gives back the events that it has not come to. No call is cut short, or
/// a back end that answers in time could be sent the same events for ever.
const STARTING_TIME: Duration = Duration::from_secs(1);
/// For the calls, or for the wait for the beacon. Each ends in time to be recorded before the lease on its events does.
const ROUND_TIME: Duration = STARTING_TIME.saturating_add(REPLY_TIME);
const LEASE_TIME: Duration = ROUND_TIME.saturating_add(Duration::from_secs(4));
/// The pause doubles with each failure (exponential backoff).
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Were it done in every round, two gateways whose clocks differ would call a failing receiver without a pause.
const RECALL_EVERY: Duration = Duration::from_secs(60);
/// The events that tell of a decision which the ledger cannot show, and on which a back end may act for good.
const DECISIONS: [&str; 3] = ["payment.expired", "review.held", "review.refused"];

/// Says whether a restore that lost the decisions so far would be noticed, once it has seen to that or given up.
pub type Secure = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

enum Outcome {
    Taken,
    /// With the pause that the back end asked for.
    Failed(Duration),
    Untried,
}

/// What a round has done.
pub struct Round {
    pub taken: usize,
    untried: usize,
}

pub struct Webhooks {
    http: reqwest::Client,
    signer: standardwebhooks::Webhook,
    url: String,
    screening_url: Option<String>,
    failed_events: FailureLog,
    failed_questions: FailureLog,
}

impl Webhooks {
    pub fn new(
        config: &config::Webhook,
        screening_url: Option<String>,
        http: reqwest::Client,
    ) -> Result<Webhooks, SetupError> {
        let signer = standardwebhooks::Webhook::new(&config.secret).map_err(|_| {
            SetupError::Config("the webhook's secret must be whsec_ and base64".into())
        })?;
        Ok(Webhooks {
            http,
            signer,
            url: config.url.clone(),
            screening_url,
            failed_events: FailureLog::default(),
            failed_questions: FailureLog::default(),
        })
    }

    pub async fn deliver(
        self: Arc<Self>,
        books: Arc<Books>,
        feed: Feed,
        metrics: Arc<Metrics>,
        secure: Secure,
    ) -> Infallible {
        let mut recall_at = Instant::now();
        loop {
            if recall_at <= Instant::now() {
                recall_at = Instant::now() + RECALL_EVERY;
                let latest_ms = now_ms() + millis(LONGEST_PAUSE + LEASE_TIME);
                if let Err(error) = books.recall_postponed(now_ms(), latest_ms).await {
                    tracing::warn!(%error, "cannot look for work that a wrong clock has put off");
                }
            }
            let mut postings = feed.subscribe();
            let round = self.deliver_round(&books, &metrics, &secure).await;
            if let Err(error) = &round {
                tracing::warn!(%error, "cannot work on the queue of webhooks");
            }
            if !round.is_ok_and(|round| round.taken >= EVENTS_IN_A_ROUND / 2 || round.untried > 0) {
                let _ = timeout(FIRST_PAUSE, postings.recv()).await;
            }
        }
    }

    pub async fn deliver_round(
        &self,
        books: &Books,
        metrics: &Metrics,
        secure: &Secure,
    ) -> database::Result<Round> {
        let events = books
            .lease_events(now_ms(), now_ms() + millis(LEASE_TIME), EVENTS_IN_A_ROUND)
            .await?;
        let (decisions, others): (Vec<_>, _) = events.into_iter().partition(is_decision);
        let tell_decisions = async {
            if !decisions.is_empty() {
                // It is dropped when its time is up, since it may be holding the books' only writer.
                if timeout(ROUND_TIME, secure()).await != Ok(true) {
                    let outcomes = decisions
                        .into_iter()
                        .map(|event| (event, Outcome::Failed(Duration::ZERO)));
                    return record(books, metrics, outcomes.collect()).await;
                }
                let due_ms = now_ms() + millis(LEASE_TIME);
                books.extend_lease(&decisions, due_ms).await?;
            }
            record(books, metrics, self.tell(decisions).await).await
        };
        let tell_others = async { record(books, metrics, self.tell(others).await).await };
        // Side by side, so that the others do not wait for the beacon, nor the decisions for a slow back end.
        let (decisions, others) = tokio::join!(tell_decisions, tell_others);
        let (decisions, others) = (decisions?, others?);
        Ok(Round {
            taken: decisions.taken + others.taken,
            untried: decisions.untried + others.untried,
        })
    }

    async fn tell(&self, events: Vec<EventRow>) -> Vec<(EventRow, Outcome)> {
        let last_start = Instant::now() + STARTING_TIME;
        let call = |event: EventRow| async move {
            if Instant::now() > last_start {
                return (event, Outcome::Untried);
            }
            // The client gives up after `REPLY_TIME`.
            match self.post(&self.url, &event.id, event.body.clone()).await {
                Ok(_) => (event, Outcome::Taken),
                Err(failure) => {
                    (self.failed_events).note("a webhook was not taken", &event.id, &failure);
                    (event, Outcome::Failed(failure.retry_after))
                }
            }
        };
        let calls = stream::iter(events).map(call);
        calls.buffer_unordered(CALLS_AT_ONCE).collect().await
    }

    pub fn screens(&self) -> bool {
        self.screening_url.is_some()
    }

    /// Asks the firm's screening service. Anything but a verdict, in time and with the status 200, is no answer.
    ///
    /// A service may answer a `webhook-id` that it knows as it did before. But `id` can stand for several questions, since a
    /// request that was allowed and not signed leaves its key free. So the header covers the question too.
    pub async fn screen(
        &self,
        kind: &'static str,
        id: &str,
        data: impl Serialize,
    ) -> Option<Screening> {
        let digest = Sha256::digest(serde_json::json!([kind, data]).to_string());
        let id = format!("ask_{id}_{}", hex::encode(&digest[..16]));
        let event = Event {
            kind,
            timestamp: timestamp(now_ms()),
            data,
        };
        let body = serde_json::to_string(&event).expect("an event has only strings for keys");
        let reply = self.post(self.screening_url.as_ref()?, &id, body).await;
        let answer = reply.and_then(|(status, body)| match status {
            StatusCode::OK => serde_json::from_slice(config::without_byte_order_mark(&body))
                .map_err(|error| Failure::new(format!("its reply is no verdict: {error}"))),
            _ => Err(Failure::new(format!("it answered {status}, and not 200"))),
        });
        let what = "the screening service gave no verdict";
        (answer.inspect_err(|failure| self.failed_questions.note(what, &id, failure))).ok()
    }

    /// Returns the status of a reply that is a success, and the start of its body.
    async fn post(
        &self,
        url: &str,
        id: &str,
        body: String,
    ) -> Result<(StatusCode, Vec<u8>), Failure> {
        let seconds = (now_ms() / 1_000) as i64;
        let signature = self.signer.sign(id, seconds, body.as_bytes());
        let signature = signature.map_err(|error| Failure::new(error.to_string()))?;
        let request = self
            .http
            .post(url)
            .header(CONTENT_TYPE, "application/json")
            .header(HEADER_WEBHOOK_ID, id)
            .header(HEADER_WEBHOOK_TIMESTAMP, seconds)
            .header(HEADER_WEBHOOK_SIGNATURE, signature);
        let mut reply = request.body(body).send().await?;
        // Read to its end, so that the connection can be used again.
        let mut start = Vec::new();
        while let Ok(Some(chunk)) = reply.chunk().await {
            start.extend(chunk.iter().take(MAX_BODY_BYTES - start.len()));
        }
        if !reply.status().is_success() {
            return Err(Failure::of_reply(&reply));
        }
        Ok((reply.status(), start))
    }
}

async fn record(
    books: &Books,
    metrics: &Metrics,
    outcomes: Vec<(EventRow, Outcome)>,
) -> database::Result<Round> {
    let (mut taken, mut left, mut untried) = (Vec::new(), Vec::new(), 0);
    for (mut event, outcome) in outcomes {
        let earlier_attempts = event.attempts.saturating_sub(1);
        match outcome {
            Outcome::Taken => {
                taken.push(event);
                continue;
            }
            Outcome::Failed(asked) => {
                let pause = FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(earlier_attempts));
                event.due_ms = now_ms() + millis(pause.max(asked).min(LONGEST_PAUSE));
            }
            Outcome::Untried => {
                (event.attempts, event.due_ms) = (earlier_attempts, now_ms());
                untried += 1;
            }
        }
        left.push(event);
    }
    metrics.webhooks_taken.inc_by(taken.len() as u64);
    metrics
        .webhooks_failed
        .inc_by((left.len() - untried) as u64);
    if !taken.is_empty() || !left.is_empty() {
        books.finish_events(&taken, &left, now_ms()).await?;
    }
    let taken = taken.len();
    Ok(Round { taken, untried })
}

fn is_decision(event: &EventRow) -> bool {
    #[derive(Deserialize)]
    struct Head<'a> {
        r#type: &'a str,
    }
    serde_json::from_str(&event.body).is_ok_and(|head: Head| DECISIONS.contains(&head.r#type))
}
