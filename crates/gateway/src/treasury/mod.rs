//! Funding and redemption: orders between a firm and an issuer, of which one half goes through a bank.
//!
//! Each of the two records its own order, one version after another. Money moves by ordinary payments, whose idempotency keys follow
//! from the version that asks for them. So any gateway may take any order's next step at any time, and none is taken twice.

mod deciding;
mod following;
mod paying;
mod placing;
mod thresholds;

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use trellis_books::Id;
use trellis_books::records::{TreasuryOrder, TreasuryState};

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::intake::Intake;
use crate::model::{self, read_id};
use crate::orders::{Orders, PATIENCE};
use crate::remittances::Remittances;

const PAUSE: Duration = Duration::from_secs(1);

pub struct Treasury {
    pub books: Arc<Books>,
    pub intake: Intake,
    pub orders: Arc<Orders>,
    pub remittances: Arc<Remittances>,
    /// Those for whom it places orders.
    pub customers: Vec<String>,
}

impl Treasury {
    /// Each open order has a task to itself, so an issuer that hangs holds up no other.
    pub async fn run(self: Arc<Self>) -> Infallible {
        let (mut tasks, mut busy) = (JoinSet::new(), HashSet::new());
        loop {
            sleep(PAUSE).await;
            while let Some(ended) = tasks.try_join_next() {
                busy.remove(&ended.expect("no step panics"));
            }
            let open = self.books.open_treasury_orders().await.unwrap_or_default();
            for id in open.iter().map(|it| it.id).filter(|id| busy.insert(*id)) {
                tasks.spawn(self.clone().advance(id));
            }
        }
    }

    pub async fn find(&self, id: &str) -> Reply<TreasuryOrder> {
        let unknown = || ErrorCode::NotFound.because("there is no treasury order with that id");
        let id = read_id("tre_", id).ok_or_else(unknown)?;
        let find = || async { self.books.treasury_order(id).await?.ok_or_else(unknown) };
        self.books.find_in_the_present(find).await
    }

    /// Takes steps until the order has to wait.
    async fn advance(self: Arc<Self>, id: Id) -> Id {
        let steps = async {
            while let Some(next) = self.next_version(&self.orders.last_step(id).await?).await? {
                self.orders.record_step(next, None).await?;
            }
            Reply::Ok(())
        };
        if let Err(error) = steps.await {
            tracing::debug!(%error, %id, "a treasury order has to wait");
        }
        id
    }

    async fn next_version(&self, order: &TreasuryOrder) -> Reply<Option<TreasuryOrder>> {
        match &order.state {
            TreasuryState::Placed => self.begin(order).await.map(Some),
            TreasuryState::Paying { by, to } => self.pay(order, by, to).await,
            TreasuryState::AwaitingIssuer if order.key.is_some() => self.follow_issuer(order).await,
            TreasuryState::AwaitingIssuer => self.follow_firm(order).await,
            _ => Ok(None),
        }
    }

    /// The order once it has to wait, or after a while. Its steps go on if the caller hangs up.
    async fn answer(self: &Arc<Self>, id: Id) -> Reply<model::TreasuryOrder> {
        let _ = timeout(PATIENCE, tokio::spawn(self.clone().advance(id))).await;
        Ok(self
            .books
            .show_treasury_order(&self.orders.last_step(id).await?))
    }
}
