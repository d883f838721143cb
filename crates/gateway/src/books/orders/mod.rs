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
use super::rows::{PAYMENT_ID, REFUSAL_ID};
use super::{Books, lock_for_signing};
use crate::database::Result;

impl Books {
    /// Each order comes with whether it has been blocked before. After an error, the decisions may or may not have been
    /// committed; sending the same orders again finds out.
    pub async fn decide(&self, orders: &[(&Order, bool)], now_ms: u64) -> Result<Decided> {
        let mut session = self.database.transaction().await?;
        let progress = lock_for_signing(&mut session).await?;
        let all = Vec::from_iter(orders.iter().map(|(order, _)| *order));
        let mut batch = Batch::load(self, &mut session, &all, progress, now_ms).await?;
        let decisions = orders
            .iter()
            .map(|(order, had_to_wait)| batch.decide(order, *had_to_wait))
            .collect();
        let signed = batch.write(&mut session).await?;
        session.commit().await?;
        Ok(Decided { decisions, signed })
    }

    /// What has been decided under the key, if anything. It takes no lock, so `None` is only a hint.
    pub async fn precedent(&self, claim: &Claim) -> Result<Option<Decision>> {
        let mut session = self.database.read().await?;
        let found = match session.select(PAYMENT_ID, vec![&claim.id]).await?.pop() {
            Some(row) => Some(Precedent::Paid(row)),
            None => session
                .select(REFUSAL_ID, vec![&claim.id])
                .await?
                .pop()
                .map(Precedent::Refused),
        };
        Ok(found.map(|precedent| precedent.answer(claim)))
    }
}
