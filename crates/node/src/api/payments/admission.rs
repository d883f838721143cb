//! Checking signatures, and handing payments to the replica.
//!
//! Payments that arrive while others are being checked make up the next group, so groups grow with the load, and the cost
//! of a signature falls just when that matters. A payment waits for company only where company is sure to come.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;
use trellis_ledger::{Checked, Hash, PaymentView, Rejection, State, check_payments};
use trellis_replica::{Answer, Halt, Now, Replica, TryLater};

use super::door::Door;
use super::{Item, Word};
use crate::Handle;
use crate::api::clients::Client;
use crate::api::nap::call_for_naps;

/// A group takes no further submission once it has this many payments.
pub(super) const FULL_GROUP: usize = 512;
/// While the replica refuses payments, it screens up to this many in one call. Most of those go no further.
const FULL_SCREENING: usize = 32 * FULL_GROUP;
/// Up to about a millisecond of checking costs less on the API's own thread than a trip to another.
const FEW_SIGNATURES: usize = 48;
/// Payments that come at least this thickly make a group worth waiting [`GATHERING`] for.
const THICK_GAP: Duration = Duration::from_micros(500);
const GATHERING: Duration = Duration::from_millis(4);
/// A payment costs a third as much in a group of this many as alone, and little less in one twice the size.
const FAIR_GROUP: usize = 24;

/// Groups that are checked on worker threads at once. A client has one at a time, so clients take turns.
const MAX_CHECKS: usize = 4;
/// For this long after a bad signature, none of its client's payments is checked on the API's own thread.
const DISTRUST: Duration = Duration::from_secs(10);

/// At most [`FULL_GROUP`] payments of one client.
pub(super) struct Submission {
    pub client: Option<Arc<Client>>,
    pub items: Vec<Item>,
    /// Their places in the client's queue, and among all queued payments.
    pub places: Places,
}

type Places = [OwnedSemaphorePermit; 2];

/// Takes one client's submissions from its queue to the replica.
#[derive(Clone)]
pub(super) struct Pipeline {
    handle: Handle,
    network: Hash,
    door: Arc<Door>,
    /// Shared by all pipelines.
    checks: Arc<Semaphore>,
    thick_until: Instant,
    distrust_until: Instant,
}

impl Pipeline {
    pub fn new(handle: Handle, door: Arc<Door>) -> Pipeline {
        Pipeline {
            network: handle.genesis().hash(),
            handle,
            door,
            checks: Arc::new(Semaphore::new(MAX_CHECKS)),
            thick_until: Instant::now(),
            distrust_until: Instant::now(),
        }
    }

    pub fn start(mut self) -> mpsc::UnboundedSender<Submission> {
        let (queue, mut queued) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(mut group) = queued.recv().await {
                let screens = is_refusing(&self.handle);
                let most = if screens { FULL_SCREENING } else { FULL_GROUP };
                self.gather(&mut group, most, &mut queued).await;
                if screens {
                    group.items = screen(&self.handle, group.items).await;
                }
                let signed = self.keep_signed(group.client, group.items).await;
                if !signed.is_empty() {
                    submit(&self.handle, signed, group.places, self.door.clone()).await;
                }
            }
        });
        queue
    }

    /// Adds further submissions to `group`, until it has `most` payments or the queue is empty.
    async fn gather(
        &mut self,
        group: &mut Submission,
        most: usize,
        queued: &mut mpsc::UnboundedReceiver<Submission>,
    ) {
        if self.handle.view().borrow().rationing {
            call_for_naps();
        } else if group.items.len() < FAIR_GROUP && Instant::now() < self.thick_until {
            tokio::time::sleep(GATHERING).await;
        }
        while group.items.len() < most
            && let Ok(next) = queued.try_recv()
        {
            group.items.extend(next.items);
            for (places, more) in group.places.iter_mut().zip(next.places) {
                places.merge(more);
            }
        }
        // Two that come close together by chance prove nothing.
        let beyond_chance = group.items.len().min(FAIR_GROUP).saturating_sub(2);
        self.thick_until = Instant::now() + THICK_GAP * beyond_chance as u32;
    }

    /// Returns the payments whose signatures are good. The client is charged for the others, and then told.
    async fn keep_signed(&mut self, client: Option<Arc<Client>>, items: Vec<Item>) -> Vec<Item> {
        let is_quick =
            signatures(&items) <= FEW_SIGNATURES && Instant::now() >= self.distrust_until;
        let network = self.network;
        let check = move || check_signatures(&network, items);
        let (good, bad) = if is_quick {
            check()
        } else {
            let _worker = self.checks.acquire().await;
            tokio::task::spawn_blocking(check).await.unwrap_or_default()
        };
        if let Some(client) = client.filter(|_| !bad.is_empty()) {
            client.charge_bad_signatures(bad.len(), signatures(&bad));
            self.distrust_until = Instant::now() + DISTRUST;
        }
        for item in bad {
            item.asker.tell(Word::BadSignature);
        }
        good
    }
}

fn is_refusing(handle: &Handle) -> bool {
    let view = handle.view().borrow();
    view.rationing || view.refusal.is_some()
}

/// Only payments that there is room for, and copies of those that the replica knows, are worth a signature check.
async fn screen(handle: &Handle, items: Vec<Item>) -> Vec<Item> {
    let sort_out = |replica: &mut Replica, now| {
        let mut screen = replica.screen(now);
        let refusals = Vec::from_iter(
            items
                .iter()
                .map(|item| screen(item.payment.view(), &item.id, item.which)),
        );
        Ok((items, refusals))
    };
    // Telling and freeing are cheapest on the thread that listens and that allocated.
    let (items, refusals) = handle.call(sort_out).await.unwrap_or_default();
    let passed = |(item, refusal): (Item, Option<TryLater>)| {
        refusal
            .inspect(|why| item.asker.tell(Word::Answer(Answer::TryLater(*why))))
            .is_none()
            .then_some(item)
    };
    items.into_iter().zip(refusals).filter_map(passed).collect()
}

fn signatures(items: &[Item]) -> usize {
    items
        .iter()
        .map(|item| item.payment.view().signers().len())
        .sum()
}

/// Returns the well signed payments, and the others.
fn check_signatures(network: &Hash, items: Vec<Item>) -> (Vec<Item>, Vec<Item>) {
    let views: Vec<PaymentView> = items.iter().map(|item| item.payment.view()).collect();
    // One bad signature makes its whole group cost several times as much.
    let checked: Vec<Checked> = views
        .chunks(FULL_GROUP)
        .flat_map(|group| check_payments(network, group))
        .collect();
    let mut checked = checked.into_iter();
    items
        .into_iter()
        .partition(|_| checked.next().is_some_and(|checked| checked.signed))
}

/// If the replica has stopped, the askers are dropped, and their inquiries say "try later".
async fn submit(handle: &Handle, items: Vec<Item>, places: Places, door: Arc<Door>) {
    let submit = move |replica: &mut Replica, now| {
        let first_words = items
            .into_iter()
            .map(|item| Ok((item.id, first_word(replica, now, &item)?, item.asker)));
        door.first_words(
            first_words.collect::<Result<_, Halt>>()?,
            Some(Instant::now()),
        );
        drop(places);
        Ok(())
    };
    handle.post(submit).await;
}

fn first_word(replica: &mut Replica, now: Now, item: &Item) -> Result<Word, Halt> {
    if !replica.is_serving() {
        return Ok(Word::Answer(Answer::TryLater(TryLater::NotInSync)));
    }
    let answer = replica.submit(now, item.payment.view().to_payment(), item.id, item.which)?;
    let ruled_out = (answer == Answer::Unknown)
        .then(|| ruled_out(replica.state(), item.payment.view()))
        .flatten();
    let as_of = replica.state().tip().sequence;
    Ok(
        ruled_out.map_or(Word::Answer(answer), |otherwise| Word::TooOld {
            as_of,
            otherwise,
        }),
    )
}

/// Why no later ledger can take the payment, if it is for one of the two reasons that a confirmed payment would give.
fn ruled_out(state: &State, payment: PaymentView) -> Option<Answer> {
    if payment.expiry_ms() <= state.tip().close_time_ms {
        return Some(Answer::Expired);
    }
    let spent = payment
        .inputs()
        .find(|input| state.spent().is_spent(*input));
    spent.map(|input| Answer::Rejected(Rejection::SpentInput { input }))
}
