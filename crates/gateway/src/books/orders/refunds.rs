//! That a remittance is returned at most once, and from which outputs.
//!
//! The index `one_refund_is_sent` would refuse a second refund anyway, but it would fail the whole batch.

use std::collections::HashMap;

use super::order::{Claim, Order};
use crate::books::compliance::reviews::{OUTPUT_REVIEW, REVIEW_ID, ReviewRow, credit_review};
use crate::books::refunds::is_sent_back;
use crate::books::rows::{ANNOUNCEMENT_REFERENCE, AnnouncementRow, OutputRow, PaymentRow};
use crate::database::{self, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::ReviewState;

/// A remittance that an order of this batch would return.
enum Remittance {
    Refunded,
    UnderReview,
    /// These outputs, which nothing else may spend, are the ones that go back.
    Refused(Vec<OutputRow>),
    Credited,
}

/// By their references.
pub struct Refunds(HashMap<String, Remittance>);

impl Refunds {
    pub async fn load(session: &mut Session, orders: &[&Order]) -> database::Result<Refunds> {
        let mut found = HashMap::new();
        for reference in orders.iter().filter_map(|order| order.claim()?.refund_of()) {
            let id = credit_review(reference);
            let review: Option<ReviewRow> = session.select(REVIEW_ID, vec![&id]).await?.pop();
            let received: Option<AnnouncementRow> = session
                .select(ANNOUNCEMENT_REFERENCE, vec![reference])
                .await?
                .pop();
            let is_refunded = match received.and_then(|row| Some((row.customer, row.ledger?))) {
                Some((payee, ledger)) => is_sent_back(session, &payee, ledger, reference).await?,
                None => false,
            };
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
        Ok(Refunds(found))
    }

    pub fn check(&self, claim: &Claim) -> Result<(), ApiError> {
        match claim.refund_of().map(|reference| &self.0[reference]) {
            Some(Remittance::Refunded) => Err(ErrorCode::AlreadyRefunded
                .because("that remittance has been refunded, or is being")),
            Some(Remittance::UnderReview) => Err(ErrorCode::Held
                .because("that remittance is under review; allow or refuse it first")),
            _ => Ok(()),
        }
    }

    pub fn refused_outputs(&self, claim: &Claim) -> Option<&[OutputRow]> {
        match &self.0[claim.refund_of()?] {
            Remittance::Refused(outputs) => Some(outputs),
            _ => None,
        }
    }

    /// Takes note of a payment that has been signed.
    pub fn note(&mut self, payment: &PaymentRow) {
        let returned = payment.refund_of.clone();
        self.0
            .extend(returned.map(|reference| (reference, Remittance::Refunded)));
    }
}
