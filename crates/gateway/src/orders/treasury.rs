//! Recording a step of a funding or a redemption.

use tokio::time::Instant;
use trellis_books::records::TreasuryOrder;
use trellis_books::{Credential, Decision, Id, Premise, Request};

use super::{Orders, PATIENCE, unrecorded};
use crate::error::Reply;
use crate::intake::grounds;

impl Orders {
    /// Returns the order as it then stands, which another step of the same version may have taken elsewhere.
    pub async fn record_step(
        &self,
        order: TreasuryOrder,
        by: Option<&Credential>,
    ) -> Reply<TreasuryOrder> {
        self.record_step_given(order, by, Vec::new()).await
    }

    /// The same, but it is `try_later` if one of the `premises` no longer holds.
    pub async fn record_step_given(
        &self,
        order: TreasuryOrder,
        by: Option<&Credential>,
        premises: Vec<Premise>,
    ) -> Reply<TreasuryOrder> {
        let (id, order) = (order.id, order.into());
        let (grounds, by) = (grounds(by).given(premises), by.map(|it| it.name.clone()));
        let asked = (self.intake).ask(
            Request::Treasury { order, by },
            &grounds,
            Instant::now() + PATIENCE,
        );
        match asked.await?.decision {
            Decision::Done | Decision::Other => self.last_step(id).await,
            decision => Err(unrecorded(decision)),
        }
    }

    /// For one that exists, and so is missing only while the books catch up after a restore.
    pub async fn last_step(&self, id: Id) -> Reply<TreasuryOrder> {
        let found = self.books.treasury_order(id).await?;
        found.ok_or_else(|| unrecorded(Decision::Overtaken))
    }
}
