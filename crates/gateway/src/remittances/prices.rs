//! Desks' prices, and setting the firm's own.
//!
//! Asking for a quote takes a round trip, which between regions is as long as a ledger. So each desk sends its prices ahead,
//! and a remittance that has no quote is offered at those. The desk takes it only if that is still its price.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::{Instant, sleep, sleep_until};
use trellis_books::records::{Deal, Route, Setting};
use trellis_books::{Authority, Change, Credential, Decision, Id, Request};
use trellis_client::wallet::parse_amount;
use trellis_ledger::AssetId;

use super::polling::gap_after_failing;
use crate::books::{Books, Tariff};
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::intake::{Intake, grounds};
use crate::model::Rate;
use crate::money::{Assets, RATE_DECIMALS};
use crate::orders::Orders;
use crate::partner_api::PRICE_GRACE;
use crate::partners::{Partners, PriceList};

/// The least time between two requests for a desk's prices.
const LEAST_GAP: Duration = Duration::from_millis(50);
/// The same, for a partner that runs no desk.
const GAP_WITHOUT_DESK: Duration = Duration::from_secs(30);

/// By desk.
#[derive(Default)]
pub struct KnownPrices(RwLock<HashMap<String, PriceList>>);

impl KnownPrices {
    pub(super) fn tariff(&self, desk: &str, buys: AssetId, sells: AssetId) -> Option<Tariff> {
        self.0.read().get(desk)?.tariff(buys, sells)
    }

    /// `None` unless that firm runs a desk, and answers.
    pub(super) fn of(&self, desk: &str) -> Option<PriceList> {
        self.0.read().get(desk).cloned()
    }

    pub async fn follow(self: Arc<Self>, partners: Arc<Partners>) -> Infallible {
        partners
            .for_each(|desk| self.follow_desk(&partners, desk))
            .await
    }

    async fn follow_desk(&self, partners: &Partners, desk: String) -> Infallible {
        let (desk, mut failing_since) = (desk.as_str(), None);
        loop {
            let since = self.0.read().get(desk).map_or(0, |it| it.changed);
            let began = Instant::now();
            let reply = partners.prices(desk, since).await;
            failing_since = failing_since.or(Some(began)).filter(|_| reply.is_err());
            let gap = match reply {
                Ok(Some(_)) => LEAST_GAP,
                Ok(None) => GAP_WITHOUT_DESK,
                Err(_) => gap_after_failing(began - failing_since.unwrap_or(began)),
            };
            match reply.ok().flatten() {
                Some(list) => self.0.write().insert(desk.into(), list),
                None => self.0.write().remove(desk),
            };
            sleep_until(began + gap).await;
        }
    }
}

/// Without a `fee`, that stays as it is. It returns once only quotes can trade at the price before.
pub async fn set_rate(
    books: &Books,
    intake: &Intake,
    orders: &Orders,
    token: &Credential,
    [buys, sells]: [&str; 2],
    rate: &str,
    fee: Option<&str>,
) -> Reply<Rate> {
    let rate =
        parse_amount(rate, RATE_DECIMALS).map_err(|error| ErrorCode::BadRequest.because(error))?;
    let (buys, sells) = books
        .with_assets(|it: &Assets| Ok((it.id(buys)?, it.id(sells)?)))
        .await?;
    let fee = fee
        .map(|fee| books.assets().parse_fee(fee, buys))
        .transpose()?;
    if buys == sells || i64::try_from(rate.max(fee.unwrap_or(0))).is_err() {
        return Err(ErrorCode::BadRequest
            .because("a rate is between two different assets, and below nine billion; a fee is below 2^63 units"));
    }
    let (since, present) = books.tariff(buys, sells).await?;
    let fee = fee.unwrap_or(present.fee);
    let change = Change::Setting(Setting::Rate {
        buys,
        sells,
        rate,
        fee,
    });
    match intake
        .ask(
            Request::Change { change, since },
            &grounds(token),
            Instant::now() + REPLY_TIME,
        )
        .await?
        .decision
    {
        Decision::Done => {
            let tariff = Tariff { rate, fee };
            // Also if nothing has changed: this may repeat a request whose answer was lost.
            if present.rate > 0 || rate == 0 {
                sleep(PRICE_GRACE).await;
                see_out_trades(intake, orders, buys, sells).await?;
            }
            Ok(books.show_rate(buys, sells, tariff))
        }
        _ => {
            Err(ErrorCode::TryLater
                .because("another change came between; send the same request again"))
        }
    }
}

/// Waits for the ends of the trades that the desk has agreed to with no quote, also if their appends are still in flight.
async fn see_out_trades(
    intake: &Intake,
    orders: &Orders,
    buys: AssetId,
    sells: AssetId,
) -> Reply<()> {
    let now = grounds(Authority::Gateway);
    (intake.await_the_present(&now, Instant::now() + REPLY_TIME)).await?;
    let is_unquoted = |deal: &Deal| {
        let trade =
            (deal.trade.as_ref()).filter(|it| (it.gets.asset, it.gives.asset) == (buys, sells));
        trade.is_some_and(|trade| match deal.route {
            Route::Authorization { transfer } => trade.quote == Id::of(transfer),
            _ => deal.order.iter().all(|it| it.quote.is_none()),
        })
    };
    orders.see_out(is_unquoted).await
}
