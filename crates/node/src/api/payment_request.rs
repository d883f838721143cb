//! One request's payments, each of which gets exactly one reply: as soon as it is settled, or when the wait is over.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use trellis_client::api::{self, Delay, ErrorCode, PaymentStatus};
use trellis_ledger::{Hash, Malformed, Payment, PaymentView};
use trellis_replica::{Answer, TryLater};
use trellis_store::index::{Place, Reader};

use super::access::Permit;
use super::context::{Api, Context};
use super::failure::Failure;
use super::from_replica;
use super::indexes::watchers;
use super::refusals::Refusals;
use super::reply::Reply;
use crate::answer_queue::{IndexedUpdate, StatusUpdate, Subscriber};
use crate::command::{QueuedPayment, Sought};
use crate::handle::View;

/// Under overload, a client that has waited this long is told "try later", though its payment
/// stays pending. Otherwise it would time out, take this node for dead, and stop sending payments here, so that this
/// node's share of the next ledgers would go unused.
const OVERLOAD_CUTOFF: Duration = Duration::from_millis(4_400);
/// From then on, a request looks this often whether the node has become overloaded.
const CUTOFF_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    /// The replica has said nothing of it yet.
    NoStatus,
    Pending,
    Replied,
}

#[derive(Clone, Default)]
struct Tracked {
    sought: Sought,
    progress: Progress,
}

pub(crate) struct PaymentRequest {
    api: Context,
    payments: Vec<Tracked>,
    unreplied: usize,
    /// Replies that have yet to be sent, each with its payment's index.
    ready: Vec<(u32, Reply)>,
    updates: mpsc::UnboundedReceiver<IndexedUpdate>,
    /// `None` once the wait is over.
    deadline: Option<Instant>,
    /// When an overloaded node stops waiting; see [`OVERLOAD_CUTOFF`]. `None` once that has passed.
    cutoff: Option<Instant>,
    /// A ledger that every update reflects: the tip when it began, or 0 if some payment was refused without the replica.
    known_at: u64,
    /// Its connection's, if it brings payments.
    refusals: Option<Arc<Refusals>>,
}

/// What is known of the ledger when a round of updates becomes replies.
struct Basis {
    /// `None` if the node is not serving.
    view: Option<View>,
    /// The ledger at which the updates that can go stale were checked again, if they were.
    rechecked_at: Option<u64>,
    /// Whether the indexes were searched for the payments that the replica does not know.
    searched: Result<bool, Failure>,
}

impl PaymentRequest {
    /// The first `retried` of the payments have been sent before, if the client says.
    pub fn submit(
        api: &Context,
        payments: Vec<Result<Payment, Malformed>>,
        retried: Option<u32>,
        permit: &Permit,
        wait: Duration,
    ) -> PaymentRequest {
        let (now, is_overloaded) = (api.handle.now(), api.handle.view().borrow().overloaded);
        let mut retry_classifier = permit.retry_classifier();
        let mut classify = retry_classifier.classify(now.steady_ms, retried, is_overloaded);
        let (mut request, subscriber) = PaymentRequest::new(api, payments.len(), wait);
        let max_lifetime_ms = api.handle.view().borrow().rulebook.charter.max_lifetime_ms;
        request.cutoff = (OVERLOAD_CUTOFF < wait).then(|| Instant::now() + OVERLOAD_CUTOFF);
        request.refusals = Some(permit.refusals());
        let mut queued = Vec::with_capacity(payments.len());
        let views = payments.iter().flatten().map(Payment::view);
        let mut ids = PaymentView::ids(&api.network, views).into_iter();
        for (index, payment) in (0..).zip(payments) {
            let payment = match payment {
                Ok(payment) => payment,
                Err(malformed) => {
                    let error = ErrorCode::MalformedPayment.because(malformed);
                    request.reply(index, Reply::Error(error));
                    continue;
                }
            };
            let id = ids.next().expect("each payment has an id");
            let input = payment.view().inputs().next();
            request.payments[index as usize].sought = Sought { id, input };
            let life_ms = payment.view().expiry_ms().saturating_sub(now.wall_ms);
            queued.push(QueuedPayment {
                subscriber: Subscriber {
                    index,
                    ..subscriber.clone()
                },
                id,
                payment,
                checked: trellis_ledger::Checked::failed(id),
                attempt: classify(index, life_ms.min(max_lifetime_ms)),
            });
        }
        if !api.submit_queue.push(api.client(), queued) {
            request.known_at = 0;
        }
        request
    }

    pub async fn look_up(api: &Context, id: Hash, wait: Duration) -> PaymentRequest {
        let (mut request, subscriber) = PaymentRequest::new(api, 1, wait);
        request.payments[0].sought.id = id;
        api.handle.subscribe(id, subscriber).await;
        request
    }

    /// Also returns the subscriber for its first payment.
    fn new(api: &Context, count: usize, wait: Duration) -> (PaymentRequest, Subscriber) {
        let (sender, updates) = mpsc::unbounded_channel();
        let deadline = (!wait.is_zero()).then(|| Instant::now() + wait);
        let request = PaymentRequest {
            api: api.clone(),
            payments: vec![Tracked::default(); count],
            unreplied: count,
            ready: Vec::new(),
            updates,
            deadline,
            cutoff: None,
            refusals: None,
            known_at: api.handle.view().borrow().tip.sequence,
        };
        let subscriber = Subscriber {
            updates: sender,
            index: 0,
            waits_until: deadline,
        };
        (request, subscriber)
    }

    pub fn is_over(&self) -> bool {
        self.unreplied == 0 && self.ready.is_empty()
    }

    /// The reply to a request about one payment.
    pub async fn only(mut self) -> Result<api::Answer, Failure> {
        let (_, reply) = self.next().await.pop().ok_or_else(Failure::busy)?;
        reply.into_result().map_err(Failure)
    }

    /// Waits for more replies. There is at least one, unless the request is over.
    pub async fn next(&mut self) -> Vec<(u32, Reply)> {
        while self.ready.is_empty() && self.unreplied > 0 {
            let updates = self.receive().await;
            if !updates.is_empty() {
                self.reply_to(updates).await;
            }
        }
        if let Some(refusals) = &self.refusals {
            let is_refusal = |it: &&(u32, Reply)| matches!(it.1, Reply::Overloaded { .. });
            refusals.note(self.ready.iter().filter(is_refusal).count());
        }
        std::mem::take(&mut self.ready)
    }

    /// Waits for updates or a deadline, and returns the updates that call for a reply.
    async fn receive(&mut self) -> Vec<IndexedUpdate> {
        let mut updates = Vec::new();
        let receiving = self.updates.recv_many(&mut updates, usize::MAX);
        let until = self.cutoff.or(self.deadline);
        let received = self.api.handle.unless_disk_hangs(async {
            match until {
                Some(deadline) => timeout_at(deadline, receiving).await,
                None => Ok(receiving.await),
            }
        });
        let is_unreplied = |progress| progress != Progress::Replied;
        let Ok(received) = received.await else {
            return self
                .for_each_payment(is_unreplied, StatusUpdate::try_later(TryLater::SlowDisk));
        };
        match received {
            Err(_) if self.cutoff.take().is_some() => {
                let is_overloaded = self.api.handle.view().borrow().overloaded;
                // An overload that is found later may still put these payments in the backlog.
                let next = Some(Instant::now() + CUTOFF_GAP);
                self.cutoff = next.filter(|_| !is_overloaded && next < self.deadline);
                let is_unseen = |payment: &Tracked| payment.progress == Progress::NoStatus;
                if is_overloaded && self.payments.iter().any(is_unseen) {
                    self.known_at = 0;
                }
                let update = StatusUpdate::try_later(TryLater::Overloaded);
                self.for_each_payment(|progress| is_overloaded && is_unreplied(progress), update)
            }
            Err(_) => {
                self.deadline = None;
                // Initial statuses may still be in the queue, where they were left because nobody needed them yet.
                self.api.answers.wake();
                let update = StatusUpdate::Answer(Answer::Pending);
                self.for_each_payment(|progress| progress == Progress::Pending, update)
            }
            // Every subscriber has been dropped, so the replica has stopped.
            Ok(0) => {
                self.for_each_payment(is_unreplied, StatusUpdate::try_later(TryLater::NotInSync))
            }
            Ok(_) => {
                updates.retain(|IndexedUpdate { index, update }| {
                    let progress = &mut self.payments[*index as usize].progress;
                    let goes_on_waiting = self.deadline.is_some() && update.is_pending();
                    if goes_on_waiting && *progress == Progress::NoStatus {
                        *progress = Progress::Pending;
                    }
                    !goes_on_waiting
                });
                updates
            }
        }
    }

    fn for_each_payment(
        &self,
        is_wanted: impl Fn(Progress) -> bool,
        update: StatusUpdate,
    ) -> Vec<IndexedUpdate> {
        (0..)
            .zip(&self.payments)
            .filter(|(_, payment)| is_wanted(payment.progress))
            .map(|(index, _)| IndexedUpdate { index, update })
            .collect()
    }

    async fn reply_to(&mut self, mut updates: Vec<IndexedUpdate>) {
        let handle = &self.api.handle;
        // The replies must reflect at least the ledger that the updates do.
        for indexed in &updates {
            if let StatusUpdate::Answer(Answer::Confirmed { ledger: as_of, .. })
            | StatusUpdate::TooOld { as_of, .. } = indexed.update
            {
                handle.note_shown(as_of);
            }
        }
        let (mut view, mut rechecked_at) = (handle.served().await.ok(), None);
        let has_moved = view
            .as_ref()
            .is_some_and(|view| view.tip.sequence > self.known_at);
        if has_moved && updates.iter().any(|indexed| indexed.update.can_go_stale()) {
            rechecked_at = self.recheck(&mut updates).await;
            view = handle
                .served()
                .await
                .ok()
                .filter(|_| rechecked_at.is_some());
        }
        let searched = match &view {
            Some(view) => self.search_indexes(view, &mut updates).await,
            None => Ok(false),
        };
        if rechecked_at.is_some() {
            // So that no reply names an earlier ledger than the one before it.
            updates.sort_by_key(|indexed| !indexed.update.can_go_stale());
        }
        let basis = Basis {
            view,
            rechecked_at,
            searched,
        };
        self.ready.reserve(updates.len());
        for IndexedUpdate { index, update } in updates {
            self.reply(
                index,
                basis.reply(self.payments[index as usize].sought.id, update),
            );
        }
    }

    /// A ledger may have taken a payment since it was refused or called pending or unknown, and a reply that names that
    /// ledger must say so. Returns the ledger that the updates then reflect.
    async fn recheck(&self, updates: &mut [IndexedUpdate]) -> Option<u64> {
        let stale = Vec::from_iter(
            updates
                .iter_mut()
                .filter(|indexed| indexed.update.can_go_stale()),
        );
        // Boxed because it is rare, and would otherwise be part of every waiting request.
        let answers = Box::pin(
            self.api
                .handle
                .confirmed_after(self.sought_by(&stale), self.known_at),
        )
        .await
        .ok()?;
        for (indexed, answer) in stale.into_iter().zip(answers.value) {
            if let Some(answer) = answer {
                indexed.update = StatusUpdate::Answer(answer);
            }
        }
        Some(answers.sequence)
    }

    /// Settles what the replica could not, where the indexes can. Says whether all history was searched.
    async fn search_indexes(
        &self,
        view: &View,
        updates: &mut [IndexedUpdate],
    ) -> Result<bool, Failure> {
        let unknown = Vec::from_iter(
            updates
                .iter_mut()
                .filter(|indexed| is_unknown(indexed.update)),
        );
        if unknown.is_empty() || self.api.indexes.are_off() {
            return Ok(false);
        }
        let sought = self.sought_by(&unknown);
        let search = move |_: &Api, reader: &Reader| {
            let places: Result<Vec<Option<Place>>, _> =
                sought.iter().map(|it| reader.place(&it.id)).collect();
            Ok((places?, reader.forgotten().is_none()))
        };
        // Boxed because it is rare and large, and would otherwise be part of every waiting request.
        let (places, knows_all) = Box::pin(self.api.read_index(view.tip.clone(), search)).await?;
        for (indexed, place) in unknown.into_iter().zip(places) {
            indexed.update = StatusUpdate::Answer(match (place, indexed.update) {
                (Some(place), _) => Answer::Confirmed {
                    ledger: place.ledger,
                    first_output: place.first_output,
                },
                (None, StatusUpdate::TooOld { otherwise, .. }) if knows_all => otherwise,
                (None, _) => Answer::Unknown,
            });
        }
        Ok(knows_all)
    }

    fn sought_by(&self, updates: &[&mut IndexedUpdate]) -> Vec<Sought> {
        updates
            .iter()
            .map(|indexed| self.payments[indexed.index as usize].sought)
            .collect()
    }

    /// Only the first reply to each payment counts.
    fn reply(&mut self, index: u32, reply: Reply) {
        let progress = &mut self.payments[index as usize].progress;
        if std::mem::replace(progress, Progress::Replied) != Progress::Replied {
            self.unreplied -= 1;
            self.ready.push((index, reply));
        }
    }
}

impl Basis {
    fn reply(&self, id: Hash, update: StatusUpdate) -> Reply {
        let (status, tip) = match (update, &self.view) {
            (StatusUpdate::BadSignature, _) => {
                let message = "a signature fails; sign again for this network. Another copy may be well signed";
                return Reply::Error(ErrorCode::BadSignature.because(message));
            }
            // It reflects no ledger, since the replica cannot be asked about any.
            (StatusUpdate::Answer(Answer::TryLater(why @ TryLater::SlowDisk)), _) => {
                (from_replica::try_later(why), None)
            }
            (_, None) => (from_replica::try_later(TryLater::NotInSync), None),
            (StatusUpdate::Answer(Answer::TryLater(TryLater::Overloaded)), Some(view)) => {
                let as_of = self.rechecked_at.unwrap_or(view.tip.sequence);
                return Reply::Overloaded { id, as_of };
            }
            (StatusUpdate::Answer(Answer::Unknown) | StatusUpdate::TooOld { .. }, Some(view)) => {
                (self.unknown(view), Some(view.tip.sequence))
            }
            (StatusUpdate::Answer(answer), Some(view)) => (status(answer), Some(view.tip.sequence)),
        };
        // The node may have come into sync since it refused, but that refusal reflects no ledger.
        let is_out_of_sync = matches!(
            status,
            PaymentStatus::TryLater {
                reason: Delay::NotInSync,
                ..
            }
        );
        let rechecked_at = self.rechecked_at.filter(|_| update.can_go_stale());
        let as_of = tip
            .filter(|_| !is_out_of_sync)
            .map(|tip| rechecked_at.unwrap_or(tip));
        Reply::Answer(api::Answer { id, as_of, status })
    }

    /// The status of a payment that neither the replica nor the indexes could tell of.
    fn unknown(&self, view: &View) -> PaymentStatus {
        match &self.searched {
            Ok(true) => PaymentStatus::Unknown {
                watchers: Vec::new(),
            },
            Ok(false) => PaymentStatus::Unknown {
                watchers: watchers(&view.roster),
            },
            Err(Failure(error)) => PaymentStatus::TryLater {
                reason: Delay::NotInSync,
                message: error.message.clone(),
            },
        }
    }
}

fn is_unknown(update: StatusUpdate) -> bool {
    matches!(
        update,
        StatusUpdate::Answer(Answer::Unknown) | StatusUpdate::TooOld { .. }
    )
}

fn status(answer: Answer) -> PaymentStatus {
    match answer {
        Answer::Confirmed {
            ledger,
            first_output,
        } => PaymentStatus::Confirmed {
            ledger,
            first_output,
        },
        Answer::Rejected(rejection) => PaymentStatus::Rejected {
            rejection,
            message: rejection.to_string(),
        },
        Answer::Expired => PaymentStatus::Expired,
        Answer::Pending => PaymentStatus::Pending,
        Answer::Unknown => PaymentStatus::Unknown {
            watchers: Vec::new(),
        },
        Answer::TryLater(why) => from_replica::try_later(why),
    }
}
