//! Desks' prices, and setting the firm's own.
//!
//! Asking for a quote takes a round trip, which between regions is as long as a ledger. So a remittance that has none is
//! offered at the price that its desk last gave. The desk takes it only if that is still its price, which binds it to nothing.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_books::records::Setting;
use trellis_books::{Change, Decision, Request};
use trellis_client::wallet::parse_amount;
use trellis_ledger::AssetId;

use crate::books::{Books, Tariff};
use crate::error::{ErrorCode, Reply};
use crate::http::REPLY_TIME;
use crate::intake::Intake;
use crate::model::Rate;
use crate::money::{Assets, RATE_DECIMALS};

/// A price is used for this long after the desk has last quoted it or traded at it.
const FRESH_TIME: Duration = Duration::from_secs(10);
/// An offer at a price that has changed costs a ledger, so a desk is asked first for this long after a change.
const WARY_TIME: Duration = Duration::from_secs(60);

/// A desk, with the asset that it gets and the one that it gives.
pub type Market = (String, AssetId, AssetId);

#[derive(Default)]
pub struct KnownPrices(Mutex<HashMap<Market, Known>>);

struct Known {
    tariff: Tariff,
    seen: Instant,
    changed: Option<Instant>,
}

impl KnownPrices {
    pub fn steady(&self, market: &Market) -> Option<Tariff> {
        let known = self.0.lock();
        let it = known
            .get(market)
            .filter(|it| it.seen.elapsed() < FRESH_TIME)?;
        it.changed
            .is_none_or(|time| time.elapsed() > WARY_TIME)
            .then_some(it.tariff)
    }

    pub fn note_quote(&self, market: Market, tariff: Tariff) {
        let (mut known, now) = (self.0.lock(), Instant::now());
        let changed = known.get(&market).and_then(|it| {
            if it.tariff == tariff {
                it.changed
            } else {
                Some(now)
            }
        });
        known.insert(
            market,
            Known {
                tariff,
                seen: now,
                changed,
            },
        );
    }

    /// After an offer with no quote.
    pub fn note_offer(&self, market: &Market, is_taken: bool) {
        match (self.0.lock().get_mut(market), is_taken) {
            (Some(known), true) => known.seen = Instant::now(),
            (Some(known), false) => known.changed = Some(Instant::now()),
            (None, _) => {}
        }
    }
}

/// Without a `fee`, that stays as it is.
pub async fn set_rate(
    books: &Books,
    intake: &Intake,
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
            Instant::now() + REPLY_TIME,
        )
        .await?
        .decision
    {
        Decision::Done => Ok(books.show_rate(buys, sells, Tariff { rate, fee })),
        _ => {
            Err(ErrorCode::TryLater
                .because("another change came between; send the same request again"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_desk_whose_price_keeps_changing_is_asked_first() {
        let (prices, market) = (KnownPrices::default(), ("south".to_owned(), 0, 1));
        let quote = |rate| {
            prices.note_quote(market.clone(), Tariff { rate, fee: 0 });
            prices.steady(&market).map(|it| it.rate)
        };
        assert_eq!([quote(1), quote(2), quote(2)], [Some(1), None, None]);
        tokio::time::advance(2 * WARY_TIME).await;
        assert_eq!(prices.steady(&market), None);
        assert_eq!(quote(2), Some(2));
    }
}
