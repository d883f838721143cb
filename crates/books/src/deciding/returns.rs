//! What a recall changes at the gate.

use super::draft::{Decided, Draft, decline_if, wait_unless};
use super::request::Decision;
use super::reserved::Subject;
use crate::records::{Deal, Leg, Order, Reason};
use crate::table::Row;

/// What a case allows a deal.
pub struct Allowed<'a> {
    /// It passes even if its customer is blocked. A credit is then held for review.
    leg: Option<Leg<'a>>,
    /// How much a lock has for it.
    locked: u64,
}

impl Allowed<'_> {
    pub fn despite_a_block(&self, leg: Leg, checked: Decided) -> Decided {
        match checked {
            Err(Decision::Declined(Reason::Blocked)) if self.leg == Some(leg) => Ok(()),
            checked => checked,
        }
    }

    pub fn locked_for(&self, leg: Leg) -> u64 {
        if self.leg == Some(leg) {
            self.locked
        } else {
            0
        }
    }
}

/// A return passes its payee's block, and any refund of a recalled remittance passes that of its sender.
pub fn check<'a>(draft: &mut Draft, deal: &'a Deal) -> Result<Allowed<'a>, Decision> {
    let (tables, order) = (&mut draft.books.tables, deal.order.as_ref());
    let refunded = tables.refunded_by(deal);
    let cases = refunded.map_or(Vec::new(), |(it, _)| tables.cases_of(it));
    let Some((order, id)) = order.zip(order.and_then(Order::case)) else {
        let credit = (deal.credit.as_ref()).filter(|_| order.is_none() && !cases.is_empty());
        let leg = credit.map(|it| (&it.customer.customer, it.money));
        return Ok(Allowed { leg, locked: 0 });
    };
    let case = (cases.iter()).find(|it| it.key() == id && !it.opening.is_own());
    let case = case.ok_or(Decision::Declined(Reason::NotFound))?;
    // A credit that was refused in review goes back only whole.
    let whole = tables.review_before(case).map_or(0, |it| it.locked());
    draft.await_changes(&Subject::Claim(case.opening.claim()))?;
    wait_unless(case.returning == 0)?;
    let has_ended = case.state.is_final() || case.due_ms <= draft.now_ms();
    decline_if(has_ended, Reason::NoLongerOpen)?;
    let most = case.unreturned().max(whole);
    decline_if(order.paid.amount > most, Reason::WrongAmount)?;
    Ok(Allowed {
        leg: Some((&order.payer.customer, order.paid)),
        locked: case.locked,
    })
}
