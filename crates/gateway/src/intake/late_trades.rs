//! Trades whose offers ran out of time.
//!
//! A desk that gives a freezable asset first waits for a witness. If its books lag by more than an offer lasts, every offer would
//! begin that wait anew, and none would end it. So the next offer of the same trade takes the place of the one that ran out, and
//! has its stamp. That is safe: the desk could have made that very trade, once, before a freeze that came after the first offer.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_books::{Request, Stamp, Text};
use trellis_ledger::AssetId;

const KEEPING_TIME: Duration = Duration::from_secs(60);
const MOST_KEPT: usize = 4_096;

#[derive(Default)]
pub struct LateTrades(Mutex<HashMap<Bargain, (Stamp, Instant)>>);

/// What each offer of one trade has in common: its sender's firm, and the two sums. Its transfer is new each time.
#[derive(PartialEq, Eq, Hash)]
pub struct Bargain(Text, [(AssetId, u64); 2]);

impl Bargain {
    pub fn of(request: &Request) -> Option<Bargain> {
        let Request::Authorize {
            trade: Some(trade), ..
        } = request
        else {
            return None;
        };
        let sums = [trade.gives, trade.gets].map(|it| (it.asset, it.amount));
        Some(Bargain(trade.firm.clone(), sums))
    }
}

impl LateTrades {
    pub fn keep(&self, bargain: Bargain, came: Stamp) {
        let mut kept = self.0.lock();
        kept.retain(|_, (_, since)| since.elapsed() < KEEPING_TIME);
        if kept.len() < MOST_KEPT {
            kept.insert(bargain, (came, Instant::now()));
        }
    }

    pub fn take(&self, bargain: &Bargain) -> Option<Stamp> {
        let (came, since) = self.0.lock().remove(bargain)?;
        (since.elapsed() < KEEPING_TIME).then_some(came)
    }
}
