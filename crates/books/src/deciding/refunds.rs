//! What a refund may return, and to whom. How much is left of that is a matter of its claims.

use super::draft::{Decided, Draft, decline_if, stop_if};
use super::request::Decision;
use crate::records::{Deal, Order, Purpose, Reason, Review, Source};

/// A refund within the firm goes from an order's payee back to its payer.
pub fn check_within_firm(draft: &mut Draft, refund: &Order) -> Decided {
    let Some(Purpose::Refund(of)) = refund.purpose else {
        return Ok(());
    };
    let order = draft.books.tables.confirmed_order(of);
    let order = (order.filter(|it| it.is_refundable_within_firm()))
        .ok_or(Decision::Declined(Reason::NotFound))?;
    let is_reversed = (refund.payee(), Some(&refund.payer)) == (Some(&order.payer), order.payee());
    stop_if(
        !is_reversed || refund.paid.asset != order.received.asset,
        Decision::Malformed,
    )
}

/// The review of the remittance that the deal refunds, if there is one. A refund is in the asset that its payee got.
pub fn returned_review(draft: &mut Draft, deal: &Deal) -> Result<Option<Review>, Decision> {
    let (Some(reference), Some(order)) = (deal.refunded(), &deal.order) else {
        return Ok(None);
    };
    let tables = &mut draft.books.tables;
    let received = tables.received.get(&reference);
    let received = received.filter(|it| matches!(it.credit.source, Source::Remittance { .. }));
    let received = received.ok_or(Decision::Declined(Reason::NotFound))?;
    if (&received.credit.customer, received.credit.money.asset) != (&order.payer, order.paid.asset)
    {
        return Err(Decision::Malformed);
    }
    // It would come back as a new credit, free of the verdict on the first.
    let is_to_itself = (deal.credit.as_ref()).is_some_and(|it| it.customer == order.payer);
    decline_if(is_to_itself, Reason::Declined)?;
    match (received.review.as_ref()).and_then(|id| tables.reviews.get(id)) {
        Some(it) if it.is_open() => Err(Decision::Held),
        // A review locks all of its credit or none, so a part would set the rest free.
        Some(it) if it.locked() > order.paid.amount => {
            Err(Decision::Declined(Reason::RefundedOnlyWhole))
        }
        review => Ok(review.cloned()),
    }
}
