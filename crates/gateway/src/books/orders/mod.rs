//! The transaction that signs payments.
//!
//! It takes many orders at once: it loads all that they could need, decides each in memory ([`batch`]), and writes the
//! decisions. A signature leaves this module only after its payment, its idempotency key and the hold on its inputs have
//! been committed together.

mod batch;
mod order;

use self::batch::Batch;
pub use self::order::{Claim, Countersign, Decision, DeskLeg, Lease, Order, Pay, Recipient};
use self::order::{Decided, Precedent};
use super::Books;
use super::coins::{Account, Coins};
use super::rows::{PAYMENT_ID, REFUSAL_ID};
use crate::database::Result;
use crate::error::ApiError;
use crate::money::Money;

impl Books {
    /// Each order comes with whether it has been blocked before. After an error, the decisions may or may not have been
    /// committed; sending the same orders again finds out.
    pub async fn decide(&self, orders: &[(&Order, bool)], now_ms: u64) -> Result<Decided> {
        let mut session = self.database.transaction().await?;
        let standing = self.lock_for_signing(&mut session, now_ms).await?;
        let all = Vec::from_iter(orders.iter().map(|(order, _)| *order));
        let mut batch = Batch::load(self, &mut session, &all, standing, now_ms).await?;
        let decisions = orders
            .iter()
            .map(|(order, had_to_wait)| batch.decide(order, *had_to_wait))
            .collect();
        let signed = batch.write(&mut session).await?;
        session.commit().await?;
        Ok(Decided { decisions, signed })
    }

    /// Why the customer could not pay `price` now, unless it could or waiting may help. It takes no lock, and holds nothing.
    pub async fn lack_of_funds(
        &self,
        customer: &str,
        price: Money,
        now_ms: u64,
    ) -> Result<Option<ApiError>> {
        // Books that are far behind may lack a deposit.
        if let Err(error) = self.standing(now_ms).await?.readiness {
            return Ok(Some(error));
        }
        let mut session = self.database.read().await?;
        let account = Account {
            customer: customer.into(),
            asset: price.asset,
        };
        let mut coins = Coins::load(
            &mut session,
            &[(account, price.units.into())].into(),
            now_ms,
        )
        .await?;
        Ok(coins
            .select(customer, price)
            .err()
            .and_then(|shortage| shortage.refusal(&self.assets, customer, price)))
    }

    /// What has been decided under the key, if anything. It takes no lock, so `None` is only a hint.
    pub async fn precedent(&self, claim: &Claim) -> Result<Option<Decision>> {
        let mut session = self.database.read().await?;
        let found = match session.select(PAYMENT_ID, vec![&claim.id]).await?.pop() {
            Some(row) => Some(Precedent::Paid(Box::new(row))),
            None => session
                .select(REFUSAL_ID, vec![&claim.id])
                .await?
                .pop()
                .map(Precedent::Refused),
        };
        Ok(found.map(|precedent| precedent.answer(claim)))
    }
}
