//! The waiting room: who is to be told when a pending payment is settled.
//!
//! When a ledger closes, the replica's thread only queues one list. The API's thread then wakes each inquiry.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tokio::time::Instant;
use trellis_client::api::Wait;
use trellis_ledger::Hash;
use trellis_replica::{Answer, TryLater};

use super::door::{Door, Event};
use super::{Asker, Word};
use crate::Metrics;

/// Any more hear "try later", though their payments go on.
const MAX_WAITERS: usize = 262_144;
/// How often those who have stopped waiting are shown out.
const SWEEP_GAP: Duration = Duration::from_secs(5);
/// How many of the latest waits a node's status sums up.
const LATEST_WAITS: usize = 1_000;

struct Pending {
    submitted: Option<Instant>,
    askers: Vec<Asker>,
}

struct Room {
    /// Mirrors the replica's pending payments, each of which gets a last word.
    pending: HashMap<Hash, Pending>,
    waiters: usize,
    waiters_gauge: Gauge,
    waits: Arc<Waits>,
}

pub(super) fn start(metrics: &Metrics, door: Arc<Door>) -> Arc<Waits> {
    let histogram = Histogram::new([
        0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 5.0, 7.5, 10.0, 20.0, 60.0,
    ]);
    let (waits, waiters_gauge) = (
        Arc::new(Waits {
            histogram,
            latest_ms: Mutex::default(),
        }),
        Gauge::default(),
    );
    metrics.register(
        "confirm_seconds",
        "From taking a payment on to its confirmation",
        waits.histogram.clone(),
    );
    metrics.register(
        "api_waiters",
        "Clients' payments that wait for their answers",
        waiters_gauge.clone(),
    );
    let mut room = Room {
        pending: HashMap::new(),
        waiters: 0,
        waiters_gauge,
        waits: waits.clone(),
    };
    tokio::spawn(async move {
        let mut swept = Instant::now();
        loop {
            let events = door.open().await;
            let now = Instant::now();
            if now - swept >= SWEEP_GAP {
                swept = now;
                room.sweep();
            }
            for event in events {
                match event {
                    Event::First { words, submitted } => room.first_words(words, submitted),
                    Event::Last(answers) => room.last_words(answers, now),
                }
            }
            room.waiters_gauge.set(room.waiters as i64);
        }
    });
    waits
}

impl Room {
    fn first_words(&mut self, words: Vec<(Hash, Word, Asker)>, submitted: Option<Instant>) {
        for (id, word, asker) in words {
            if !word.is_pending() {
                asker.tell(word);
                continue;
            }
            let pending = self.pending.entry(id).or_insert(Pending {
                submitted,
                askers: Vec::with_capacity(1),
            });
            if asker.waits_until.is_some() && self.waiters >= MAX_WAITERS {
                asker.tell(Word::Answer(Answer::TryLater(TryLater::Overloaded)));
                continue;
            }
            asker.tell(word);
            if asker.waits_until.is_some() {
                pending.askers.push(asker);
                self.waiters += 1;
            }
        }
    }

    fn last_words(&mut self, answers: Vec<(Hash, Answer)>, now: Instant) {
        for (id, answer) in answers {
            let Some(Pending { submitted, askers }) = self.pending.remove(&id) else {
                continue;
            };
            self.waiters -= askers.len();
            askers
                .iter()
                .for_each(|asker| asker.tell(Word::Answer(answer)));
            if let (Answer::Confirmed { .. }, Some(submitted)) = (answer, submitted) {
                self.waits.record(now - submitted);
            }
        }
    }

    fn sweep(&mut self) {
        self.pending
            .values_mut()
            .for_each(|pending| pending.askers.retain(|asker| !asker.words.is_closed()));
        self.waiters = self
            .pending
            .values()
            .map(|pending| pending.askers.len())
            .sum();
    }
}

pub(super) struct Waits {
    histogram: Histogram,
    latest_ms: Mutex<VecDeque<u64>>,
}

impl Waits {
    fn record(&self, wait: Duration) {
        self.histogram.observe(wait.as_secs_f64());
        let mut latest_ms = self.latest_ms.lock();
        latest_ms.truncate(LATEST_WAITS - 1);
        latest_ms.push_front(wait.as_millis() as u64);
    }

    pub fn summary(&self) -> Option<Wait> {
        let mut sorted = Vec::from(self.latest_ms.lock().clone());
        sorted.sort_unstable();
        let percentile = |percent: usize| sorted.get(sorted.len() * percent / 100).copied();
        Some(Wait {
            payments: sorted.len() as u32,
            p50_ms: percentile(50)?,
            p99_ms: percentile(99)?,
        })
    }
}
