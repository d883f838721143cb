//! A remittance's attempts, from clearing it to its answer.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trellis_books::rows::Answered;
use trellis_books::{Decision, Placement};

use super::Remittances;
use super::offering::{Plan, SILENCE};
use super::planning::Remittance;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::Payment;
use crate::orders::{Cleared, Ordering, unrecorded};
use crate::partner_api::Present;

const DESCRIPTION_PAUSE: Duration = Duration::from_millis(25);
/// Enough to follow another copy's transfer, miss a price, and still pay.
const MOST_ATTEMPTS: usize = 6;

/// What the attempts of one request share.
struct Course {
    /// How much longer it waits for partners that are silent.
    patience: Duration,
    /// A price that was known ahead has turned out to be old.
    needs_quote: bool,
}

impl Course {
    async fn count<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let (began, outcome) = (Instant::now(), wait.await);
        self.patience = self.patience.saturating_sub(began.elapsed());
        outcome
    }
}

impl Remittances {
    pub(super) async fn send(
        self: Arc<Self>,
        mut it: Ordering,
        remittance: Remittance,
    ) -> Reply<Payment> {
        let mut course = Course {
            patience: SILENCE,
            needs_quote: false,
        };
        for attempt in 0..MOST_ATTEMPTS {
            match self.attempt(&mut it, &remittance, &mut course).await {
                Ok(Some(payment)) => return Ok(payment),
                // The first may have followed an earlier request's transfer, as from before a stall. The partners may well answer this one.
                Ok(None) if attempt == 0 || !course.patience.is_zero() => {}
                Ok(None) => return Err(ApiError::withdrawn()),
                // Something that the plan went by has changed, such as the price of the firm's own desk.
                Err(error) if error == unrecorded(Decision::Overtaken) => course.needs_quote = true,
                Err(error) => return Err(error),
            }
        }
        Err(unrecorded(Decision::Overtaken))
    }

    /// `None` if the key is undecided again, and no partner has failed this copy of the request.
    async fn attempt(
        self: &Arc<Self>,
        it: &mut Ordering,
        remittance: &Remittance,
        course: &mut Course,
    ) -> Reply<Option<Payment>> {
        let (from, paid) = (&remittance.request.from, remittance.price.into());
        let cleared = self.orders.clear(it, from, paid, remittance.to.clone());
        let (mut placement, sender) = match cleared.await? {
            Cleared::Answered(answered) => {
                return Box::pin(self.follow(it, *answered, course)).await;
            }
            Cleared::Go(placement, sender) => (*placement, sender),
        };
        course.count(self.greet(remittance)).await?;
        let present = Present {
            intake: &self.intake,
            grounds: &it.grounds,
            came: it.came,
        };
        let planned = self.plan(
            remittance,
            sender,
            &mut placement,
            course.needs_quote,
            it.may_have_waited,
            &present,
        );
        match planned.await {
            Ok(plan) => self.carry_out(it, placement, plan.into(), course).await,
            // The firm's own desk may say so of a quote that the client never saw.
            Err(error) if error.code == ErrorCode::QuoteExpired && remittance.quote.is_none() => {
                Err(ErrorCode::TryLater
                    .because("the desk's price ran out; send the same request again"))
            }
            // Another copy of the request may have been placed first.
            Err(error) => {
                let answered = Box::pin(self.orders.refuse(it, error)).await?;
                Box::pin(self.follow(it, answered, course)).await
            }
        }
    }

    /// For a key that has an answer, which may be a transfer that is still open.
    async fn follow(
        &self,
        it: &mut Ordering,
        answered: Answered,
        course: &mut Course,
    ) -> Reply<Option<Payment>> {
        let (began, result) = (
            Instant::now(),
            self.await_result(it, answered, course.patience),
        );
        if let Some(answered) = course.count(result).await? {
            return self.answer(it, answered).await.map(Some);
        }
        it.deadline += began.elapsed();
        Ok(None)
    }

    async fn carry_out(
        self: &Arc<Self>,
        it: &mut Ordering,
        placement: Placement,
        plan: Arc<Plan>,
        course: &mut Course,
    ) -> Reply<Option<Payment>> {
        let planned = it.grounds.given(plan.premises.clone());
        let grounds = std::mem::replace(&mut it.grounds, planned);
        let outcome = (course.count(self.initiate(it, placement, &plan, course.patience))).await;
        it.grounds = grounds;
        course.needs_quote |= plan.has_missed_the_price();
        let answered = match outcome? {
            None if plan.has_missed_the_price() || !plan.was_initiated() => return Ok(None),
            answered => answered.ok_or_else(ApiError::withdrawn)?,
        };
        if plan.has_paid(&answered)
            && let Some(told) = plan.whole_details().await
        {
            let payment = self.books.show_payment(&answered, Some(told));
            return Ok(Some(payment.expect("it has paid")));
        }
        Box::pin(self.answer(it, answered)).await.map(Some)
    }

    /// The ledger can be quicker than the answer of the payee's firm, which says who the payee is, and only one copy of the
    /// request hears that answer. So each waits until the books have it, and all give the same reply.
    async fn answer(&self, it: &Ordering, answered: Answered) -> Reply<Payment> {
        let payment = self.orders.answer(it, answered.clone()).await?;
        if payment
            .ivms101
            .as_ref()
            .is_some_and(|it| it.beneficiary.is_some())
        {
            return Ok(payment);
        }
        while self.described.is_awaited(payment.ledger_payment).await? {
            tokio::time::sleep(DESCRIPTION_PAUSE).await;
        }
        self.orders.answer(it, answered).await
    }
}
