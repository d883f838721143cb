//! A remittance's attempts, from clearing it to its answer.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trellis_books::Decision;
use trellis_books::rows::Answered;

use super::Remittances;
use super::planning::Remittance;
use crate::error::{ApiError, ErrorCode, Reply};
use crate::model::Payment;
use crate::orders::{Cleared, Ordering, unrecorded};
use crate::partner_api::Present;

const DESCRIPTION_PAUSE: Duration = Duration::from_millis(25);

impl Remittances {
    pub(super) async fn send(
        self: Arc<Self>,
        mut it: Ordering,
        remittance: Remittance,
    ) -> Reply<Payment> {
        let (mut may_follow, mut needs_quote) = (true, false);
        loop {
            let (from, paid) = (&remittance.request.from, remittance.price.into());
            let (mut placement, sender) = match self
                .orders
                .clear(&mut it, from, paid, remittance.to.clone())
                .await?
            {
                Cleared::Answered(answered) => {
                    let began = Instant::now();
                    match self.await_result(&it, *answered).await? {
                        // That was an earlier request's transfer, as from before a stall. The partners may well answer this one.
                        None if std::mem::take(&mut may_follow) => {
                            it.deadline += began.elapsed();
                            continue;
                        }
                        answered => return self.answer(&it, answered).await,
                    }
                }
                Cleared::Go(placement, sender) => (*placement, sender),
            };
            let present = Present {
                intake: &self.intake,
                grounds: &it.grounds,
            };
            let planned = self.plan(&remittance, sender, &mut placement, needs_quote, &present);
            let plan = match planned.await {
                Ok(plan) => Arc::new(plan),
                Err(error) if is_overtaken(&error) && !needs_quote => {
                    needs_quote = true;
                    continue;
                }
                // The firm's own desk may say so of a quote that the client never saw.
                Err(error)
                    if error.code == ErrorCode::QuoteExpired && remittance.quote.is_none() =>
                {
                    return Err(ErrorCode::TryLater
                        .because("the desk's price ran out; send the same request again"));
                }
                Err(error) => return self.refuse(&it, error).await,
            };
            let planned = it.grounds.given(plan.premises.clone());
            let grounds = std::mem::replace(&mut it.grounds, planned);
            let outcome = self.initiate(&it, placement, &plan).await;
            it.grounds = grounds;
            if outcome.as_ref().is_err_and(is_overtaken) && !needs_quote {
                needs_quote = true;
                continue;
            }
            match outcome? {
                None if plan.has_missed_the_price() => needs_quote = true,
                Some(answered) if plan.has_paid(&answered) => {
                    return match plan.whole_details().await {
                        Some(told) => Ok(self
                            .books
                            .show_payment(&answered, Some(told))
                            .expect("it has paid")),
                        None => self.answer(&it, Some(answered)).await,
                    };
                }
                answered => return self.answer(&it, answered).await,
            }
        }
    }

    /// The ledger can be quicker than the answer of the payee's firm, which says who the payee is, and only one copy of the
    /// request hears that answer. So each waits until the books have it, and all give the same reply.
    async fn answer(&self, it: &Ordering, answered: Option<Answered>) -> Reply<Payment> {
        let answered = answered.ok_or_else(ApiError::withdrawn)?;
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

    /// Another copy of the request may have been placed first.
    async fn refuse(&self, it: &Ordering, error: ApiError) -> Reply<Payment> {
        let answered = self.orders.refuse(it, error).await?;
        self.answer(it, self.await_result(it, answered).await?)
            .await
    }
}

/// Something that the plan went by has changed, such as the price of the firm's own desk.
fn is_overtaken(error: &ApiError) -> bool {
    *error == unrecorded(Decision::Overtaken)
}
