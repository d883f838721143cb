//! The desk's prices, as it shows them to its partners.
//!
//! An offer and the news of a change can pass each other on the way. So the desk still trades at a price for a second after it
//! last saw that in force, and the request that changes a price is answered only after that second.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use trellis_ledger::AssetId;

use crate::books::{Books, Tariff};
use crate::partners::{HOLDING_TIME, MOST_PRICES, PriceList};

/// Three times the longest round trip between regions.
pub const PRICE_GRACE: Duration = Duration::from_secs(1);
/// It also looks after each posting.
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct PriceBoard {
    shown: watch::Sender<PriceList>,
    /// Each with a time at which it was still in force.
    recent: Mutex<Vec<(Instant, PriceList)>>,
}

impl PriceBoard {
    pub async fn follow(&self, books: &Books) -> Infallible {
        loop {
            let (mut postings, began) = (books.postings(), Instant::now());
            // If this fails, so do trades, and those say why.
            if let Ok((changed, mut prices)) = books.prices().await {
                prices.truncate(MOST_PRICES);
                self.show(PriceList { changed, prices }, began);
            }
            let _ = timeout(LOOK_EVERY, postings.changed()).await;
        }
    }

    fn show(&self, list: PriceList, as_of: Instant) {
        let mut recent = self.recent.lock();
        recent.retain(|(seen, it)| seen.elapsed() < PRICE_GRACE && *it != list);
        recent.push((as_of, list.clone()));
        self.shown
            .send_if_modified(|shown| std::mem::replace(shown, list) != *shown);
    }

    /// It waits a while for a change after the ledger `since`.
    pub async fn list(&self, since: u64) -> PriceList {
        let mut shown = self.shown.subscribe();
        let _ = timeout(HOLDING_TIME, shown.wait_for(|it| it.changed > since)).await;
        self.shown.borrow().clone()
    }

    pub fn honours(&self, buys: AssetId, sells: AssetId, fits: impl Fn(Tariff) -> bool) -> bool {
        let recent = self.recent.lock();
        let lists = recent
            .iter()
            .filter(|(seen, _)| seen.elapsed() < PRICE_GRACE);
        lists.filter_map(|(_, it)| it.tariff(buys, sells)).any(fits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::Price;

    #[tokio::test(start_paused = true)]
    async fn a_price_that_has_been_changed_is_honoured_for_a_second_and_no_longer() {
        let board = PriceBoard::default();
        let show = |rate| {
            let (buys, sells, tariff) = (0, 1, Tariff { rate, fee: 0 });
            let prices = vec![Price {
                buys,
                sells,
                tariff,
            }];
            board.show(
                PriceList {
                    changed: rate,
                    prices,
                },
                Instant::now(),
            );
        };
        let honoured = || [1, 2].map(|rate| board.honours(0, 1, |it| it.rate == rate));
        show(1);
        tokio::time::advance(PRICE_GRACE / 2).await;
        show(2);
        assert_eq!(honoured(), [true, true]);
        tokio::time::advance(PRICE_GRACE / 2).await;
        assert_eq!(honoured(), [false, true]);
    }
}
