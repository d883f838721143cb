//! Checking signatures, and handing payments to the replica.
//!
//! Payments that arrive while others are being checked make up the next group, so groups grow with the load, and the cost
//! of a signature falls just when that matters. A payment waits for company only where company is sure to come.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;
use trellis_ledger::{Checked, Hash, PaymentView, Rejection, State, check_payments};
use trellis_replica::{Answer, Halt, Now, Replica, TryLater};

use super::door::Door;
use super::{Item, Word};
use crate::Handle;

/// A group takes no further submission once it has this many payments. It bounds one call on the replica too.
pub(super) const FULL_GROUP: usize = 512;
/// Up to about a millisecond of checking costs less on the API's own thread than a trip to another.
const FEW_SIGNATURES: usize = 48;
/// Payments that come at least this thickly make a group worth waiting [`GATHERING`] for.
const THICK_GAP: Duration = Duration::from_micros(500);
const GATHERING: Duration = Duration::from_millis(4);
/// A payment costs a third as much in a group of this many as alone, and little less in one twice the size.
const FAIR_GROUP: usize = 24;

/// At most [`FULL_GROUP`] payments, with their places in the queue.
pub(super) struct Submission {
    pub items: Vec<Item>,
    pub places: OwnedSemaphorePermit,
}

pub(super) fn start(handle: Handle, door: Arc<Door>) -> mpsc::UnboundedSender<Submission> {
    let (queue, mut queued) = mpsc::unbounded_channel::<Submission>();
    let network = handle.genesis().hash();
    tokio::spawn(async move {
        let mut thick_until = Instant::now();
        while let Some(Submission { mut items, mut places }) = queued.recv().await {
            if items.len() < FAIR_GROUP && Instant::now() < thick_until {
                tokio::time::sleep(GATHERING).await;
            }
            while items.len() < FULL_GROUP
                && let Ok(next) = queued.try_recv()
            {
                items.extend(next.items);
                places.merge(next.places);
            }
            // Two that come close together by chance prove nothing.
            thick_until = Instant::now() + THICK_GAP * items.len().min(FAIR_GROUP).saturating_sub(2) as u32;
            let signed = keep_signed(network, shed(&handle, items).await).await;
            if !signed.is_empty() {
                submit(&handle, signed, places, door.clone()).await;
            }
        }
    });
    queue
}

/// While the replica refuses new payments, only copies of those that it knows are worth a signature check.
async fn shed(handle: &Handle, items: Vec<Item>) -> Vec<Item> {
    if handle.view().borrow().refusal.is_none() {
        return items;
    }
    let sort_out = |replica: &mut Replica, now| {
        let mut items = items;
        if let Some(why) = replica.refusal(now) {
            let is_new = |item: &mut Item| !replica.may_know(item.payment.view(), &item.id);
            items.extract_if(.., is_new).for_each(|item| item.asker.tell(Word::Answer(Answer::TryLater(why))));
        }
        Ok(items)
    };
    handle.call(sort_out).await.unwrap_or_default()
}

async fn keep_signed(network: Hash, items: Vec<Item>) -> Vec<Item> {
    let signatures: usize = items.iter().map(|item| item.payment.view().signers().len()).sum();
    let check = move || {
        let views: Vec<PaymentView> = items.iter().map(|item| item.payment.view()).collect();
        let checked = check_payments(&network, &views);
        let signed = |(item, Checked { signed, .. }): (Item, Checked)| {
            if !signed {
                item.asker.tell(Word::BadSignature);
            }
            signed.then_some(item)
        };
        items.into_iter().zip(checked).filter_map(signed).collect()
    };
    if signatures <= FEW_SIGNATURES { check() } else { tokio::task::spawn_blocking(check).await.unwrap_or_default() }
}

/// If the replica has stopped, the askers are dropped, and their inquiries say "try later".
async fn submit(handle: &Handle, items: Vec<Item>, places: OwnedSemaphorePermit, door: Arc<Door>) {
    let submit = move |replica: &mut Replica, now| {
        let first_words = items.into_iter().map(|item| Ok((item.id, first_word(replica, now, &item)?, item.asker)));
        door.first_words(first_words.collect::<Result<_, Halt>>()?, Some(Instant::now()));
        drop(places);
        Ok(())
    };
    handle.post(submit).await;
}

fn first_word(replica: &mut Replica, now: Now, item: &Item) -> Result<Word, Halt> {
    if !replica.is_serving() {
        return Ok(Word::Answer(Answer::TryLater(TryLater::NotInSync)));
    }
    let answer = replica.submit(now, item.payment.clone(), item.id)?;
    let ruled_out = (answer == Answer::Unknown).then(|| ruled_out(replica.state(), item.payment.view())).flatten();
    let as_of = replica.state().tip().sequence;
    Ok(ruled_out.map_or(Word::Answer(answer), |otherwise| Word::TooOld { as_of, otherwise }))
}

/// Why no later ledger can take the payment, if it is for one of the two reasons that a confirmed payment would give.
fn ruled_out(state: &State, payment: PaymentView) -> Option<Answer> {
    if payment.expiry_ms() <= state.tip().close_time_ms {
        return Some(Answer::Expired);
    }
    let spent = payment.inputs().find(|input| state.spent().is_spent(*input));
    spent.map(|input| Answer::Rejected(Rejection::SpentInput { input }))
}
