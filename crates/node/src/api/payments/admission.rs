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
        while let Some(Submission {
            mut items,
            mut places,
        }) = queued.recv().await
        {
            let screens = is_refusing(&handle);
            if handle.view().borrow().rationing {
                call_for_naps();
            } else if items.len() < FAIR_GROUP && Instant::now() < thick_until {
                tokio::time::sleep(GATHERING).await;
            }
            while items.len() < if screens { FULL_SCREENING } else { FULL_GROUP }
                && let Ok(next) = queued.try_recv()
            {
                items.extend(next.items);
                places.merge(next.places);
            }
            // Two that come close together by chance prove nothing.
            thick_until =
                Instant::now() + THICK_GAP * items.len().min(FAIR_GROUP).saturating_sub(2) as u32;
            let items = if screens {
                screen(&handle, items).await
            } else {
                items
            };
            let signed = keep_signed(network, items).await;
            if !signed.is_empty() {
                submit(&handle, signed, places, door.clone()).await;
            }
        }
    });
    queue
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

async fn keep_signed(network: Hash, items: Vec<Item>) -> Vec<Item> {
    let signatures: usize = items
        .iter()
        .map(|item| item.payment.view().signers().len())
        .sum();
    let check = move || {
        let views: Vec<PaymentView> = items.iter().map(|item| item.payment.view()).collect();
        // One bad signature makes its whole group cost several times as much.
        let checked: Vec<Checked> = views
            .chunks(FULL_GROUP)
            .flat_map(|group| check_payments(&network, group))
            .collect();
        let signed = |(item, Checked { signed, .. }): (Item, Checked)| {
            if !signed {
                item.asker.tell(Word::BadSignature);
            }
            signed.then_some(item)
        };
        items.into_iter().zip(checked).filter_map(signed).collect()
    };
    if signatures <= FEW_SIGNATURES {
        check()
    } else {
        tokio::task::spawn_blocking(check).await.unwrap_or_default()
    }
}

/// If the replica has stopped, the askers are dropped, and their inquiries say "try later".
async fn submit(handle: &Handle, items: Vec<Item>, places: OwnedSemaphorePermit, door: Arc<Door>) {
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
