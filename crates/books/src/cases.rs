//! Finding a remittance's cases, for deciding and posting alike.

use crate::books::Tables;
use crate::records::{
    Answer, CASE_LIFETIME_MS, CASES_PER_REMITTANCE, CaseOpening, Deal, Destination, Review,
    ReviewState, Source, Status,
};
use crate::rows::{Case, Counted};
use crate::values::Id;

impl Tables {
    /// Oldest first.
    pub fn cases_of(&mut self, reference: Id) -> Vec<Case> {
        let ids = (0..CASES_PER_REMITTANCE).map(|it| CaseOpening::id_of(reference, it));
        ids.filter_map(|id| self.cases.get(&id).cloned()).collect()
    }

    pub(crate) fn open_case_of(&mut self, reference: Id) -> Option<Case> {
        (self.cases_of(reference).into_iter()).find(|it| !it.state.is_final())
    }

    /// The reference of the firm's confirmed remittance with that id.
    pub(crate) fn reference_of(&mut self, payment: Id) -> Option<Id> {
        let Answer::Order(order, progress) = &self.answers.get(&payment)?.answer else {
            return None;
        };
        let is_paid = matches!(progress.status, Status::Confirmed { .. });
        (is_paid && matches!(order.to, Destination::Remittance { .. }))
            .then(|| Id::of(progress.ledger_payment))
    }

    /// The reference of the remittance that the deal refunds, to either side, and how much of what its payee got.
    pub(crate) fn refunded_by(&mut self, deal: &Deal) -> Option<(Id, u64)> {
        match (&deal.order, &deal.credit) {
            (Some(order), _) => Some((deal.refunded()?, order.paid.amount)),
            (None, Some(credit)) => match credit.source {
                Source::Refund { of, part, .. } => Some((self.reference_of(of)?, part)),
                Source::Remittance { .. } => None,
            },
            (None, None) => None,
        }
    }

    /// Whether it is the firm's side of a remittance, which has no other case open.
    pub(crate) fn may_open(&mut self, case: &CaseOpening) -> bool {
        let remittance = match case.is_own() {
            true => (self.reference_of(case.senders_id) == Some(case.reference))
                .then(|| self.confirmed_order(case.senders_id))
                .flatten()
                .and_then(|it| match &it.to {
                    Destination::Remittance { firm } => Some((firm, &it.payer, it.received)),
                    _ => None,
                }),
            false => (self.received.get(&case.reference).map(|it| &it.credit))
                .filter(|it| {
                    matches!(it.source, Source::Remittance { senders_id } if senders_id == case.senders_id)
                })
                .map(|it| (&it.firm, &it.customer, it.money)),
        };
        let fits = remittance.is_some_and(|(firm, customer, got)| {
            (firm, customer, got.asset) == (&case.partner, &case.customer, case.money.asset)
                && (1..=got.amount).contains(&case.money.amount)
        });
        let is_free = |it: &Case| it.state.is_final() && it.opening.number != case.number;
        self.cases_of(case.reference).iter().all(is_free)
            && fits
            && case.number < CASES_PER_REMITTANCE
            && case.lifetime_ms <= CASE_LIFETIME_MS
    }

    /// The most that its lock may have.
    pub(crate) fn still_asked(&mut self, case: &Case) -> u64 {
        case.unreturned().min(self.left_of(case.opening.claim()))
    }

    /// That of the recalled credit, unless it has been allowed.
    pub(crate) fn review_before(&mut self, case: &Case) -> Option<Review> {
        let id = self
            .received
            .get(&case.opening.reference)?
            .review
            .as_ref()?;
        let review = self.reviews.get(id)?;
        (review.state != ReviewState::Allowed).then(|| review.clone())
    }

    pub(crate) fn count_of(&mut self, of: &Counted) -> u32 {
        self.case_counts.get(of).map_or(0, |it| it.count)
    }
}
