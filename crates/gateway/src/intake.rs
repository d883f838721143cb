//! Group commit: orders that arrive while one transaction runs all share the next.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::books::{Books, Decision, Order};
use crate::clock::now_ms;
use crate::error::{ApiError, ErrorCode};
use crate::follower::Feed;
use crate::metrics::Metrics;
use crate::model::Proposal;
use crate::submitter::Submitter;
use crate::webhooks::Webhooks;

const MAX_BATCH: usize = 1_024;
/// Beyond this many waiting orders, new ones are told to try later (load shedding).
const MAX_QUEUE: usize = 4 * MAX_BATCH;
/// A lease lapses without any ledger being posted, so a blocked order also tries again this often.
const RECHECK: Duration = Duration::from_secs(1);

struct Job {
    order: Arc<Order>,
    had_to_wait: bool,
    reply: oneshot::Sender<Result<Decision, ApiError>>,
}

#[derive(Clone)]
pub struct Intake {
    books: Arc<Books>,
    jobs: mpsc::Sender<Job>,
    feed: Feed,
    webhooks: Option<Arc<Webhooks>>,
    wants_mark: Arc<Notify>,
}

impl Intake {
    /// The future does the work, and must be run.
    pub fn new(
        books: Arc<Books>,
        feed: Feed,
        submitter: Submitter,
        webhooks: Option<Arc<Webhooks>>,
        metrics: Arc<Metrics>,
    ) -> (Intake, impl Future<Output = Infallible>) {
        let (jobs, mut queue) = mpsc::channel(MAX_QUEUE);
        let intake = Intake {
            books: books.clone(),
            jobs,
            feed,
            webhooks,
            wants_mark: Arc::default(),
        };
        let work = async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
                let jobs = std::mem::take(&mut batch);
                commit(&books, jobs, &submitter, &metrics).await;
            }
            std::future::pending().await
        };
        (intake, work)
    }

    /// Wakes whoever has the beacon pay. The intake uses it whenever a payment is withheld.
    pub fn wants_mark(&self) -> &Notify {
        &self.wants_mark
    }

    /// An order that is blocked is tried again after each ledger, for as long as `patience` lasts. One that must be
    /// screened is tried again with the answer, which no transaction waits for.
    pub async fn decide(&self, order: Order, patience: Duration) -> Result<Decision, ApiError> {
        let (order, deadline) = (Arc::new(order), Instant::now() + patience);
        let (mut had_to_wait, mut has_counted) = (false, false);
        loop {
            let mut postings = self.feed.subscribe();
            match self.try_once(order.clone(), had_to_wait).await? {
                Decision::Blocked if Instant::now() < deadline => had_to_wait = true,
                Decision::Unscreened(proposal) => {
                    self.screen(&order, *proposal).await;
                    continue;
                }
                Decision::Uncounted(_) if has_counted && Instant::now() >= deadline => {
                    return Ok(Decision::Blocked);
                }
                Decision::Uncounted(account) => {
                    self.books.add_up(account).await?;
                    has_counted = true;
                    continue;
                }
                Decision::Refused(error) if error.code == ErrorCode::StaleKey => {
                    let key = order.claim().and_then(|it| it.idempotency_key.as_deref());
                    self.books.doubt_by_key(key.unwrap_or_default()).await?;
                    return Ok(Decision::Refused(error));
                }
                // A refusal asks for its mark once it has been counted, so that one serves for both.
                Decision::Withheld(id, decision) if matches!(*decision, Decision::Payment(_)) => {
                    self.wants_mark.notify_one();
                    return Ok(Decision::Withheld(id, decision));
                }
                decision => return Ok(decision),
            }
            let _ = timeout_at(deadline.min(Instant::now() + RECHECK), postings.recv()).await;
        }
    }

    async fn screen(&self, order: &Order, proposal: Proposal) {
        let claim = order
            .claim()
            .expect("only an order with a claim passes the gate");
        let answer = match &self.webhooks {
            Some(webhooks) => {
                webhooks
                    .screen("payment.proposed", &claim.id, &proposal)
                    .await
            }
            None => None,
        };
        claim.origin.note_screening(proposal, answer);
    }

    async fn try_once(&self, order: Arc<Order>, had_to_wait: bool) -> Result<Decision, ApiError> {
        let overloaded = || {
            ErrorCode::TryLater.because("the gateway is overloaded; send the same request again")
        };
        let (reply, decision) = oneshot::channel();
        self.jobs
            .try_send(Job {
                order,
                had_to_wait,
                reply,
            })
            .map_err(|_| overloaded())?;
        decision.await.map_err(|_| overloaded())?
    }
}

async fn commit(books: &Books, batch: Vec<Job>, submitter: &Submitter, metrics: &Metrics) {
    let began = Instant::now();
    let orders = Vec::from_iter(batch.iter().map(|job| (&*job.order, job.had_to_wait)));
    match books.decide_by(&orders, now_ms).await {
        Ok(decided) => {
            metrics
                .order_batch_seconds
                .observe(began.elapsed().as_secs_f64());
            metrics.payments_signed.inc_by(decided.signed.len() as u64);
            submitter.send(decided.signed);
            for (job, decision) in batch.into_iter().zip(decided.decisions) {
                let _ = job.reply.send(Ok(decision));
            }
        }
        Err(error) => {
            let error = ApiError::from(error);
            for job in batch {
                let _ = job.reply.send(Err(error.clone()));
            }
        }
    }
}
