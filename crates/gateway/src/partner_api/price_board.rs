//! The desk's prices, as it shows them to its partners.
//!
//! An offer and the news of a change can pass each other on the way. So the desk still trades at a price for a second after the
//! ledger that replaced it, and the request that changes a price is answered only after that second. It counts from that
//! ledger's close time, so a copy of the gateway that hears of the change late gives no second of its own.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use trellis_ledger::AssetId;

use crate::books::{Books, Tariff};
use crate::clock::now_ms;
use crate::partners::{HOLDING_TIME, MOST_PRICES, PriceList};

/// Three times the longest round trip between regions.
pub const PRICE_GRACE: Duration = Duration::from_secs(1);
/// It also looks after each posting.
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct PriceBoard {
    shown: watch::Sender<PriceList>,
    /// The newest comes last.
    recent: Mutex<Vec<Seen>>,
}

struct Seen {
    list: PriceList,
    /// The last ledger that is known to have had these prices, and a time until which they were in force.
    ledger: u64,
    until_ms: u64,
}

/// Whether no change since that close time can have been answered yet.
pub fn is_within_grace(close_time_ms: u64, now_ms: u64) -> bool {
    Duration::from_millis(now_ms.saturating_sub(close_time_ms)) < PRICE_GRACE
}

impl PriceBoard {
    pub async fn follow(&self, books: &Books) -> Infallible {
        let mut postings = books.postings();
        loop {
            let head = postings.borrow_and_update().clone();
            // If this fails, so do trades, and those say why.
            if let Ok((changed, mut prices)) = books.prices().await
                && changed <= head.last.sequence
            {
                prices.truncate(MOST_PRICES);
                self.show(
                    PriceList { changed, prices },
                    head.last.sequence,
                    head.close_time_ms,
                );
            }
            let _ = timeout(LOOK_EVERY, postings.changed()).await;
        }
    }

    fn show(&self, list: PriceList, ledger: u64, close_time_ms: u64) {
        let mut recent = self.recent.lock();
        if let Some(last) = recent.last_mut().filter(|it| it.ledger + 1 == ledger) {
            last.until_ms = close_time_ms;
        }
        recent.retain(|it| is_within_grace(it.until_ms, close_time_ms) && it.list != list);
        recent.push(Seen {
            list: list.clone(),
            ledger,
            until_ms: close_time_ms,
        });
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
        let seen = (recent.iter()).filter(|it| is_within_grace(it.until_ms, now_ms()));
        seen.filter_map(|it| it.list.tariff(buys, sells)).any(fits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::Price;

    /// Whether the rate of ledger 1, which closed long ago, is still honoured once a later ledger shows another.
    fn is_honoured(ledger: u64, close_time_ms: u64) -> bool {
        let board = PriceBoard::default();
        for (rate, ledger, close_time_ms) in [(1, 1, 0), (2, ledger, close_time_ms)] {
            let (buys, sells, tariff) = (0, 1, Tariff { rate, fee: 0 });
            let (changed, prices) = (
                ledger,
                vec![Price {
                    buys,
                    sells,
                    tariff,
                }],
            );
            board.show(PriceList { changed, prices }, ledger, close_time_ms);
        }
        // Books that are a second old may have missed a change, so even their newest price does not count.
        let is_fresh = close_time_ms > now_ms();
        assert_eq!(board.honours(0, 1, |it| it.rate == 2), is_fresh);
        board.honours(0, 1, |it| it.rate == 1)
    }

    #[test]
    fn a_price_that_has_been_changed_is_honoured_for_a_second_and_no_longer() {
        assert_eq!([999, 1_000].map(|it| is_within_grace(0, it)), [true, false]);
        assert!(is_honoured(2, now_ms() + 60_000));
        assert!(!is_honoured(2, now_ms() - 1_000));
    }

    #[test]
    fn a_price_that_a_skipped_ledger_may_have_changed_is_not_honoured() {
        assert!(!is_honoured(3, now_ms() + 60_000));
    }
}
