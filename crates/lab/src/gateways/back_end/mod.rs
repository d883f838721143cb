//! A firm's own programs, as careful as `docs/gateway/payments.md` asks: they send orders, take webhooks, and record all that they hear.

mod api;
mod balancer;
mod bodies;
mod bulk;
mod core_ledger;
mod ordering;
mod payouts;
mod receiver;
mod verifier;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::sleep;

pub use self::api::{Api, Call};

use self::api::Failure;
use self::balancer::Balancer;
use self::bulk::Bulk;
use self::verifier::Verifier;
use super::record::{Fate, Posted, Record};
use super::terms::{Firm, WEBHOOK_SECRET};
use crate::clock::{Clock, Micros};
use crate::workload::Gateways;

/// A back end has only so many workers. Further requests queue for one, and that counts in their waits.
const AT_ONCE: usize = 40_000;
/// Between tries. It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const NONSENSE_KEPT: usize = 100;

pub struct BackEnd {
    pub firm: Firm,
    pub api: Arc<Balancer>,
    /// How many it keeps, if it is a core ledger.
    pub accounts: Option<u32>,
    pub posted: Mutex<Posted>,
    pub mood: Mutex<Mood>,
    pub record: Mutex<Record>,
    /// It is set when the run starts. What is heard before that is heard at 0.
    pub clock: OnceLock<Clock>,
    /// The names of all.
    firms: Vec<String>,
    /// A connection belongs to the threads that first use it, so those of the lab's own looks are kept apart.
    pub monitors: Vec<Api>,
    give_up_after: Micros,
    gather: Option<Duration>,
    screening_time: Duration,
    /// By the payee's firm, and by whether they go through the desk.
    bulks: Vec<[OnceLock<Bulk>; 2]>,
    workers: Semaphore,
    known_ledger: AtomicU64,
    verifier: Verifier,
}

/// What faults do to its receiver of webhooks now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mood {
    /// Before it takes a call.
    pub delay: Duration,
    /// While there is one, it takes none.
    pub failures: u32,
}

impl BackEnd {
    /// `apis` and `monitors` each have one for each of the firm's gateways.
    pub fn new(
        firm: Firm,
        gateways: &Gateways,
        apis: Vec<Api>,
        monitors: Vec<Api>,
    ) -> anyhow::Result<Arc<BackEnd>> {
        let own = &gateways.firms[usize::from(firm)];
        Ok(Arc::new(BackEnd {
            firm,
            accounts: own.rail.then_some(own.customers),
            posted: Mutex::default(),
            api: Balancer::new(apis, gateways.twin_share.unwrap_or(0.0)).into(),
            screening_time: Duration::from_millis(gateways.screening_ms.unwrap_or(0)),
            give_up_after: gateways.give_up_after(),
            gather: gateways.bulk_ms.map(Duration::from_millis),
            bulks: gateways.firms.iter().map(|_| Default::default()).collect(),
            monitors,
            mood: Mutex::default(),
            record: Mutex::default(),
            clock: OnceLock::new(),
            firms: gateways.firms.iter().map(|it| it.name.clone()).collect(),
            workers: Semaphore::new(AT_ONCE),
            known_ledger: AtomicU64::new(0),
            verifier: Verifier::new(WEBHOOK_SECRET)?,
        }))
    }

    pub fn name(&self) -> &str {
        &self.firms[usize::from(self.firm)]
    }

    /// Tries for as long as the gateway says `retry`, or says nothing.
    pub async fn insist<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, Failure> {
        let (_worker, mut pause) = (self.workers.acquire().await, FIRST_PAUSE);
        loop {
            // In a box, so that an order takes little memory while it queues.
            match Box::pin(attempt())
                .await
                .inspect_err(|it| self.note_failure(it))
            {
                Err(Failure { retry: true, .. }) => {
                    sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await
                }
                outcome => return outcome,
            }
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    fn now(&self) -> Micros {
        self.clock.get().map_or(0, Clock::now)
    }

    fn note_failure(&self, failure: &Failure) {
        if !failure.retry && !failure.unpaid {
            self.note_nonsense("an error", failure.to_string().as_bytes());
        } else if failure.fate() != Some(Fate::InsufficientFunds) {
            // Without the words that are numbers or ids, there are few causes.
            let is_plain = |word: &&str| {
                !word.contains(char::is_numeric) || self.firms.iter().any(|it| word.starts_with(it))
            };
            let words = Vec::from_iter(failure.message.split(' ').filter(is_plain));
            let cause = format!("{} {}: {}", self.name(), failure.code, words.join(" "));
            *self.record.lock().failures.entry(cause).or_default() += 1;
        }
    }

    fn note_nonsense(&self, what: &str, body: &[u8]) {
        let (nonsense, body) = (
            &mut self.record.lock().nonsense,
            String::from_utf8_lossy(body),
        );
        if nonsense.len() < NONSENSE_KEPT {
            nonsense.push(format!(
                "{} gave {what} that makes no sense: {body:.1000}",
                self.name()
            ));
        }
    }
}
