//! A step of a funding or a redemption. It counts only if it follows the order's last (compare and swap).

use super::draft::{Decided, Draft, Item, decline_if, stop_if, wait_unless};
use super::gate;
use super::request::Decision;
use super::reserved::Subject;
use crate::records::{Claim, Reason, Record, TreasuryKind, TreasuryOrder, TreasuryState};
use crate::rows::{Incoming, IntentState};
use crate::values::Text;

pub fn step(draft: &mut Draft, order: &TreasuryOrder, by: &Option<Text>) -> Decided {
    let present = draft.books.tables.treasury_orders.get(&order.id);
    let is_past = present.is_some_and(|it| it.version >= order.version);
    stop_if(present == Some(order), Decision::Done)?;
    stop_if(is_past, Decision::Other)?;
    stop_if(!order.follows(present), Decision::Overtaken)?;
    (by.iter()).try_for_each(|token| gate::check_token(draft, token))?;
    match (&order.key, order.kind) {
        (Some(_), TreasuryKind::Funding) => check_funding(draft, order)?,
        (None, TreasuryKind::Redemption) => check_redeemed(draft, order)?,
        _ => {}
    }
    // A funding and its payment request have one id, so a deal that pays it waits too.
    let record = Record::Treasury(order.clone().into());
    draft.push(Item::new(record, Subject::Intent(order.id)))
}

/// A funding that has been paid is completed, unless the firm has sent all of that back.
fn check_funding(draft: &mut Draft, order: &TreasuryOrder) -> Decided {
    let tables = &mut draft.books.tables;
    let payment = match tables.intents.get(&order.id).map(|it| &it.state) {
        Some(IntentState::Paying) => return Err(Decision::Wait),
        Some(IntentState::Paid(it)) => it.by,
        _ => return Ok(()),
    };
    let is_true = match (&order.state, payment) {
        (TreasuryState::Completed | TreasuryState::AwaitingIssuer, _) => true,
        (TreasuryState::Failed, Incoming::Remittance(it)) => {
            tables.left_of(Claim::RefundSent(it)) == 0
        }
        _ => false,
    };
    decline_if(!is_true, Reason::AlreadyPaid)
}

/// An issuer takes in, and pays by bank, just what its reserve has kept of the remittance.
fn check_redeemed(draft: &mut Draft, order: &TreasuryOrder) -> Decided {
    if order.version > 0 && order.state != TreasuryState::Completed {
        return Ok(());
    }
    let claim = Claim::RefundSent(order.link.ok_or(Decision::Malformed)?);
    draft.await_changes(&Subject::Claim(claim))?;
    let tables = &mut draft.books.tables;
    wait_unless(tables.claims.get(&claim).is_none_or(|it| !it.is_open))?;
    stop_if(
        tables.left_of(claim) != order.money.amount,
        Decision::Overtaken,
    )
}
