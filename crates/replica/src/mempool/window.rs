//! Flow control for our lane. It works end to end, as TCP's does, and a ledger is the acknowledgement.
//!
//! Where links are too thin for the payments, batches fill them, leaders list batches that voters lack, and no round
//! ends in time. So once payments are late, the lane keeps no more in flight than ledgers have lately taken from it in
//! the time that a payment should need. The rest waits here, where it costs the network nothing. If payments go through
//! in a third of that time, the window triples in each round trip, and soon none is late.
//!
//! A window that left at once would fill one uplink after another, and each ledger waits for the fullest. So a lane that
//! has lately been late is also paced, at twice its window in that time.
//!
//! If that queue stands while ledgers close, the node refuses what it could not send soon. A stall refuses nothing,
//! since no ledger closes in it, and the backlog that it leaves is shrinking.

use std::collections::VecDeque;

use super::limits::{MIN_WINDOW_BYTES, PACED_MS, PACING_GAIN, QUEUE_MS, WIDENING_GAIN};
use super::pending::{Entry, Spender};
use crate::Now;
use crate::progress::Pace;

/// The pending payments, just after a ledger.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    /// Of those that the ledger confirmed.
    pub confirmed_bytes: u64,
    pub confirmed_signatures: u64,
    /// Of the others, and when we took on the oldest.
    pub bytes: u64,
    pub oldest_ms: Option<u64>,
}

impl Backlog {
    pub fn count(&mut self, entry: &Entry) {
        let bytes = entry.payment.bytes().len() as u64;
        if matches!(entry.spent_by, Some(Spender::Itself { .. })) {
            self.confirmed_bytes += bytes;
            self.confirmed_signatures += entry.signatures();
        } else {
            self.bytes += bytes;
            self.oldest_ms = Some(self.oldest_ms.unwrap_or(u64::MAX).min(entry.taken_ms));
        }
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// When each of the last ledgers closed, and what it confirmed. Of the first, only the time counts.
    ledgers: VecDeque<(u64, u64)>,
    bytes: u64,
    floor_bytes: u64,
    /// A payment that has been pending for longer than this is late. It is unknown until the first ledger.
    patience_ms: Option<u64>,
    oldest_ms: Option<u64>,
    /// While payments are late: the least that a ledger has left pending, and since when that has not fallen.
    least: Option<(u64, u64)>,
    is_congested: bool,
    /// Until when the lane is paced, though no payment is late any longer.
    paced_until_ms: u64,
    /// What it has been widened by since the last ledger.
    widened_bytes: u64,
}

impl Window {
    pub fn on_payment(&mut self, now: Now) {
        self.oldest_ms.get_or_insert(now.steady_ms);
    }

    /// Makes room for `bytes` more. That lasts as long as if a ledger had just taken them from the lane.
    pub fn widen(&mut self, bytes: u64) {
        self.bytes += WIDENING_GAIN * bytes;
        self.widened_bytes += WIDENING_GAIN * bytes;
    }

    pub fn on_ledger(&mut self, now: Now, backlog: Backlog, pace: Pace) {
        let now_ms = now.steady_ms;
        if self.is_late(now) {
            self.paced_until_ms = now_ms + PACED_MS;
        }
        let patience_ms = pace.interval_ms + pace.latency_ms + QUEUE_MS;
        let taken_bytes = backlog.confirmed_bytes + std::mem::take(&mut self.widened_bytes);
        self.ledgers.push_back((now_ms, taken_bytes));
        while (self.ledgers.get(1)).is_some_and(|(at_ms, _)| at_ms + patience_ms <= now_ms) {
            self.ledgers.pop_front();
        }
        let confirmed: u64 = self.ledgers.iter().skip(1).map(|(_, bytes)| bytes).sum();
        let over_ms = patience_ms.max(now_ms - self.ledgers[0].0);
        self.bytes = MIN_WINDOW_BYTES + (confirmed * patience_ms / over_ms).max(self.floor_bytes);
        (self.patience_ms, self.oldest_ms) = (Some(patience_ms), backlog.oldest_ms);

        // This is CoDel's way to tell a queue that stands from a burst that is draining.
        self.least = self.is_late(now).then_some(match self.least {
            Some((bytes, since_ms)) if bytes <= backlog.bytes => (bytes, since_ms),
            _ => (backlog.bytes, now_ms),
        });
        let is_congested = |(_, since_ms)| self.is_congested || now_ms >= since_ms + QUEUE_MS;
        self.is_congested = self.least.is_some_and(is_congested);
    }

    /// The time that a payment should need at most.
    pub fn patience_ms(&self) -> u64 {
        self.patience_ms.unwrap_or(QUEUE_MS)
    }

    /// The window stays at least this wide, until it is set anew.
    pub fn set_floor(&mut self, bytes: u64) {
        self.floor_bytes = bytes;
    }

    pub fn is_late(&self, now: Now) -> bool {
        let times = self.oldest_ms.zip(self.patience_ms);
        times.is_some_and(|(oldest_ms, patience_ms)| now.steady_ms > oldest_ms + patience_ms)
    }

    /// The most that may be in batches which no ledger has taken. While no payment is late there is no limit, so a
    /// sudden rise is not held up.
    pub fn most_in_flight(&self, now: Now) -> u64 {
        if self.is_late(now) {
            self.bytes
        } else {
            u64::MAX
        }
    }

    /// The bytes a second at which batches may leave, if payments have lately been late.
    pub fn pacing_rate(&self, now: Now) -> Option<u64> {
        let is_paced = self.is_late(now) || now.steady_ms < self.paced_until_ms;
        let patience_ms = self.patience_ms.filter(|_| is_paced)?;
        Some((PACING_GAIN * self.bytes * 1_000).div_ceil(patience_ms))
    }

    /// The most that should be pending, if the lane is congested: the window, and half as much to follow it.
    pub fn most_pending(&self) -> Option<u64> {
        self.is_congested.then_some(self.bytes + self.bytes / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Pace = Pace {
        latency_ms: 400,
        interval_ms: 100,
    };
    const PATIENCE_MS: u64 = 500 + QUEUE_MS;

    fn at(steady_ms: u64) -> Now {
        Now {
            steady_ms,
            wall_ms: steady_ms,
        }
    }

    fn close(window: &mut Window, now_ms: u64, bytes: u64, waited_ms: u64) {
        let backlog = Backlog {
            confirmed_bytes: 1_000,
            bytes,
            oldest_ms: Some(now_ms - waited_ms),
            ..Backlog::default()
        };
        window.on_ledger(at(now_ms), backlog, PACE);
    }

    /// Ledgers have taken 10,000 bytes a second, up to the fifth second.
    fn calm() -> Window {
        let mut window = Window::default();
        for now_ms in (1_000..=5_000).step_by(100) {
            close(&mut window, now_ms, 5_000, 500);
        }
        window
    }

    #[test]
    fn a_stall_holds_the_lane_to_what_ledgers_were_taking_and_refuses_nothing() {
        let mut window = calm();
        assert_eq!(window.most_in_flight(at(5_900)), u64::MAX);
        let usual = 10 * PATIENCE_MS + MIN_WINDOW_BYTES;
        assert_eq!(window.most_in_flight(at(9_000)), usual);
        for step in 0..30 {
            close(&mut window, 9_000 + 100 * step, 45_000 - 500 * step, 4_000);
            assert_eq!(window.most_pending(), None);
        }
    }

    #[test]
    fn a_queue_that_stands_while_ledgers_close_is_bounded_until_no_payment_is_late() {
        let mut window = calm();
        for step in 1..=11 {
            close(&mut window, 5_000 + 100 * step, 40_000 + step, 2_000);
        }
        close(&mut window, 6_200, 30_000, 2_000);
        assert!(window.most_pending().is_some_and(|most| most < 30_000));
        close(&mut window, 6_300, 10_000, 1_000);
        assert_eq!(window.most_pending(), None);
    }
}
