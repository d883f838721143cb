//! Checking payments' signatures in groups, and handing the good ones to the replica.
//!
//! Payments that arrive while others are being checked make up the next group. So groups grow with the load, and the cost
//! of a signature falls just when that matters. A group is held back for more payments only while they arrive so fast
//! that more are sure to come.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use trellis_ledger::{Checked, Hash, Payment, PaymentView, check_payments};
use trellis_replica::{History, TryLater, mark_funded};

use super::clients::Client;
use super::coalescing::coalesce_wake_ups;
use crate::answer_queue::StatusUpdate;
use crate::command::{QueuePlaces, QueuedPayment, Screened};
use crate::handle::Handle;

/// The most payments that are checked as one. One bad signature makes its whole group cost several times as much.
const FULL_GROUP: usize = 2_048;
/// A longer request is queued in parts, so that it gets whatever room its client has left.
pub(super) const FULL_SUBMISSION: usize = 512;
/// The most payments that are taken from a client's queue at a time.
const FULL_ROUND: usize = 8 * FULL_GROUP;
/// Up to about a millisecond of checking costs less on the API's own thread than a trip to another.
const FEW_SIGNATURES: usize = 48;
/// While payments arrive at most this far apart, a small group waits [`BATCHING_DELAY`] for more.
const BUSY_GAP: Duration = Duration::from_micros(500);
const BATCHING_DELAY: Duration = Duration::from_millis(4);
/// A payment costs a third as much in a group of this many as alone, and little less in one twice the size.
const EFFICIENT_GROUP: usize = 24;
/// While payments arrive at most this far apart, a group waits up to [`RUSH_DELAY`] to reach [`LARGE_GROUP`].
const RUSH_GAP: Duration = Duration::from_micros(125);
const RUSH_DELAY: Duration = Duration::from_millis(20);
/// A payment costs a third as much again in a group of this many. It then becomes one batch, which peers check at that price too.
const LARGE_GROUP: usize = 1_024;
/// Groups that are checked on worker threads at once. Clients take turns, and none can have all.
const MAX_CHECKS: usize = 4;
const MAX_CHECKS_EACH: usize = MAX_CHECKS - 1;
/// For this long after a bad signature, none of its client's payments is checked on the API's own thread...
const DISTRUST: Duration = Duration::from_secs(10);
/// ...or in a larger group than this.
const DISTRUSTED_GROUP: usize = 256;

/// At most [`FULL_SUBMISSION`] payments of one client.
pub(super) struct Submission {
    pub client: Option<Arc<Client>>,
    pub payments: Vec<QueuedPayment>,
    pub places: QueuePlaces,
}

impl Submission {
    /// Adds further submissions, until it has a full round or the queue is empty.
    fn fill_from(&mut self, queued: &mut mpsc::UnboundedReceiver<Submission>) {
        while self.payments.len() < FULL_ROUND
            && let Ok(next) = queued.try_recv()
        {
            self.payments.extend(next.payments);
            self.places.own.merge(next.places.own);
            self.places.shared.merge(next.places.shared);
        }
    }
}

/// Takes one client's submissions from its queue to the replica.
#[derive(Clone)]
pub(super) struct Pipeline {
    handle: Handle,
    network: Hash,
    /// Shared by all pipelines.
    checks: Arc<Semaphore>,
    /// Until then, payments are arriving fast enough to wait for more.
    busy_until: Instant,
    last_gathered: Instant,
    distrust_until: Instant,
}

impl Pipeline {
    pub fn new(handle: Handle) -> Pipeline {
        Pipeline {
            network: handle.genesis().hash(),
            handle,
            checks: Arc::new(Semaphore::new(MAX_CHECKS)),
            busy_until: Instant::now(),
            last_gathered: Instant::now(),
            distrust_until: Instant::now(),
        }
    }

    pub fn start(mut self) -> mpsc::UnboundedSender<Submission> {
        let (queue, mut queued) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(mut group) = queued.recv().await {
                let screens = is_refusing(&self.handle);
                self.gather(&mut group, &mut queued).await;
                if screens {
                    group.payments = screen(&self.handle, group.payments).await;
                }
                let signed = self.keep_signed(group.client, group.payments).await;
                if !signed.is_empty() {
                    self.handle.submit(signed, group.places);
                }
            }
        });
        queue
    }

    fn is_trusted(&self) -> bool {
        Instant::now() >= self.distrust_until
    }

    /// Adds further submissions to `group`: those that are queued, and those that are worth waiting for.
    async fn gather(
        &mut self,
        group: &mut Submission,
        queued: &mut mpsc::UnboundedReceiver<Submission>,
    ) {
        if self.handle.view().borrow().overloaded {
            coalesce_wake_ups();
        } else if group.payments.len() < EFFICIENT_GROUP && Instant::now() < self.busy_until {
            tokio::time::sleep(BATCHING_DELAY).await;
        }
        group.fill_from(queued);
        let count = group.payments.len();
        let gap = self.last_gathered.elapsed() / count as u32;
        if gap <= RUSH_GAP && (EFFICIENT_GROUP..LARGE_GROUP).contains(&count) && self.is_trusted() {
            tokio::time::sleep(RUSH_DELAY.min(gap * (LARGE_GROUP - count) as u32)).await;
            group.fill_from(queued);
        }
        self.last_gathered = Instant::now();
        // Two payments may arrive together by chance, so only further ones count.
        let beyond_chance = group.payments.len().min(EFFICIENT_GROUP).saturating_sub(2);
        self.busy_until = Instant::now() + BUSY_GAP * beyond_chance as u32;
    }

    /// Returns the payments whose signatures are good. The client is charged for the others, and then told.
    async fn keep_signed(
        &mut self,
        client: Option<Arc<Client>>,
        payments: Vec<QueuedPayment>,
    ) -> Vec<QueuedPayment> {
        // An input may have to come from the disk, for which neither this thread nor the replica's may wait.
        let is_quick = signatures(&payments) <= FEW_SIGNATURES
            && self.is_trusted()
            && (payments.iter()).all(|queued| queued.payment.view().inputs().len() == 0);
        let checked = match is_quick {
            true => check_payments(
                &self.network,
                &Vec::from_iter(payments.iter().map(|queued| queued.payment.view())),
            ),
            false => self.check_on_workers(&payments).await,
        };
        let (mut good, mut bad) = (Vec::with_capacity(payments.len()), Vec::new());
        for (queued, checked) in payments.into_iter().zip(checked) {
            match checked.is_signed() {
                true => good.push(QueuedPayment { checked, ..queued }),
                false => bad.push(queued),
            }
        }
        if !bad.is_empty() {
            client.inspect(|it| it.charge_bad_signatures(bad.len(), signatures(&bad)));
            self.distrust_until = Instant::now() + DISTRUST;
        }
        for queued in bad {
            queued.subscriber.send(StatusUpdate::BadSignature);
        }
        good
    }

    /// A backlog is checked on several threads at once, so that one client's rate is not bound by one core. Each goes from
    /// group to group by itself, since the API's thread may be busy, and lets other clients have a turn in between.
    async fn check_on_workers(&self, payments: &[QueuedPayment]) -> Vec<Checked> {
        let most = if self.is_trusted() {
            FULL_GROUP
        } else {
            DISTRUSTED_GROUP
        };
        let check = async |part: Vec<Payment>| {
            let (checks, network) = (self.checks.clone(), self.network);
            let (history, runtime) = (self.handle.history().clone(), runtime::Handle::current());
            let mut first_turn = Some(checks.clone().acquire_owned().await);
            let check_group = move |group: &[Payment]| {
                let next_turn = || runtime.block_on(checks.clone().acquire_owned());
                let _turn = first_turn.take().unwrap_or_else(next_turn);
                check_and_read_inputs(&network, &*history, group)
            };
            let work = move || Vec::from_iter(part.chunks(most).flat_map(check_group));
            match spawn_blocking(work).await {
                Ok(checked) => checked,
                // The node is stopping.
                Err(_) => std::future::pending().await,
            }
        };
        let workers = payments.len().div_ceil(most).clamp(1, MAX_CHECKS_EACH);
        let part = payments.len().div_ceil(workers).max(1);
        let parts = Vec::from_iter(payments.chunks(part).map(payments_of).map(check));
        join_all(parts).await.concat()
    }
}

fn is_refusing(handle: &Handle) -> bool {
    let view = handle.view().borrow();
    view.overloaded || view.refusal.is_some()
}

/// Drops the payments that the replica would refuse anyway, so that their signatures need no check.
async fn screen(handle: &Handle, payments: Vec<QueuedPayment>) -> Vec<QueuedPayment> {
    let Screened { payments, refusals } = handle.screen(payments).await.unwrap_or_default();
    let passed = |(queued, refusal): (QueuedPayment, Option<TryLater>)| {
        refusal.inspect(|why| queued.subscriber.send(StatusUpdate::try_later(*why)));
        refusal.is_none().then_some(queued)
    };
    payments
        .into_iter()
        .zip(refusals)
        .filter_map(passed)
        .collect()
}

fn signatures(payments: &[QueuedPayment]) -> usize {
    payments
        .iter()
        .map(|queued| queued.payment.view().weight() as usize)
        .sum()
}

fn payments_of(queued: &[QueuedPayment]) -> Vec<Payment> {
    queued.iter().map(|queued| queued.payment.clone()).collect()
}

/// A worker may wait for the disk, and so spares the replica those reads.
fn check_and_read_inputs(
    network: &Hash,
    history: &dyn History,
    payments: &[Payment],
) -> Vec<Checked> {
    let views: Vec<PaymentView> = payments.iter().map(Payment::view).collect();
    let mut checked = check_payments(network, &views);
    mark_funded(history, &views, &mut checked);
    checked
}
