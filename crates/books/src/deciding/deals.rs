//! Requests that move money. Only the posted books can refuse one.

use trellis_ledger::accounts::{MAX_APPEND_FREEZES, Step, Terms, Transfer};
use trellis_ledger::{Freeze, Hash};

use super::dealing;
use super::draft::{Decided, Draft, Item, decline_if, stop_if};
use super::gate::{self, Clearance, Passed};
use super::grounds::check_phone;
use super::request::{Decision, Placement};
use super::reserved::Subject;
use crate::keys::RecordsVersion;
use crate::party::Party;
use crate::records::{
    Cancellation, Claim, Credit, Deal, Destination, Key, Order, Purpose, Reason, Record, Refusal,
    Review, ReviewState, Route, SettingName, Trade, net_of_moves,
};
use crate::rows::Intended;
use crate::values::{Id, Text};

/// How long a partner that never initiates can tie up a desk's money.
pub const AUTHORIZATION_MS: u64 = 5_000;

pub fn order(draft: &mut Draft, placement: &Placement) -> Decided {
    let decided = place(draft, placement);
    refuse_if_declined(draft, &placement.order, decided)
}

pub fn clear(draft: &mut Draft, placement: &Placement) -> Decided {
    let passed =
        admit(draft, placement).and_then(|(deal, clearance)| gate::pass(draft, deal, clearance));
    refuse_if_declined(draft, &placement.order, passed.and(Err(Decision::Cleared)))
}

pub fn refuse_if_declined(draft: &mut Draft, order: &Order, decided: Decided) -> Decided {
    let Err(Decision::Declined(reason)) = decided else {
        return decided;
    };
    if stops_all_rows(draft, order, reason) {
        return decided;
    }
    let refusal = Refusal::of(order, reason);
    let record = match reason {
        // `admit` has seen that the key is undecided. It may have an open review, which must not keep the core's money reserved.
        Reason::TooLate => return draft.push_unwitnessed(refusal, &order.payer),
        _ if !may_skip_the_witness(draft, order) => return refuse(draft, &refusal, &order.payer),
        Reason::InsufficientFunds => Record::Shortfall(refusal),
        // Only an append lifts a block, so the ledger's conflict check covers this one.
        Reason::Blocked => Record::Refusal(refusal),
        _ => return refuse(draft, &refusal, &order.payer),
    };
    undecided(draft, &order.key)?;
    draft.push_unpaid(record, order.key.id, &order.payer)
}

/// Whether the order's refusal can be written by books that may be behind. A capture and a refund may spend money that is set
/// aside for them, which a [`Record::Shortfall`] knows nothing of.
fn may_skip_the_witness(draft: &mut Draft, order: &Order) -> bool {
    draft.version >= RecordsVersion::Two
        && matches!(order.purpose, None | Some(Purpose::Request(_)))
        && !matches!(order.to, Destination::Refund { .. })
        && draft
            .books
            .tables
            .customers
            .get(&order.payer.customer)
            .is_some()
}

/// Whether the order is a row, and every other row would be refused for the same `reason`. Its key then stays undecided.
fn stops_all_rows(draft: &mut Draft, order: &Order, reason: Reason) -> bool {
    order.key.payout_row().is_some()
        && match reason {
            Reason::InsufficientFunds | Reason::OverLimit | Reason::Frozen => true,
            Reason::Blocked => (draft.books.tables.customers.get(&order.payer.customer))
                .is_some_and(|it| it.controls.blocked),
            _ => false,
        }
}

/// Checks that the order still means what it did when it came, and when it was reviewed.
pub fn admit(draft: &mut Draft, placement: &Placement) -> Result<(Deal, Clearance), Decision> {
    let mut order = placement.order.clone();
    let review = undecided(draft, &order.key);
    let is_late = (placement.deadline_ms).is_some_and(|it| it <= draft.now_ms());
    decline_if(
        is_late && matches!(review, Ok(_) | Err(Decision::Held)),
        Reason::TooLate,
    )?;
    let review = review?;
    for (phone, customer) in &placement.named {
        check_phone(draft, phone, customer.as_ref())?;
    }
    let clearance = match review {
        Some(review) => {
            decline_if(
                review.state != ReviewState::Allowed,
                Reason::RefusedInReview,
            )?;
            decline_if(!review.is_of(&order), Reason::NotAsReviewed)?;
            // It counts toward the limit of the token that first asked. One that is revoked has no limit left, so then it is the
            // order of the token that sends it now.
            let first = review
                .key()
                .filter(|it| draft.books.tables.grant(&it.token).is_some());
            order.key = first.cloned().unwrap_or(order.key);
            Clearance::Reviewed
        }
        None => Clearance::of(placement.is_screened),
    };
    gate::check_token(draft, &order.key.token)?;
    let deal = Deal {
        route: Route::WithinFirm,
        decided_ms: draft.now_ms(),
        deadline_ms: None,
        order: Some(order),
        trade: placement.trade.clone(),
        credit: placement.credit.clone(),
    };
    Ok((deal, clearance))
}

fn place(draft: &mut Draft, placement: &Placement) -> Decided {
    let (mut deal, clearance) = admit(draft, placement)?;
    let me = draft.books.head.address;
    let moved = placement.terms.as_ref().map(|it| net_of_moves(it, &me));
    stop_if(deal.net() != moved.unwrap_or_default(), Decision::Malformed)?;
    // A quote that the client never saw must not use up its key.
    let has_expired = (placement.terms.iter()).any(|it| it.expiry_ms <= draft.now_ms());
    stop_if(
        has_expired && placement.order.quote.is_none(),
        Decision::Overtaken,
    )?;
    let limits = [placement.deadline_ms, placement.settle_by_ms];
    let deadline_ms = set_deadline(draft, &mut deal, limits.into_iter().flatten().min())?;
    let step = (placement.terms.as_ref())
        .map(|it| initiation(draft, it, placement.binding, deadline_ms))
        .transpose()?;
    let place = step.as_ref().map(|_| draft.next_step());
    if let Some(step) = place {
        deal.route = Route::Initiation { step };
    }
    let passed = gate::pass(draft, deal, clearance)?;
    let Order { key, to, paid, .. } = &placement.order;
    let &Destination::Freeze { frozen, .. } = to else {
        record(draft, passed, Subject::Key(key.id), step)?;
        draft.bindings.extend(place.zip(placement.binding));
        return Ok(());
    };
    let freezing = placement
        .freeze
        .as_ref()
        .filter(|it| it.owners.len() <= MAX_APPEND_FREEZES);
    let freezing = freezing.ok_or(Decision::Malformed)?;
    draft.await_next_append_unless(draft.is_empty())?;
    record(draft, passed, Subject::Key(key.id), step)?;
    let asset = paid.asset;
    let orders = freezing.owners.iter().map(|&owner| Freeze {
        asset,
        owner,
        frozen,
    });
    draft.close_with(orders.collect(), freezing.issuer.clone());
    Ok(())
}

/// A transfer must not outlast the request that it pays, or the time that the core has given.
fn set_deadline(
    draft: &mut Draft,
    deal: &mut Deal,
    cores_ms: Option<u64>,
) -> Result<u64, Decision> {
    if let Some(cores_ms) = cores_ms {
        stop_if(!deal.has_account(), Decision::Malformed)?;
        stop_if(cores_ms <= draft.now_ms(), Decision::Overtaken)?;
    }
    let row = deal
        .intent()
        .and_then(|id| draft.books.tables.intents.get(&id));
    deal.deadline_ms = (row.map(Intended::expires_ms).into_iter().chain(cores_ms)).min();
    Ok(deal.deadline_ms.unwrap_or(u64::MAX))
}

fn initiation(
    draft: &Draft,
    terms: &Terms,
    binding: Option<Hash>,
    deadline_ms: u64,
) -> Result<Step, Decision> {
    let terms = Terms {
        expiry_ms: terms.expiry_ms.min(draft.expiry_ms),
        // It keeps the room for the root of all bindings.
        reference: binding.map_or_else(|| terms.reference.clone(), |it| it.0.into()),
        moves: terms.moves.clone(),
    };
    stop_if(
        !terms.is_well_formed(&draft.books.head.address),
        Decision::Malformed,
    )?;
    decline_if(terms.expiry_ms <= draft.now_ms(), Reason::QuoteExpired)?;
    let least = |asset| {
        draft
            .least_amounts
            .get(usize::from(asset))
            .copied()
            .unwrap_or(0)
    };
    let is_junk = terms.outputs().any(|it| it.amount < least(it.asset));
    decline_if(is_junk, Reason::BelowLeastAmount)?;
    Ok(Step::Initiate(Terms {
        expiry_ms: terms.expiry_ms.min(deadline_ms),
        ..terms
    }))
}

/// It computes the id itself, so the ledger lets only these terms settle. And the deal gives each of their moves to a customer.
pub fn authorize(
    draft: &mut Draft,
    transfer: &Transfer,
    trade: &Option<Trade>,
    credit: &Option<Credit>,
    is_screened: bool,
    phone: &Option<Text>,
    settle_by_ms: Option<u64>,
) -> Decided {
    let id = transfer.id(&draft.network).ok_or(Decision::Malformed)?;
    check_unauthorized(draft, id, trade, credit)?;
    let mut deal = Deal {
        route: Route::Authorization { transfer: id },
        decided_ms: draft.now_ms(),
        deadline_ms: None,
        order: None,
        trade: trade.clone(),
        credit: credit.clone(),
    };
    let (
        me,
        Transfer {
            initiator, terms, ..
        },
    ) = (draft.books.head.address, transfer);
    if *initiator == me || deal.partner().is_none() || deal.net() != net_of_moves(terms, &me) {
        return Err(Decision::Malformed);
    }
    decline_if(terms.expiry_ms <= draft.now_ms(), Reason::QuoteExpired)?;
    let rested_ms = draft
        .clock_ms
        .saturating_sub(draft.now_ms())
        .min(draft.expiry_ms - draft.now_ms());
    let step = Step::Authorize {
        transfer: id,
        initiator: *initiator,
        expiry_ms: terms
            .expiry_ms
            .min(draft.now_ms() + rested_ms + AUTHORIZATION_MS)
            .min(set_deadline(draft, &mut deal, settle_by_ms)?),
    };
    draft.await_changes(&Subject::Transfer(id))?;
    if let Some(phone) = phone {
        check_phone(draft, phone, credit.as_ref().and_then(Credit::holder))?;
    }
    (deal.partner().iter()).try_for_each(|it| dealing::check_account(draft, it, *initiator))?;
    let taken = dealing::check_terms(draft, &deal)?;
    let passed = gate::pass(draft, deal, Clearance::of(is_screened))?;
    record(draft, passed, Subject::Transfer(id), Some(step))?;
    (taken.into_iter()).for_each(|(budget, amount)| draft.reserved.take(budget, amount));
    Ok(())
}

/// A transfer is authorized only once. Its id does not cover whom it credits, so the same id may come with other parts.
fn check_unauthorized(
    draft: &mut Draft,
    transfer: Hash,
    trade: &Option<Trade>,
    credit: &Option<Credit>,
) -> Decided {
    let tables = &mut draft.books.tables;
    let Some(row) = tables.transfers.get(&transfer) else {
        return Ok(());
    };
    let is_same = match (row.open.clone(), credit, trade) {
        (Some(open), ..) => (&open.deal.trade, &open.deal.credit) == (trade, credit),
        (None, Some(credit), _) => {
            let received = tables.received.get(&Id::of(transfer));
            received.ok_or(Decision::Ended)?.credit == *credit
        }
        (None, None, Some(trade)) if tables.left_of(Claim::Quote(trade.quote)) == 0 => true,
        (None, None, _) => return Err(Decision::Ended),
    };
    Err(if is_same {
        Decision::Done
    } else {
        Decision::Other
    })
}

/// Safe at any time, also beside the transfer's own initiation.
pub fn cancel(draft: &mut Draft, cancellation: &Cancellation) -> Decided {
    let transfer = cancellation.transfer;
    let is_open = match draft.books.tables.transfers.get(&transfer) {
        Some(row) => row.open.is_some(),
        None => draft.await_changes(&Subject::Transfer(transfer)).is_err(),
    };
    if !is_open {
        return Err(Decision::Done);
    }
    draft.push(Item {
        step: Some(Step::Cancel { transfer }),
        ..Item::new(
            Record::Cancellation(cancellation.clone()),
            Subject::Cancellation(transfer),
        )
    })
}

pub fn refuse(draft: &mut Draft, refusal: &Refusal, payer: &Party) -> Decided {
    undecided(draft, &refusal.key)?;
    draft.push_refusal(refusal.clone(), payer)
}

/// Whether the key can be decided now. Returns its review, if it has had one.
pub fn undecided(draft: &mut Draft, key: &Key) -> Result<Option<Review>, Decision> {
    let tables = &mut draft.books.tables;
    stop_if(tables.answers.get(&key.id).is_some(), Decision::Done)?;
    let review = tables.reviews.get(&Review::id_of_order(key.id)).cloned();
    if let Some(review) = &review {
        let is_another = review.key().is_none_or(|it| !it.is_for(key.request));
        stop_if(is_another, Decision::KeyReused)?;
        stop_if(review.is_open(), Decision::Held)?;
    }
    draft.await_changes(&Subject::Setting(SettingName::KeyPrefix))?;
    // Also with a review, since the lost books may have ended that, and paid.
    let is_stale = !key
        .text
        .as_str()
        .starts_with(draft.books.tables.key_prefix());
    stop_if(is_stale && key.payout_row().is_none(), Decision::StaleKey)?;
    draft.await_changes(&Subject::Key(key.id))?;
    Ok(review)
}

fn record(
    draft: &mut Draft,
    Passed { deal, mut subjects }: Passed,
    subject: Subject,
    step: Option<Step>,
) -> Decided {
    subjects.push(subject);
    draft.push(Item {
        record: Record::Deal(deal.into()),
        step,
        subjects,
    })
}
