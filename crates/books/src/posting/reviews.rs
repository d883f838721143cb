//! Reviews. Nobody can refuse a payment on the ledger, so a credit is always entered. But the same posting locks it, and so
//! there is no moment at which money that has not been screened can be spent.

use super::{Contradiction, Posting, require};
use crate::records::{Deal, Referral, Review, ReviewState, Reviewed, Verdict};
use crate::rows::{Entry, EntryKind, Event};
use crate::values::{Money, Text};

impl Posting<'_> {
    /// Opens the entry's review, if it needs one. The price of a desk's trade was screened with that trade.
    pub(super) fn quarantine(&mut self, entry: &Entry) -> Option<Text> {
        // The core has the account's money, and so only the core can lock it.
        let amount = u64::try_from(entry.amount).ok();
        let amount = amount.filter(|_| !entry.customer.is_account())?;
        let customer = self.tables.customers.get(&entry.customer.customer);
        let is_blocked = customer.is_some_and(|it| it.controls.blocked);
        let is_screened = self.tables.rules().is_some_and(|rules| rules.screens)
            && !matches!(entry.kind, EntryKind::Exchange | EntryKind::Suspense);
        let state = match (is_blocked, is_screened) {
            (true, _) => ReviewState::Held,
            (false, true) => ReviewState::Screening,
            (false, false) => return None,
        };
        let id = match entry.kind {
            EntryKind::RemittanceReceived => hex::encode(&entry.reference),
            _ => entry.cursor(),
        };
        let id = Text::new(format!("in_{id}")).expect("it is short and plain");
        let review = Review {
            id: id.clone(),
            customer: entry.customer.clone(),
            money: Money {
                asset: entry.asset,
                amount,
            },
            of: Reviewed::Credit {
                ledger: entry.ledger,
                place: entry.place,
                came_while_blocked: is_blocked,
                is_returned: false,
            },
            state,
            opened_ms: self.now_ms,
            reason: None,
            verdict: None,
        };
        if is_blocked {
            self.events.push(Event::Review(review.clone().into()));
        }
        self.add_review(review);
        Some(id)
    }

    pub(super) fn refer(&mut self, referral: &Referral) -> Result<(), Contradiction> {
        let id = Review::id_of_order(referral.key.id);
        require(self.tables.reviews.get(&id).is_none())?;
        let review = Review {
            id,
            customer: referral.customer.clone(),
            money: referral.money,
            of: Reviewed::Order {
                key: referral.key.clone(),
                payee: referral.payee.clone(),
                details: referral.details,
            },
            reason: referral.reason,
            state: match referral.reason {
                Some(_) => ReviewState::Held,
                None => ReviewState::Screening,
            },
            opened_ms: self.now_ms,
            verdict: None,
        };
        self.events.push(Event::Review(review.clone().into()));
        self.add_review(review);
        Ok(())
    }

    pub(super) fn give_verdict(&mut self, verdict: &Verdict) -> Result<(), Contradiction> {
        let review = self.tables.reviews.get(&verdict.review).cloned();
        let mut review = review
            .filter(|it| it.admits(verdict))
            .ok_or(Contradiction)?;
        self.lock(&review, -1);
        if verdict.state == ReviewState::Held {
            review.reason = verdict.details;
        }
        (review.state, review.verdict) = (verdict.state, Some((verdict.clone(), self.now_ms)));
        self.events.push(Event::Review(review.clone().into()));
        if review.state == ReviewState::Allowed && review.key().is_none() {
            self.pass_to_case(&review);
        }
        self.add_review(review);
        Ok(())
    }

    /// A remittance that was refused in review goes back with the very money that its review has locked.
    pub(super) fn mark_returned(&mut self, deal: &Deal, is_now: bool) {
        let received = deal.refunded().and_then(|it| self.tables.received.get(&it));
        let review = received.and_then(|it| self.tables.reviews.get(it.review.as_ref()?));
        if let Some(mut review) = review.cloned() {
            self.lock(&review, -1);
            if let Reviewed::Credit { is_returned, .. } = &mut review.of {
                *is_returned = is_now;
            }
            self.add_review(review);
        }
    }

    pub(super) fn add_review(&mut self, review: Review) {
        self.lock(&review, 1);
        self.follow_review(&review);
        self.tables.reviews.put(review);
    }

    fn lock(&mut self, review: &Review, sign: i128) {
        let amount = sign * i128::from(review.locked());
        if amount != 0 {
            let balance = self.balance(&review.customer.customer, review.money.asset);
            balance.under_review += amount;
            balance.screening += amount * i128::from(review.state == ReviewState::Screening);
        }
    }
}
