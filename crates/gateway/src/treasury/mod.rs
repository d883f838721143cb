//! Funding and redemption: orders between a firm and an issuer, of which one half goes through a bank.
//!
//! Each of the two records its own order, one version after another. Money moves by ordinary payments, whose idempotency keys follow
//! from the version that asks for them. So any gateway may take any order's next step at any time, and none is taken twice.

mod following;
mod issuing;
mod paying;
mod placing;
mod thresholds;

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use trellis_books::records::{TreasuryOrder, TreasuryState};
use trellis_books::{Decision, Id, Request, Text};

use crate::books::Books;
use crate::error::{ErrorCode, Reply};
use crate::intake::Intake;
use crate::model::{self, read_id};
use crate::orders::{Orders, PATIENCE, unrecorded};
use crate::remittances::Remittances;

const PAUSE: Duration = Duration::from_secs(1);

pub struct Treasury {
    pub books: Arc<Books>,
    pub intake: Intake,
    pub orders: Arc<Orders>,
    pub remittances: Arc<Remittances>,
    /// Only an issuer has one.
    pub reserve: Option<Text>,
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
            while let Some(next) = self.next_version(&self.latest(id).await?).await? {
                self.record(next, None).await?;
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
        Ok(self.books.show_treasury_order(&self.latest(id).await?))
    }

    /// Returns the order as it then stands, which another step of the same version may have taken elsewhere.
    async fn record(&self, order: TreasuryOrder, by: Option<Text>) -> Reply<TreasuryOrder> {
        let (id, order) = (order.id, order.into());
        let asked = (self.intake).ask(Request::Treasury { order, by }, Instant::now() + PATIENCE);
        match asked.await?.decision {
            Decision::Done => self.latest(id).await,
            decision => Err(unrecorded(decision)),
        }
    }

    /// For one that exists, and so is missing only while the books catch up after a restore.
    async fn latest(&self, id: Id) -> Reply<TreasuryOrder> {
        let found = self.books.treasury_order(id).await?;
        found.ok_or_else(|| unrecorded(Decision::Overtaken))
    }
}
