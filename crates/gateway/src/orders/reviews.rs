//! Verdicts on reviews, by people and by the screening service.

use std::time::Duration;

use trellis_books::records::ReviewState::{self, Allowed, Held, Refused};
use trellis_books::records::{self, Verdict};
use trellis_books::{Authority, Credential, Decision, Money, Premise, Request};

use super::{Orders, unrecorded};
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::{
    self, Direction, PaymentKind, Proposal, Review, ReviewDecision, Screening, check_text,
};

impl Orders {
    /// A person's decision. It is final, except that a credit which was refused can be allowed until it is refunded.
    pub async fn decide_review(
        &self,
        id: &str,
        token: &Credential,
        decision: ReviewDecision,
    ) -> Reply<Review> {
        self.decide_review_as_seen(id, token, decision, true).await
    }

    /// The same, but it undoes a refusal only for a person who `has_seen_refusal`.
    pub async fn decide_review_as_seen(
        &self,
        id: &str,
        token: &Credential,
        ReviewDecision { allow, note }: ReviewDecision,
        has_seen_refusal: bool,
    ) -> Reply<Review> {
        note.iter()
            .try_for_each(|note| check_text("a note", note))?;
        let state = if allow { Allowed } else { Refused };
        let find = || self.books.review_row(id);
        let row = self.books.find_in_the_present(find).await?;
        let premise = (allow && !has_seen_refusal).then(|| Premise::NotRefused(row.id.clone()));
        let decision = self
            .give_verdict(&row, state, Some(token), note, premise)
            .await?;
        if decision == Decision::Stopped {
            return Err(ErrorCode::AlreadyDecided
                .because("that row's payout has been cancelled, so it can only be refused"));
        } else if !matches!(decision, Decision::Done | Decision::Overtaken) {
            return Err(unrecorded(decision));
        }
        let review = self.books.review(id).await?;
        if decision == Decision::Done || review.state == state.into() {
            Ok(review)
        } else if allow && has_seen_refusal && row.key().is_none() {
            Err(ErrorCode::AlreadyRefunded
                .because("that money has gone back to its sender, or is on its way"))
        } else {
            Err(ErrorCode::AlreadyDecided.because("that review has been decided the other way"))
        }
    }

    /// The gateway sends an allowed payment's request again with no token, so whoever can write to the database must not be
    /// able to make one up.
    pub async fn check_asked_for(&self, token: &Credential, review: &Review) -> Reply<()> {
        let row = self.books.review_row(&review.id).await?;
        let key = review.idempotency_key.as_deref().unwrap_or_default();
        let asked = self.begin(
            token,
            key,
            PaymentKind::Payment,
            &review.proposal.subject,
            Duration::ZERO,
        )?;
        let is_true = asked.id() == review.id && row.key() == Some(&asked.key);
        if is_true && self.awaits_back_end(&row).await? {
            return Err(
                ErrorCode::BadRequest.because("only the back end may send that request again")
            );
        }
        is_true
            .then_some(())
            .ok_or_else(|| ErrorCode::BadRequest.because("the books lack that review's request"))
    }

    /// Gives an allowed payment its final answer, once the token that ordered it may no longer pay.
    pub async fn refuse_as_revoked(&self, id: &str) -> Reply<()> {
        let row = self.books.review_row(id).await?;
        let Some(refusal) = self.books.refusal_as_revoked(&row).await? else {
            return Ok(());
        };
        match self.ask(refusal, &grounds(Authority::Gateway)).await? {
            Decision::Done => Ok(()),
            decision => Err(unrecorded(decision)),
        }
    }

    /// A base says so of a payment that books from before the account may have made and lost.
    async fn awaits_back_end(&self, row: &records::Review) -> Reply<bool> {
        let records::Reviewed::Order { details, .. } = row.of else {
            return Ok(false);
        };
        let held = self
            .books
            .details(details)
            .await?
            .parse::<serde_json::Value>();
        Ok(held.shown().is_none_or(|it| it["awaits_back_end"] == true))
    }

    /// `None` unless the screening service gives a verdict.
    pub async fn question(&self, id: &str, proposal: &Proposal) -> Option<Screening> {
        let kind = match proposal.direction {
            Direction::In => "credit.proposed",
            Direction::Out => "payment.proposed",
        };
        self.webhooks.as_ref()?.screen(kind, id, proposal).await
    }

    /// Records what the screening service has said of a review, unless that has been decided meanwhile.
    pub async fn note_screening(&self, id: &str, answer: Screening) -> Reply<()> {
        let state = match answer.verdict {
            model::Verdict::Allow => Allowed,
            model::Verdict::Hold => Held,
            model::Verdict::Refuse => Refused,
        };
        let note = (state == Held || answer.reason.is_some()).then(|| answer.explain());
        let row = self.books.review_row(id).await?;
        if let Decision::NeedsApproval { above } =
            self.give_verdict(&row, state, None, note, None).await?
        {
            self.hold_for_a_person(
                id,
                self.approval_reason(Money {
                    amount: above,
                    ..row.money
                }),
            )
            .await?;
        }
        Ok(())
    }

    pub async fn hold_for_a_person(&self, id: &str, reason: String) -> Reply<()> {
        let row = self.books.review_row(id).await?;
        self.give_verdict(&row, Held, None, Some(reason), None)
            .await
            .map(drop)
    }

    async fn give_verdict(
        &self,
        review: &records::Review,
        state: ReviewState,
        token: Option<&Credential>,
        note: Option<String>,
        premise: Option<Premise>,
    ) -> Reply<Decision> {
        let verdict = Verdict {
            review: review.id.clone(),
            state,
            by: token.map(|it| it.name.clone()),
            details: self.keep_any(&review.customer, note).await?,
        };
        self.ask(Request::Verdict(verdict), &grounds(token).given(premise))
            .await
    }

    pub(super) fn approval_reason(&self, Money { asset, amount }: Money) -> String {
        let assets = self.books.assets();
        format!(
            "It is above {} {}, so it needs a second approver.",
            assets.format(asset, amount),
            assets.code(asset)
        )
    }
}
