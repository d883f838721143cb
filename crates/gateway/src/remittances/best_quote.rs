//! Asking all the desks for a quote, and choosing the best. No desk hears another's price.

use std::cmp::Reverse;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Remittances;
use super::polling::poll;
use crate::clock::now_ms;
use crate::error::{ErrorCode, Reply};
use crate::model::Desk;
use crate::partners::{DeskQuote, Wanted, unavailable};

/// How long a quote waits for better ones: three times the longest round trip between regions.
const PATIENCE: Duration = Duration::from_secs(1);
/// An honest quote lasts twice as long. One that leaves the sender no time to accept it costs its desk nothing.
const LEAST_LIFE_MS: u64 = 30_000;

impl Remittances {
    pub(super) async fn best_quote(&self, wanted: Wanted) -> Reply<DeskQuote> {
        let alone = || ErrorCode::UnknownFirm.because("this gateway has no partners");
        let others = self.counterparts.as_ref().ok_or_else(alone)?;
        let is_default = |desk: &str| others.default_desk.as_deref() == Some(desk);
        let is_trusted = |desk: &str| others.standing.passed_over_until(desk, now_ms()).is_none();
        let mut desks = self.partner_names();
        desks.retain(|it| is_default(it) || others.prices.of(it).is_some());
        let least_expiry_ms = now_ms() + self.least_quote_life_ms();
        let ask = |desk: String| async move {
            let quote = others.partners.quote(&desk, wanted).await?;
            let is_usable = quote.firm == self.books.firm() && quote.expires_ms >= least_expiry_ms;
            let unusable =
                || unavailable(&desk, "its quote expires too soon, or is for another firm");
            is_usable.then_some(quote).ok_or_else(unusable)
        };
        let answers = poll(desks, ask, self.time_to_quote(), |desk, _| is_trusted(desk)).await;
        let quotes = answers.iter().filter_map(|(_, it)| it.as_ref().ok());
        // One side is fixed, so the other decides. A tie goes to the default desk, or else by lot.
        let best = quotes.max_by_key(|it| {
            let value = (it.received.units, Reverse(it.price.units));
            (
                is_trusted(&it.desk),
                value,
                is_default(&it.desk),
                rand::random::<u32>(),
            )
        });
        best.cloned().ok_or_else(|| {
            let errors = answers.iter().filter_map(|(_, it)| it.clone().err());
            let none = || ErrorCode::NoQuote.because("no partner is known to run a desk");
            errors.max_by_key(|it| it.retry).unwrap_or_else(none)
        })
    }

    /// A desk may need a ledger before it quotes. So one that has not answered in time gets until this gateway has seen a ledger
    /// too. That may be the very same one, and the slower it was, the later the desk may have it.
    async fn time_to_quote(&self) {
        sleep(PATIENCE).await;
        let began = Instant::now();
        let _ = self.books.await_the_present().await;
        sleep(began.elapsed()).await;
    }

    pub(super) fn least_quote_life_ms(&self) -> u64 {
        LEAST_LIFE_MS.min(self.books.lifetime_ms() / 2)
    }

    /// Those that answer, in the order of their names.
    pub fn desks(&self) -> Vec<Desk> {
        let assets = self.books.assets();
        let show = |firm: String| {
            let others = self.counterparts.as_ref()?;
            let prices = others.prices.of(&firm)?.prices.into_iter();
            let prices = prices.filter(|it| assets.has(it.buys) && assets.has(it.sells));
            Some(Desk {
                rates: Vec::from_iter(
                    prices.map(|it| self.books.show_rate(it.buys, it.sells, it.tariff)),
                ),
                passed_over_until_ms: others.standing.passed_over_until(&firm, now_ms()),
                firm,
            })
        };
        self.partner_names().into_iter().filter_map(show).collect()
    }
}
