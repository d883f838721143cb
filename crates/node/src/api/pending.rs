//! Which requests are waiting for each pending payment, and how long confirmations have been taking.
//!
//! When a ledger closes, the replica's thread only queues one list of answers. The API's thread then wakes each request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use smallvec::SmallVec;
use tokio::time::Instant;
use trellis_client::api::Wait;
use trellis_ledger::Hash;
use trellis_replica::{Answer, TryLater};

use crate::Metrics;
use crate::answer_queue::{AnswerEvent, AnswerQueue, InitialStatus, StatusUpdate, Subscriber};

/// Any more subscribers are told "try later", though their payments stay pending.
const MAX_WAITERS: usize = 262_144;
/// How often subscribers whose requests have ended are removed.
const SWEEP_GAP: Duration = Duration::from_secs(5);
/// How many of the latest confirmation times a node's status sums up.
const LATEST_WAITS: usize = 1_000;

struct Pending {
    submitted: Option<Instant>,
    subscribers: SmallVec<[Subscriber; 1]>,
}

struct PendingPayments {
    /// Mirrors the replica's pending payments, each of which it will resolve.
    pending: HashMap<Hash, Pending>,
    waiters: usize,
    waiters_gauge: Gauge,
    times: Arc<ConfirmationTimes>,
}

pub(super) fn start(metrics: &Metrics, answers: Arc<AnswerQueue>) -> Arc<ConfirmationTimes> {
    let histogram = Histogram::new([
        0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 5.0, 7.5, 10.0, 20.0, 60.0,
    ]);
    let (times, waiters_gauge) = (
        Arc::new(ConfirmationTimes {
            histogram,
            latest_ms: Mutex::default(),
            new: AtomicUsize::new(0),
        }),
        Gauge::default(),
    );
    metrics.register(
        "confirm_seconds",
        "Time from this node's accepting a payment to its confirmation",
        times.histogram.clone(),
    );
    metrics.register(
        "api_waiters",
        "Pending payments that a request is waiting on",
        waiters_gauge.clone(),
    );
    let mut payments = PendingPayments {
        pending: HashMap::new(),
        waiters: 0,
        waiters_gauge,
        times: times.clone(),
    };
    tokio::spawn(async move {
        let mut swept = Instant::now();
        loop {
            let events = answers.take_all().await;
            let now = Instant::now();
            if now - swept >= SWEEP_GAP {
                swept = now;
                payments.sweep();
            }
            for event in events {
                match event {
                    AnswerEvent::Initial {
                        statuses,
                        submitted,
                    } => payments.subscribe(statuses, submitted),
                    AnswerEvent::Resolved(answers) => payments.resolve(answers, now),
                }
            }
            payments.waiters_gauge.set(payments.waiters as i64);
        }
    });
    times
}

impl PendingPayments {
    fn subscribe(&mut self, statuses: Vec<InitialStatus>, submitted: Option<Instant>) {
        for InitialStatus {
            id,
            update,
            subscriber,
        } in statuses
        {
            if !update.is_pending() {
                subscriber.send(update);
                continue;
            }
            let pending = self.pending.entry(id).or_insert(Pending {
                submitted,
                subscribers: SmallVec::new(),
            });
            if subscriber.waits_until.is_some() && self.waiters >= MAX_WAITERS {
                subscriber.send(StatusUpdate::try_later(TryLater::Overloaded));
                continue;
            }
            subscriber.send(update);
            if subscriber.waits_until.is_some() {
                pending.subscribers.push(subscriber);
                self.waiters += 1;
            }
        }
    }

    fn resolve(&mut self, answers: Vec<(Hash, Answer)>, now: Instant) {
        let mut waits = Vec::with_capacity(answers.len());
        for (id, answer) in answers {
            let Some(Pending {
                submitted,
                subscribers,
            }) = self.pending.remove(&id)
            else {
                continue;
            };
            self.waiters -= subscribers.len();
            subscribers
                .iter()
                .for_each(|subscriber| subscriber.send(StatusUpdate::Answer(answer)));
            if let (Answer::Confirmed { .. }, Some(submitted)) = (answer, submitted) {
                waits.push(now - submitted);
            }
        }
        self.times.record(&waits);
    }

    fn sweep(&mut self) {
        self.pending.values_mut().for_each(|pending| {
            pending
                .subscribers
                .retain(|subscriber| !subscriber.updates.is_closed())
        });
        self.waiters = self
            .pending
            .values()
            .map(|pending| pending.subscribers.len())
            .sum();
    }
}

pub(crate) struct ConfirmationTimes {
    histogram: Histogram,
    /// Newest first.
    latest_ms: Mutex<VecDeque<u64>>,
    /// How many have been recorded since `take_new`.
    new: AtomicUsize,
}

impl ConfirmationTimes {
    fn record(&self, waits: &[Duration]) {
        waits
            .iter()
            .for_each(|wait| self.histogram.observe(wait.as_secs_f64()));
        let mut latest_ms = self.latest_ms.lock();
        for wait in &waits[waits.len().saturating_sub(LATEST_WAITS)..] {
            latest_ms.truncate(LATEST_WAITS - 1);
            latest_ms.push_front(wait.as_millis() as u64);
        }
        self.new.fetch_add(waits.len(), Ordering::Relaxed);
    }

    /// The times since the last call, or the latest of them if there were many.
    pub fn take_new(&self) -> Vec<u64> {
        let latest_ms = self.latest_ms.lock();
        latest_ms
            .iter()
            .take(self.new.swap(0, Ordering::Relaxed))
            .copied()
            .collect()
    }

    /// `None` before the first confirmation.
    pub fn summary(&self) -> Option<Wait> {
        summarize(self.latest_ms.lock().clone().into())
    }
}

/// `None` if there are no times.
pub(super) fn summarize(times_ms: Vec<u64>) -> Option<Wait> {
    let mut sorted = times_ms;
    sorted.sort_unstable();
    let percentile = |percent: usize| sorted.get(sorted.len() * percent / 100).copied();
    Some(Wait {
        payments: sorted.len() as u32,
        p50_ms: percentile(50)?,
        p99_ms: percentile(99)?,
    })
}
