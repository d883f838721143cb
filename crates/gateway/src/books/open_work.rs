//! What tokens have ordered, and the gateway is still to carry out by itself.

use trellis_books::Request;
use trellis_books::records::{Attempt, Key, Reason, Refusal, Review, TreasuryOrder};
use trellis_books::rows::Payout;

use super::Books;
use super::tables::{Stored, decode};
use crate::database::{Result, Session};
use crate::error::Reply;

pub struct OpenWork {
    /// Those that run, or would once they are approved.
    pub payouts: Vec<Payout>,
    /// Those of payments that no person has to decide. A payout's rows are not among them.
    pub reviews: Vec<Review>,
    /// Those that have not begun.
    pub treasury_orders: Vec<TreasuryOrder>,
}

impl Books {
    /// That of the keys which `picks` picks.
    pub async fn open_work(&self, picks: impl Fn(&Key) -> bool) -> Result<OpenWork> {
        self.saved().await;
        let session = &mut self.database.read().await?;
        let unattended = "id IN (SELECT id FROM review_work) AND state IN ('screening', 'allowed')";
        let mut work = OpenWork {
            payouts: select(session, "status IN ('running', 'awaiting_approval')").await?,
            reviews: select(session, unattended).await?,
            treasury_orders: select(session, "status = 'placed'").await?,
        };
        work.payouts.retain(|it| picks(&it.order.key));
        (work.reviews).retain(|it| {
            it.key()
                .is_some_and(|key| picks(key) && key.payout_row().is_none())
        });
        (work.treasury_orders).retain(|it| it.key.as_ref().is_some_and(&picks));
        Ok(work)
    }

    /// The final answer for an allowed payment whose token may no longer pay. A payout's row needs none, since its payout pauses.
    pub async fn refusal_as_revoked(&self, review: &Review) -> Reply<Option<Request>> {
        let Some(key) = review.key().filter(|it| it.payout_row().is_none()) else {
            return Ok(None);
        };
        let why = "the token that ordered it was revoked while it waited for its review";
        let payer = review.customer.clone();
        let refusal = Refusal {
            key: key.clone(),
            reason: Reason::Declined,
            details: Some(self.keep_details(&payer, why.into()).await?),
            attempt: Some(Attempt {
                customer: payer.clone(),
                money: review.money,
                reference: Vec::new(),
            }),
        };
        Ok(Some(Request::Refuse { refusal, payer }))
    }
}

async fn select<R: Stored>(session: &mut Session, condition: &str) -> Result<Vec<R>> {
    let sql = format!("SELECT body FROM {} WHERE {condition}", R::TABLE);
    let bodies: Vec<(String,)> = session.query(&sql, vec![]).await?;
    bodies.iter().map(|(body,)| decode(body)).collect()
}
