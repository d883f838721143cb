//! Works through the queue of webhooks in rounds, and has the account's log say how far that has come.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_books::records::Setting;
use trellis_books::{Authority, Change, Request};

use super::Webhooks;
use super::leases::LEASE_TIME;
use super::round::{Courier, FIRST_PAUSE, LONGEST_PAUSE};
use crate::books::Books;
use crate::clock::{millis, now_ms};
use crate::database::DatabaseError;
use crate::http::REPLY_TIME;
use crate::intake::{Intake, grounds};
use crate::metrics::Metrics;

/// While no ledger brings events, it looks this often for events that have fallen due.
const RECHECK: Duration = Duration::from_millis(500);
/// Were it done in every round, two gateways whose clocks differ would call a failing receiver without a pause.
const RECALL_EVERY: Duration = Duration::from_secs(60);
/// Rebuilt books send about this much of history again. Each mark takes a few bytes of an append.
const MARK_EVERY: Duration = Duration::from_secs(10);

impl Webhooks {
    pub async fn deliver(self: Arc<Self>, books: Arc<Books>, metrics: Arc<Metrics>) -> Infallible {
        let (courier, mut recall_at) = (Courier::new(self, books.clone(), metrics), Instant::now());
        // The last ledger that a round has seen in memory, unless that round has left work.
        let mut seen = None;
        loop {
            if recall_at <= Instant::now() {
                recall_at = Instant::now() + RECALL_EVERY;
                let latest_ms = now_ms() + millis(LONGEST_PAUSE + LEASE_TIME);
                if let Err(error) = books.recall_webhooks(now_ms(), latest_ms).await {
                    tracing::warn!(%error, "cannot look for webhooks that a wrong clock has put off");
                }
            }
            let (mut posted, mut saved) = (books.in_memory(), books.postings());
            let last = posted.borrow().last.sequence;
            let has_news = |seen, last| last != seen && books.may_have_events_after(seen);
            let round = async {
                let is_due = seen.is_none_or(|seen| has_news(seen, last))
                    || books.are_webhooks_due(now_ms()).await?;
                Ok(is_due && courier.start_round().await?)
            };
            let has_more = round.await;
            seen = matches!(has_more, Ok(false)).then_some(last);
            match has_more {
                Ok(true) => continue,
                Ok(false) | Err(DatabaseError::Behind) => {}
                Err(error) => tracing::warn!(%error, "cannot work on the queue of webhooks"),
            }
            tokio::select! {
                _ = async { posted.wait_for(|it| has_news(last, it.last.sequence)).await.is_ok() } => {}
                _ = saved.changed(), if !books.has_all_news() => {}
                () = sleep(RECHECK) => {}
            }
        }
    }
}

/// So that books which are rebuilt do not send all of history again.
pub async fn record_deliveries(books: Arc<Books>, intake: Intake) -> Infallible {
    // The first mark does not wait, since it also tells restored twins that the firm has a webhook.
    while !books.has_delivery_mark().await.unwrap_or(false) {
        if books.skip_quiet_ledgers().await.is_ok() {
            record_mark(&books, &intake).await;
        }
        sleep(RECHECK).await;
    }
    loop {
        sleep(MARK_EVERY).await;
        record_mark(&books, &intake).await;
    }
}

/// If this fails, so do payments, and those say why. The next mark makes up for it.
async fn record_mark(books: &Books, intake: &Intake) {
    if let Ok(Some(mark)) = books.next_delivery_mark().await {
        let request = Request::Change {
            change: Change::Setting(Setting::Delivered(mark)),
            since: books.postings().borrow().last.sequence,
        };
        let (own, deadline) = (grounds(Authority::Gateway), Instant::now() + REPLY_TIME);
        let _ = intake.ask(request, &own, deadline).await;
    }
}

/// Tells a gateway from its twins, and stays the same when it starts again.
pub fn gateway_name(listen: SocketAddr) -> String {
    format!("{listen} on {}", whoami::hostname().unwrap_or_default())
}

/// For a gateway with a `[webhook]`. It says so again and again, since a restore can lose that.
pub async fn heed_events(books: Arc<Books>, gateway: String) -> Infallible {
    loop {
        sleep(FIRST_PAUSE).await;
        // If this fails, so does delivery, which says why.
        let _ = books.heed_events(&gateway, now_ms()).await;
    }
}

/// For a gateway with no `[webhook]`, so that one which is added later does not get all of history.
pub async fn pass_over_events(books: Arc<Books>, gateway: String) -> Infallible {
    let mut has_warned = false;
    loop {
        match books
            .pass_over_events(&gateway, books.proven_time_ms())
            .await
        {
            Ok(Some(sender)) if !has_warned => {
                has_warned = true;
                tracing::warn!(
                    sender,
                    "this gateway has no [webhook] and a twin has one, so events are kept for that twin"
                );
            }
            Ok(_) | Err(DatabaseError::Behind) => {}
            Err(error) => tracing::warn!(%error, "cannot note that events get no webhooks"),
        }
        sleep(FIRST_PAUSE).await;
    }
}
