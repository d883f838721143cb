//! A step of a funding or a redemption. It counts only if it follows the order's last (compare and swap).

use super::draft::{Decided, Draft, Item, decline_if, stop_if, wait_unless};
use super::gate;
use super::request::Decision;
use super::reserved::Subject;
use crate::records::{Reason, Record, TreasuryOrder, TreasuryState};
use crate::rows::IntentState;
use crate::values::Text;

pub fn step(draft: &mut Draft, order: &TreasuryOrder, by: &Option<Text>) -> Decided {
    let present = draft.books.tables.treasury_orders.get(&order.id);
    let is_past = present.is_some_and(|it| it.version >= order.version);
    stop_if(present == Some(order), Decision::Done)?;
    stop_if(is_past, Decision::Other)?;
    stop_if(!order.follows(present), Decision::Overtaken)?;
    (by.iter()).try_for_each(|token| gate::check_token(draft, token))?;
    if order.payment_request().is_some() {
        let request = draft.books.tables.intents.get(&order.id);
        let state = request.map(|it| &it.state);
        wait_unless(state != Some(&IntentState::Paying))?;
        let is_paid = matches!(state, Some(IntentState::Paid(_)));
        let is_completed = order.state == TreasuryState::Completed;
        decline_if(is_paid && !is_completed, Reason::AlreadyPaid)?;
    }
    // A funding and its payment request have one id, so a deal that pays it waits too.
    let record = Record::Treasury(order.clone().into());
    draft.push(Item::new(record, Subject::Intent(order.id)))
}
