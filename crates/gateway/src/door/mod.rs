//! Admission control. A request passes the door before any other work is done for it, so that an overload costs little, and what
//! is let in stays quick. `docs/gateway/running.md` describes it, and [`rule`] decides.
//!
//! Partners' offers, payouts' rows and orders under way do not pass it. They make work wait, which leaves less room for new orders.
//! It knows nothing of the books, so its refusal is never final.

mod bulkhead;
mod metrics;
mod recent;
mod refused;
mod rule;
#[cfg(test)]
mod tests;
mod waits;

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep_until};

pub use self::bulkhead::Kind;
pub use self::metrics::DoorMetrics;
pub use self::rule::REMITTANCES_AT_ONCE;
use self::rule::{Culprit, Rule, Strain, TICK_MS, Verdict};
use self::waits::{Queue, Watch};
pub use self::waits::{Rounds, note_wait};
use crate::error::{ApiError, ErrorCode, Reply};

/// The most bytes of requests that are held because they came again too soon.
const HELD_BYTES: usize = 64 << 20;

type Ticket = oneshot::Sender<Reply<Pass>>;

pub struct Door {
    rule: Mutex<Rule<Ticket>>,
    opened: Instant,
    hasher: RandomState,
    held: Semaphore,
    metrics: DoorMetrics,
}

/// A place inside, until it is dropped.
pub struct Pass {
    /// `None` once it has been given back.
    door: Option<Arc<Door>>,
    kind: Kind,
    entered_ms: u64,
    has_ended: bool,
}

impl Door {
    pub fn new(metrics: DoorMetrics) -> Arc<Door> {
        Arc::new(Door {
            rule: Mutex::default(),
            opened: Instant::now(),
            hasher: RandomState::new(),
            held: Semaphore::new(HELD_BYTES),
            metrics,
        })
    }

    /// It also measures how long work waits for a processor.
    pub async fn keep(self: Arc<Self>, is_stalled: impl Fn() -> bool) -> Infallible {
        let mut processors = Watch::new(Queue::Processors);
        loop {
            let due = Instant::now() + Duration::from_millis(TICK_MS);
            sleep_until(due).await;
            // A timer's task may jump the queue, and one that yields goes to its end.
            tokio::task::yield_now().await;
            processors.note(due.elapsed());
            let waits_ms = Queue::ALL.map(|queue| {
                let wait_ms = queue.take_longest_ms();
                self.metrics.note_wait(queue, wait_ms);
                wait_ms
            });
            let strain = Strain {
                wait_ms: waits_ms.into_iter().fold(0, u64::max),
                is_stalled: is_stalled(),
            };
            self.change(|rule, now_ms| {
                rule.tick(now_ms, strain);
                self.metrics.note(rule, strain);
            });
        }
    }

    /// A back end that does not wait for its `Retry-After` waits here. Refusing it again and again would take all of the processors.
    pub async fn hold_if_early<'a>(&self, keys: impl Iterator<Item = &'a str>, bytes: usize) {
        let due_ms = {
            let rule = self.rule.lock();
            // One new order among them is enough for all to go ahead.
            let times = keys.map(|key| rule.due_ms(self.hasher.hash_one(key)));
            times.min().flatten().filter(|it| *it > self.now_ms())
        };
        if let Some(due_ms) = due_ms
            && let Ok(_place) = self.held.try_acquire_many(bytes as u32)
        {
            sleep_until(self.opened + Duration::from_millis(due_ms)).await;
        }
    }

    pub async fn enter(self: &Arc<Self>, kind: Kind, key: Option<&str>) -> Reply<Pass> {
        let (key, mut called) = (key.map(|it| self.hasher.hash_one(it)), None);
        let ticket = || {
            let (ticket, call) = oneshot::channel();
            called = Some(call);
            ticket
        };
        let verdict = self.change(|rule, now_ms| rule.arrive(now_ms, &kind, key, ticket));
        if let Some(verdict) = verdict {
            return self.carry_out(kind, verdict);
        }
        let called = called.expect("whoever has no verdict has a ticket");
        called.await.expect("each ticket is called")
    }

    fn now_ms(&self) -> u64 {
        self.opened.elapsed().as_millis() as u64
    }

    /// Calls those in the lines whose turn the change has brought.
    fn change<R>(self: &Arc<Self>, change: impl FnOnce(&mut Rule<Ticket>, u64) -> R) -> R {
        let (result, mut verdicts) = {
            let mut rule = self.rule.lock();
            (change(&mut rule, self.now_ms()), rule.take_verdicts())
        };
        while let Some((kind, ticket, verdict)) = verdicts.pop() {
            // Its client has hung up. Dropping the pass would recurse once for each such in the line.
            if let Err(Ok(mut pass)) = ticket.send(self.carry_out(kind, verdict)) {
                pass.door = None;
                let mut rule = self.rule.lock();
                rule.leave(self.now_ms(), &pass.kind, pass.entered_ms, false);
                verdicts.extend(rule.take_verdicts());
            }
        }
        result
    }

    fn carry_out(self: &Arc<Self>, kind: Kind, verdict: Verdict) -> Reply<Pass> {
        self.metrics.count(&kind, verdict);
        match verdict {
            Verdict::Enter { at_ms } => Ok(Pass {
                door: Some(self.clone()),
                has_ended: kind.is_read(),
                kind,
                entered_ms: at_ms,
            }),
            Verdict::Refuse {
                culprit,
                retry_after_s,
            } => Err(ApiError {
                retry_after_s,
                ..refusal(&kind, culprit)
            }),
        }
    }
}

fn refusal(kind: &Kind, culprit: Culprit) -> ApiError {
    match (culprit, kind) {
        (Culprit::Partner, Kind::Remittance { firm, desk }) => {
            let desk = (desk.as_ref()).map_or(String::new(), |it| format!(" or for the desk {it}"));
            ErrorCode::PartnerUnavailable.because(format!(
                "too many remittances wait for the gateway of {firm}{desk}; send the same request again"
            ))
        }
        (Culprit::Ledger, _) => ErrorCode::TryLater
            .because("too many orders wait for the next ledger; send the same request again"),
        _ => ErrorCode::TryLater.because("this gateway is overloaded; send the same request again"),
    }
}

impl Pass {
    /// `error` is the request's, if it has failed.
    pub fn leave(mut self, error: Option<&ApiError>) {
        self.has_ended = error.is_none_or(|it| it.unpaid);
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        if let Some(door) = self.door.take() {
            door.change(|rule, now_ms| {
                rule.leave(now_ms, &self.kind, self.entered_ms, self.has_ended)
            });
        }
    }
}
