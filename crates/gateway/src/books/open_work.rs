//! What tokens have ordered, and the gateway is still to carry out by itself.

use trellis_books::records::{Attempt, Key, Reason, Refusal, Review, TreasuryOrder, TreasuryState};
use trellis_books::rows::Payout;
use trellis_books::{Request, Text};
use trellis_ledger::Hash;

use super::Books;
use super::tables::{Stored, decode};
use crate::database::{Result, Session};
use crate::error::Reply;
use crate::model::to_text;

pub struct OpenWork {
    /// Those that run, or would once they are approved.
    pub payouts: Vec<Payout>,
    /// Those of payments that no person has to decide. A payout's rows are not among them.
    pub reviews: Vec<Review>,
    /// Those that have not begun, or are paying.
    pub treasury_orders: Vec<TreasuryOrder>,
}

impl Books {
    /// That of the tokens whose names `picks` picks.
    pub async fn open_work(&self, picks: impl Fn(&Text) -> bool) -> Result<OpenWork> {
        self.saved().await;
        let session = &mut self.database.read().await?;
        let unattended = "id IN (SELECT id FROM review_work) AND state IN ('screening', 'allowed')";
        let mut work = OpenWork {
            payouts: select(session, "status IN ('running', 'awaiting_approval')").await?,
            reviews: select(session, unattended).await?,
            treasury_orders: select(session, "status IN ('placed', 'paying')").await?,
        };
        work.payouts.retain(|it| picks(&it.order.key.token));
        (work.reviews).retain(|it| {
            it.key()
                .is_some_and(|key| picks(&key.token) && key.payout_row().is_none())
        });
        (work.treasury_orders).retain(|it| match &it.state {
            TreasuryState::Paying { by, .. } => picks(by),
            _ => it.key.as_ref().is_some_and(|key| picks(&key.token)),
        });
        Ok(work)
    }

    /// Uses up the key under which the order is paying. The order then goes on as after any refusal.
    pub async fn refusal_of_payment(&self, order: &TreasuryOrder, by: &Text) -> Reply<Request> {
        let text = self.treasury_key(order).await?;
        let key = Key {
            id: self.keys().id_of_key(&text),
            text: to_text("a key", &text)?,
            request: Hash::default(),
            token: by.clone(),
        };
        Ok(Request::Refuse {
            refusal: Refusal {
                key,
                reason: Reason::Declined,
                details: None,
                attempt: None,
            },
            payer: order.customer.clone().into(),
        })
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
            details: Some(self.keep_details(payer.key(), why.into()).await?),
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
