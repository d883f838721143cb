//! Ordering and steering payouts, and what a row must pass before it comes to the gate like any other order.

use super::draft::{Decided, Draft, Item, decline_if, stop_if, wait_unless};
use super::gate::{self, Clearance};
use super::request::{Decision, PayoutPlacement};
use super::reserved::{Budget, Subject};
use crate::records::{
    Attempt, Deal, Destination, Key, Order, PayoutAction, PayoutOrder, Reason, Record, Refusal,
    Route, Steering,
};
use crate::rows::PayoutStatus;

pub fn order(draft: &mut Draft, placement: &PayoutPlacement) -> Decided {
    let PayoutOrder {
        key, payer, total, ..
    } = &placement.order;
    let tables = &mut draft.books.tables;
    let decided = [
        tables.payouts.get(&key.id).is_some(),
        tables.answers.get(&key.id).is_some(),
    ];
    stop_if(decided.contains(&true), Decision::Done)?;
    draft.await_changes(&Subject::Key(key.id))?;
    gate::check_token(draft, &key.token)?;
    let checked = match placement.refusal {
        Some((reason, _)) => Err(Decision::Declined(reason)),
        None => check_total(draft, &placement.order),
    };
    if let Err(Decision::Declined(reason)) = checked {
        let details = placement.refusal.map(|(_, message)| message);
        let refusal = Refusal {
            attempt: Some(Attempt {
                customer: payer.clone(),
                money: *total,
                reference: Vec::new(),
            }),
            key: key.clone(),
            reason,
            details,
        };
        return draft.push_refusal(refusal, payer);
    }
    checked?;
    stop_if(placement.is_trial, Decision::Cleared)?;
    let mut order = placement.order.clone();
    order.needs_approval |= gate::check_approval(draft, *total).is_err();
    draft.push(Item::new(Record::Payout(order), Subject::Key(key.id)))
}

/// Whether the payer could pay it all now, as one payment.
fn check_total(draft: &mut Draft, payout: &PayoutOrder) -> Decided {
    let order = Order {
        purpose: None,
        key: payout.key.clone(),
        payer: payout.payer.clone(),
        paid: payout.total,
        to: Destination::Address(draft.books.head.address),
        received: payout.total,
        fee: 0,
        quote: None,
        reference: Vec::new(),
        details: None,
    };
    let deal = Deal {
        route: Route::WithinFirm,
        decided_ms: draft.now_ms(),
        deadline_ms: None,
        order: Some(order),
        trade: None,
        credit: None,
    };
    gate::pass(draft, deal, Clearance::Reviewed).map(drop)
}

/// It is recorded even if it changes nothing, since these books may be behind.
pub fn steer(draft: &mut Draft, steering: &Steering, version: Option<u32>) -> Decided {
    let subject = Subject::Payout(steering.payout);
    draft.await_changes(&subject)?;
    (steering.by.iter()).try_for_each(|token| gate::check_token(draft, token))?;
    let rows_in_flight = draft.taken(&Budget::PayoutRows(steering.payout));
    let payout = draft.books.tables.payouts.get(&steering.payout);
    let payout = payout.ok_or(Decision::Declined(Reason::NotFound))?;
    let is_own = (steering.by.as_ref()).is_none_or(|it| *it == payout.order.key.token);
    stop_if(
        steering.action == PayoutAction::Approve && is_own,
        Decision::OwnOrder,
    )?;
    stop_if(
        version.is_some_and(|it| it != payout.version),
        Decision::Overtaken,
    )?;
    stop_if(!payout.admits(steering.action), Decision::Stopped)?;
    // The core may have released what it had reserved for the rows that failed.
    let is_unfunded = steering.action == PayoutAction::Retry && payout.order.payer.is_account();
    decline_if(is_unfunded, Reason::Declined)?;
    // A person's late word must not undo `completed`. The gateway's own pause still binds a later retry.
    let stops = matches!(
        steering.action,
        PayoutAction::Pause(_) | PayoutAction::Cancel
    );
    let is_late = stops && steering.by.is_some() && payout.status() == PayoutStatus::Completed;
    decline_if(is_late, Reason::NoLongerOpen)?;
    if steering.action == PayoutAction::Fence {
        stop_if(!payout.needs_fence, Decision::Done)?;
        wait_unless(rows_in_flight == 0)?;
    }
    draft.push(Item::new(Record::Steering(steering.clone()), subject))
}

/// Stands around whatever `decide` would record under a `key`, in case that is a row's.
pub fn guard_row(
    draft: &mut Draft,
    key: Option<&Key>,
    decide: impl FnOnce(&mut Draft) -> Decided,
) -> Decided {
    let Some((key, row)) = key.and_then(|it| Some((it, it.payout_row()?))) else {
        return decide(draft);
    };
    let tables = &mut draft.books.tables;
    let attempt = tables.payout_row(row.payout, row.row).map(|it| it.attempt);
    let status = tables.payouts.get(&row.payout).map(|it| it.status());
    stop_if(tables.answers.get(&key.id).is_some(), Decision::Done)?;
    draft.await_changes(&Subject::Payout(row.payout))?;
    let may_go = status == Some(PayoutStatus::Running) && attempt == Some(row.attempt);
    stop_if(!may_go, Decision::Stopped)?;
    decide(draft)?;
    draft.reserved.take(Budget::PayoutRows(row.payout), 1);
    Ok(())
}
