//! The transaction that signs payments.
//!
//! It takes many orders at once: it loads all that they could need, decides each in memory ([`batch`]), and writes the
//! decisions. A signature leaves this module only after its payment, its idempotency key and the hold on its inputs have
//! been committed together. With a beacon it is [withheld](super::withheld) for longer.

mod batch;
mod gate;
mod leases;
mod order;
mod refunds;

use self::batch::Batch;
use self::order::Decided;
pub use self::order::{
    Claim, Countersign, Decision, DeskLeg, Freezing, Lease, Order, Origin, Pay, Recipient,
    Reservation, Reserve, Sweep,
};
use super::{Books, witness};
use crate::database::Result;

impl Books {
    /// Each order comes with whether it has been blocked before. After an error, the decisions may or may not have been
    /// committed; sending the same orders again finds out.
    pub async fn decide_by(
        &self,
        orders: &[(&Order, bool)],
        clock: impl Fn() -> u64,
    ) -> Result<Decided> {
        let mut session = self.database.transaction().await?;
        // Before the alarms are read, since a ledger with the payments of lost books may also take the beacon's money away.
        let has_keys = orders.iter().any(|(order, _)| order.claim().is_some());
        let has_beacon = has_keys && witness::has_beacon(&mut session).await?;
        let standing = self.lock_for_signing(&mut session, clock()).await?;
        // The wait for the lock must not count against the payments' lifetime.
        let now_ms = clock();
        let all = Vec::from_iter(orders.iter().map(|(order, _)| *order));
        let mut batch = Batch::load(self, &mut session, &all, standing, has_beacon, now_ms).await?;
        batch.sweep();
        let decisions = orders
            .iter()
            .map(|(order, had_to_wait)| batch.decide(order, *had_to_wait))
            .collect();
        let signed = batch.write(&mut session).await?;
        session.commit().await?;
        Ok(Decided { decisions, signed })
    }

    #[cfg(test)]
    pub async fn decide(&self, orders: &[(&Order, bool)], now_ms: u64) -> Result<Decided> {
        self.decide_by(orders, || now_ms).await
    }

    /// Frees the outputs of a reservation that will lead to no payment, unless another has taken them since it lapsed.
    pub async fn release(&self, reservation: &Reservation) -> Result<()> {
        let hold =
            |number| serde_json::json!({ "number": number, "held_until_ms": reservation.until_ms });
        let holds = Vec::from_iter(reservation.inputs.iter().map(hold));
        let sql = "UPDATE outputs SET held_until_ms = 0
            FROM given WHERE outputs.number = given.number AND outputs.held_until_ms = given.held_until_ms";
        let mut session = self.database.write().await?;
        session.execute_given("outputs", &holds, sql).await
    }
}
