//! Works through the queue of webhooks in rounds, and has the account's log say how far that has come.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use trellis_books::records::Setting;
use trellis_books::{Change, Request};

use super::Webhooks;
use crate::books::{Books, Webhook, read_head};
use crate::clock::{millis, now_ms};
use crate::database::{self, DatabaseError};
use crate::http::REPLY_TIME;
use crate::intake::Intake;
use crate::metrics::Metrics;

const EVENTS_IN_A_ROUND: usize = 2_048;
const CALLS_AT_ONCE: usize = 64;
/// A round starts its calls within this time, and gives back the events that it has not come to. No call is cut short, or
/// a back end that answers in time could be sent the same events for ever.
const STARTING_TIME: Duration = Duration::from_secs(1);
/// Every call ends in time to be noted before this does.
const LEASE_TIME: Duration = REPLY_TIME.saturating_add(Duration::from_secs(5));
/// The pause doubles with each failure (exponential backoff).
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Were it done in every round, two gateways whose clocks differ would call a failing receiver without a pause.
const RECALL_EVERY: Duration = Duration::from_secs(60);
/// Rebuilt books send about this much of history again. Each mark takes a few bytes of an append.
const MARK_EVERY: Duration = Duration::from_secs(10);

impl Webhooks {
    pub async fn deliver(self: Arc<Self>, books: Arc<Books>, metrics: Arc<Metrics>) -> Infallible {
        let mut recall_at = Instant::now();
        loop {
            if recall_at <= Instant::now() {
                recall_at = Instant::now() + RECALL_EVERY;
                let latest_ms = now_ms() + millis(LONGEST_PAUSE + LEASE_TIME);
                if let Err(error) = books.recall_webhooks(now_ms(), latest_ms).await {
                    tracing::warn!(%error, "cannot look for webhooks that a wrong clock has put off");
                }
            }
            let mut postings = books.postings();
            let round = self.deliver_round(&books, &metrics).await;
            if let Err(error) = &round {
                tracing::warn!(%error, "cannot work on the queue of webhooks");
            }
            if !round.is_ok_and(|has_more| has_more) {
                let _ = timeout(FIRST_PAUSE, postings.changed()).await;
            }
        }
    }

    /// Says whether more could be done at once.
    async fn deliver_round(&self, books: &Books, metrics: &Metrics) -> database::Result<bool> {
        let have_caught_up = match books.database.read().await {
            // Such books may still have details that were erased.
            Err(DatabaseError::Behind) => return Ok(false),
            session => books.is_recent(&read_head(&mut session?).await?),
        };
        let until_ms = now_ms() + millis(LEASE_TIME);
        let leased = books
            .lease_webhooks(now_ms(), until_ms, EVENTS_IN_A_ROUND, have_caught_up)
            .await?;
        if leased.is_empty() {
            return Ok(have_caught_up && books.has_new_events().await?);
        }
        let last_start = Instant::now() + STARTING_TIME;
        let calls = stream::iter(leased).map(|it| self.tell(it, last_start, metrics));
        let told: Vec<Webhook> = calls.buffer_unordered(CALLS_AT_ONCE).collect().await;
        books.finish_webhooks(&told, now_ms()).await?;
        Ok(true)
    }

    /// Returns it with the time at which it is due again, unless it was taken.
    async fn tell(&self, mut webhook: Webhook, last_start: Instant, metrics: &Metrics) -> Webhook {
        let earlier_attempts = webhook.attempts.saturating_sub(1);
        if Instant::now() > last_start {
            (webhook.attempts, webhook.due_ms) = (earlier_attempts, Some(now_ms()));
            return webhook;
        }
        let body = webhook.body.take().unwrap_or_default();
        // The client gives up after `REPLY_TIME`.
        webhook.due_ms = match self.post(&self.url, &webhook.id, body).await {
            Ok(_) => {
                metrics.webhooks_taken.inc();
                None
            }
            Err(failure) => {
                metrics.webhooks_failed.inc();
                (self.failed_events).note("a webhook was not taken", &webhook.id, &failure);
                let pause = FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(earlier_attempts));
                Some(now_ms() + millis(pause.max(failure.retry_after).min(LONGEST_PAUSE)))
            }
        };
        webhook
    }
}

/// So that books which are rebuilt do not send all of history again.
pub async fn record_deliveries(books: Arc<Books>, intake: Intake) -> Infallible {
    loop {
        sleep(MARK_EVERY).await;
        // If this fails, so do payments, and those say why. The next mark makes up for it.
        if let Ok(Some(mark)) = books.next_delivery_mark().await {
            let request = Request::Change {
                change: Change::Setting(Setting::Delivered(mark)),
                since: books.postings().borrow().last.sequence,
            };
            let _ = intake.ask(request, Instant::now() + REPLY_TIME).await;
        }
    }
}

/// For a gateway with no `[webhook]`, so that one which is added later does not get all of history.
pub async fn pass_over_events(books: Arc<Books>) -> Infallible {
    loop {
        if let Err(error) = books.pass_over_events(now_ms()).await {
            tracing::warn!(%error, "cannot note that events get no webhooks");
        }
        sleep(FIRST_PAUSE).await;
    }
}
