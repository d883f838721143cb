//! That a remittance is returned at most once, and from which outputs.
//!
//! The index `one_refund_is_sent` would refuse a second refund anyway, but it would fail the whole batch.

use std::collections::HashMap;

use super::{Batch, Stop};
use crate::books::coins::Selection;
use crate::books::compliance::reviews::{OUTPUT_REVIEW, REVIEW_ID, ReviewRow};
use crate::books::orders::order::{Claim, Order};
use crate::books::posting::credit_review;
use crate::books::rows::OutputRow;
use crate::database::{self, Session};
use crate::error::ErrorCode;
use crate::model::ReviewState;
use crate::money::Money;

/// A remittance that an order of this batch would return.
pub(super) enum Remittance {
    Refunded,
    UnderReview,
    /// These outputs, which nothing else may spend, are the ones that go back.
    Refused(Vec<OutputRow>),
    Credited,
}

/// A refund's reference ends with the remittance's. So books that were restored, and have forgotten the refund, find it
/// again among the spends that they did not make.
const REFUNDED: &str = "SELECT 1 FROM payments WHERE refund_of = $1 AND status <> 'expired'
    UNION ALL SELECT 1 FROM announcements JOIN entries ON entries.customer = announcements.customer AND entries.ledger >= announcements.ledger
    WHERE announcements.reference = $1 AND entries.kind = 'unknown_spend' AND substr(entries.reference, 33) = $1";

/// By their references.
pub(super) async fn load(
    session: &mut Session,
    orders: &[&Order],
) -> database::Result<HashMap<String, Remittance>> {
    let mut found = HashMap::new();
    for reference in orders.iter().filter_map(|order| order.claim()?.refund_of()) {
        let id = credit_review(reference);
        let review: Option<ReviewRow> = session.select(REVIEW_ID, vec![&id]).await?.pop();
        let is_refunded = session
            .first::<()>(REFUNDED, vec![reference.into()])
            .await?
            .is_some();
        let remittance = match review.map(|row| row.state) {
            _ if is_refunded => Remittance::Refunded,
            None | Some(ReviewState::Allowed) => Remittance::Credited,
            Some(ReviewState::Screening | ReviewState::Held) => Remittance::UnderReview,
            Some(ReviewState::Refused) => {
                Remittance::Refused(session.select(OUTPUT_REVIEW, vec![&id]).await?)
            }
        };
        found.insert(reference.into(), remittance);
    }
    Ok(found)
}

impl Batch<'_> {
    pub(super) fn check_refund(&self, claim: &Claim) -> Result<(), Stop> {
        let error =
            match claim.refund_of().map(|reference| &self.refunds[reference]) {
                Some(Remittance::Refunded) => ErrorCode::AlreadyRefunded
                    .because("that remittance has been refunded, or is being"),
                Some(Remittance::UnderReview) => ErrorCode::Held
                    .because("that remittance is under review; allow or refuse it first"),
                _ => return Ok(()),
            };
        Err(error.into())
    }

    /// The outputs that pay for `claim`.
    pub(super) fn select_for(
        &mut self,
        claim: &Claim,
        customer: &str,
        price: Money,
    ) -> Result<Selection, Stop> {
        let Some(Remittance::Refused(outputs)) =
            claim.refund_of().map(|reference| &self.refunds[reference])
        else {
            return self.select(customer, price);
        };
        let is_free = |row: &OutputRow| {
            let hold = self.writes.holds.get(&row.number);
            hold.map_or(row.held_until_ms, |hold| hold.held_until_ms) <= self.now_ms
        };
        if !outputs.iter().all(is_free) {
            return Err(Stop::Blocked);
        }
        let spent = || {
            ErrorCode::InsufficientFunds
                .because("the money of that remittance has been spent")
                .into()
        };
        Selection::exactly(outputs, price).ok_or_else(spent)
    }
}
