//! One round of delivery: writing the bodies of leased events, starting their calls in order, and noting how those end.
//!
//! The next round begins once this one's calls have started, and each call's end is noted within half a second.
//! So a slow reply delays no other event.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trellis_ledger::Hash;

use super::Webhooks;
use super::fates::{Fates, Place};
use super::leases::{LEASE_TIME, Leases};
use crate::books::{Body, Books, Fate, Happenings, Leased, Run};
use crate::clock::{millis, now_ms, timestamp};
use crate::config::MAX_BATCH_SIZE;
use crate::database;
use crate::metrics::{Metrics, Stage};

const CALLS_IN_A_ROUND: usize = 2_048;
const EVENTS_IN_A_ROUND: usize = 16_384;
const CALLS_AT_ONCE: usize = 64;
/// Each takes a thread and a connection to the database.
const WRITERS_AT_ONCE: usize = 6;
/// A round starts its calls within this time of its first, and gives back the events that it has not come to. No call is cut
/// short, or a back end that answers in time could be sent the same events for ever.
const STARTING_TIME: Duration = Duration::from_secs(1);
/// The pause doubles with each failure (exponential backoff).
pub const FIRST_PAUSE: Duration = Duration::from_secs(1);
pub const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Events that lack a partner's details follow the rest of their run if those come within this time, and else are given back.
const DETAILS_TIME: Duration = Duration::from_secs(1);
const DETAILS_PAUSE: Duration = Duration::from_millis(100);
/// This wait takes no query.
const PAYEE_PAUSE: Duration = Duration::from_millis(10);

pub struct Courier {
    webhooks: Arc<Webhooks>,
    books: Arc<Books>,
    metrics: Arc<Metrics>,
    leases: Leases,
    lines: Arc<Semaphore>,
}

/// An event on its way.
struct Letter {
    place: Place,
    id: String,
    text: String,
}

impl Letter {
    fn new(run: &Run, place: Place, text: String) -> Letter {
        let id = run.id_at(place.1);
        Letter { place, id, text }
    }
}

/// What an event's body waits for.
enum Awaited {
    /// See [`Body::Early`].
    Recall(Option<Hash>),
    /// That of these details.
    Payee(Hash),
}

struct Round {
    fates: Arc<Fates>,
    calls: JoinSet<()>,
}

impl Round {
    /// Those of the `places` to which the `call` gives no fate are given back.
    fn start(
        &mut self,
        places: Vec<Place>,
        call: impl Future<Output = Vec<(Place, Fate)>> + Send + 'static,
    ) {
        let fates = self.fates.clone();
        fates.start(places.iter().copied());
        let untried = Fate::Untried { due_ms: now_ms() };
        self.calls.spawn(async move {
            let given = call.await;
            fates.end(places.into_iter().map(|it| (it, untried)).chain(given));
        });
    }
}

impl Courier {
    pub fn new(webhooks: Arc<Webhooks>, books: Arc<Books>, metrics: Arc<Metrics>) -> Arc<Courier> {
        Arc::new(Courier {
            leases: Leases::new(books.clone()),
            webhooks,
            books,
            metrics,
            lines: Semaphore::new(CALLS_AT_ONCE).into(),
        })
    }

    /// Says whether another could be started at once.
    pub async fn start_round(self: &Arc<Self>) -> database::Result<bool> {
        let most_events =
            (CALLS_IN_A_ROUND * self.webhooks.batch_size.unwrap_or(1)).min(EVENTS_IN_A_ROUND);
        let Leased {
            runs: leased,
            has_more,
        } = self.leases.take(most_events).await?;
        if leased.is_empty() {
            return Ok(has_more);
        }
        let (fates, leased_ms) = (Arc::new(Fates::new(leased)), now_ms());
        let mut round = Round {
            fates: fates.clone(),
            calls: JoinSet::new(),
        };
        let (courier, held) = (self.clone(), fates.clone());
        tokio::spawn(async move { courier.leases.hold(&held).await });
        let has_started_all = self.start_calls(&mut round, &fates.runs).await;
        fates.give_back(leased_ms);
        tokio::spawn(async move {
            round.calls.join_all().await;
            round.fates.all_ended.notify_one();
        });
        // What is given back must go ahead of later events.
        if !matches!(has_started_all, Ok(true)) {
            self.leases.note(&fates).await?;
        }
        Ok(!has_started_all? || has_more)
    }

    /// Says whether it has come to every event.
    async fn start_calls(
        self: &Arc<Self>,
        round: &mut Round,
        leased: &[Run],
    ) -> database::Result<bool> {
        let happenings = Arc::new(self.books.happenings(leased).await?);
        let write = async |books: Arc<Books>, runs: Vec<Run>, happenings: Arc<Happenings>| {
            books.write_bodies(&runs, &happenings).await
        };
        let mut written = stream::iter(in_groups(leased.to_vec()))
            .map(|runs| tokio::spawn(write(self.books.clone(), runs, happenings.clone())))
            .buffered(WRITERS_AT_ONCE);
        let (mut runs, mut last_start) = (leased.iter().enumerate(), None);
        while let Some(group) = written.next().await {
            let last_start = *last_start.get_or_insert_with(|| Instant::now() + STARTING_TIME);
            for (bodies, (number, run)) in
                group.expect("no writer panics")?.into_iter().zip(&mut runs)
            {
                let (mut letters, mut early) = (Vec::new(), Vec::new());
                for (place, body) in bodies.into_iter().enumerate() {
                    match body {
                        Body::Whole(text) => letters.push(Letter::new(run, (number, place), text)),
                        Body::Early(_, transfer) => {
                            early.push(((number, place), Awaited::Recall(transfer)))
                        }
                        Body::Unnamed(details) => {
                            early.push(((number, place), Awaited::Payee(details)))
                        }
                        Body::Missing => {
                            let due_ms = now_ms() + millis(LEASE_TIME);
                            round
                                .fates
                                .end([((number, place), Fate::Untried { due_ms })]);
                        }
                    }
                }
                if !early.is_empty() {
                    let places = early.iter().map(|(place, _)| *place).collect();
                    let later = self
                        .clone()
                        .follow_up(run.clone(), early, happenings.clone());
                    round.start(places, async { later.await.unwrap_or_default() });
                }
                for call in self.in_calls(letters) {
                    let line = timeout_at(last_start, self.lines.clone().acquire_owned()).await;
                    if Instant::now() >= last_start {
                        return Ok(false);
                    }
                    let (courier, attempts) = (self.clone(), run.attempts);
                    round.start(call.iter().map(|it| it.place).collect(), async move {
                        let _line = line;
                        courier.call(call, attempts).await
                    });
                }
            }
        }
        Ok(true)
    }

    /// Sends the `early` events of a run once their details have come.
    async fn follow_up(
        self: Arc<Self>,
        run: Run,
        early: Vec<(Place, Awaited)>,
        happenings: Arc<Happenings>,
    ) -> database::Result<Vec<(Place, Fate)>> {
        let (places, awaited): (Vec<_>, Vec<_>) = early.into_iter().unzip();
        self.await_details(awaited).await?;
        let events = Vec::from_iter(places.iter().map(|it| run.part(it.1, 1)));
        let bodies = self.books.write_bodies(&events, &happenings).await?;
        let letters =
            (places.into_iter().zip(bodies.into_iter().flatten())).filter_map(|it| match it {
                (place, Body::Whole(text)) => Some(Letter::new(&run, place, text)),
                _ => None,
            });
        let call = async |letters| match timeout(STARTING_TIME, self.lines.acquire()).await {
            Ok(_line) => self.call(letters, run.attempts).await,
            Err(_) => Vec::new(),
        };
        let calls = Vec::from_iter(self.in_calls(letters.collect()).into_iter().map(call));
        Ok(join_all(calls).await.concat())
    }

    async fn await_details(&self, awaited: Vec<Awaited>) -> database::Result<()> {
        let (mut unnamed, mut recalled, began) = (Vec::new(), Vec::new(), Instant::now());
        for it in awaited {
            match it {
                Awaited::Recall(transfer) => recalled.push(transfer),
                Awaited::Payee(details) => unnamed.push(details),
            }
        }
        while !recalled.is_empty() && began.elapsed() < DETAILS_TIME {
            sleep(DETAILS_PAUSE).await;
            let transfers = recalled.iter().flatten().copied().collect();
            if self.books.being_recalled(transfers).await?.is_empty() {
                break;
            }
        }
        for details in unnamed {
            while self.books.awaits_payee(details) && began.elapsed() < DETAILS_TIME {
                sleep(PAYEE_PAUSE).await;
            }
        }
        Ok(())
    }

    fn in_calls(&self, letters: Vec<Letter>) -> Vec<Vec<Letter>> {
        let (size, mut letters) = (self.webhooks.batch_size.unwrap_or(1), letters.into_iter());
        Vec::from_iter(
            (0..letters.len().div_ceil(size)).map(|_| letters.by_ref().take(size).collect()),
        )
    }

    /// The client gives up after `REPLY_TIME`.
    async fn call(&self, mut letters: Vec<Letter>, attempts: u32) -> Vec<(Place, Fate)> {
        let (webhooks, count) = (&self.webhooks, letters.len());
        let (id, body) = match webhooks.batch_size {
            Some(_) => batch(&letters),
            None => (letters[0].id.clone(), std::mem::take(&mut letters[0].text)),
        };
        let call = webhooks.caller.post(&webhooks.url, &id, body);
        let Err(failure) = self.metrics.time(Stage::Webhook, call).await else {
            self.metrics.webhooks_taken.inc_by(count as u64);
            return letters.iter().map(|it| (it.place, Fate::Taken)).collect();
        };
        self.metrics.webhooks_failed.inc_by(count as u64);
        (webhooks.failed_events).note("a webhook was not taken", &letters[0].id, &failure);
        // Halving is progress, so good events do not wait ever longer for it.
        let attempts = if failure.wants_less && count > 1 {
            1
        } else {
            attempts
        };
        let pause = FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(attempts.saturating_sub(1)));
        let due_ms = now_ms() + millis(pause.max(failure.retry_after).min(LONGEST_PAUSE));
        // Events that are due at different times are different runs, and so never share a batch again.
        let fate = |(number, it): (usize, &Letter)| {
            let due_ms = due_ms + u64::from(failure.wants_less && 2 * number >= count);
            (it.place, Fate::Failed { due_ms })
        };
        letters.iter().enumerate().map(fate).collect()
    }
}

/// Short runs share their queries.
fn in_groups(runs: Vec<Run>) -> Vec<Vec<Run>> {
    let (mut groups, mut events) = (Vec::<Vec<Run>>::new(), 0);
    for run in runs {
        events += run.events as usize;
        match groups.last_mut() {
            Some(group) if events <= MAX_BATCH_SIZE => group.push(run),
            _ => {
                events = run.events as usize;
                groups.push(vec![run]);
            }
        }
    }
    groups
}

/// Its id and its body. The id follows from its events' ids, so a back end that drops calls with a known id loses none.
fn batch(letters: &[Letter]) -> (String, String) {
    let (mut ids, time) = (Sha256::new(), timestamp(now_ms()));
    let mut body = format!(r#"{{"type":"batch","timestamp":"{time}","data":["#);
    body.reserve(
        letters
            .iter()
            .map(|it| it.id.len() + it.text.len() + r#""id":"",,]}"#.len())
            .sum(),
    );
    for Letter { id, text, .. } in letters {
        ids.update(id);
        body.extend([r#"{"id":""#, id, r#"","#, text.trim_start_matches('{'), ","]);
    }
    body.pop();
    (
        format!("batch_{}", hex::encode(&ids.finalize()[..16])),
        body + "]}",
    )
}
