//! Flow control for our lane. It works as TCP's does, and the voters' word that a batch has [arrived](super::arrivals) is
//! the acknowledgement.
//!
//! Where links or processors cannot keep up with the payments, batches queue at every node, and no round ends in time. So the
//! lane keeps no more in flight than has lately arrived in the time that a payment should need, and a burst on top while
//! none is late. The rest waits here, where it costs the network nothing. If payments arrive in a third of that time, the
//! window triples in each round trip.
//!
//! What has arrived takes no room in the window, however long it waits for a ledger. So slower slots make larger ledgers.
//!
//! A window that left at once would fill one uplink after another, and each ledger waits for the fullest. So a lane that
//! has lately been late is also paced, at twice its window in that time.
//!
//! If that queue stands while payments go on arriving, the node refuses what it could not send soon. A cut refuses nothing,
//! since nothing arrives in it, and the backlog that it leaves is shrinking.

use std::collections::VecDeque;

use super::limits::{
    BURST_BYTES, BUSY_WINDOWS_BYTES, MIN_WINDOW_BYTES, PACED_MS, PACING_GAIN, QUEUE_MS, REVIEW_MS,
    SWAMPING_FACTOR,
};
use super::pending::{Entry, Location, Spender};
use crate::Now;

/// What is pending, and what a ledger has just confirmed.
#[derive(Clone, Copy, Default)]
pub(super) struct Census {
    /// Of those that the ledger confirmed before we knew that they had arrived.
    arrived_bytes: u64,
    /// When we took on the oldest of the others.
    pub oldest_pending_ms: Option<u64>,
    /// Of those that have yet to arrive, and when we took on the oldest.
    pub bytes: u64,
    pub oldest_ms: Option<u64>,
}

impl Census {
    pub fn count(&mut self, entry: &Entry) {
        let bytes = entry.payment.bytes().len() as u64;
        if matches!(entry.spent_by, Some(Spender::Itself { .. })) {
            self.arrived_bytes += u64::from(!entry.has_arrived) * bytes;
            return;
        }
        let earlier = |a: Option<u64>, b| Some(a.unwrap_or(u64::MAX).min(b));
        self.oldest_pending_ms = earlier(self.oldest_pending_ms, entry.taken_ms);
        if !entry.has_arrived && entry.location != Location::Backlog {
            self.bytes += bytes;
            self.oldest_ms = earlier(self.oldest_ms, entry.since_ms);
        }
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// When each of the last reviews was, and what had arrived since the one before. Of the first, only the time counts.
    reviews: VecDeque<(u64, u64)>,
    /// What has arrived since the last.
    arrived_bytes: u64,
    bytes: u64,
    /// How many times as long as on an idle machine work takes here.
    slowdown: u64,
    floor_bytes: u64,
    /// A payment that has not arrived after this long is late. It is unknown until the first ledger.
    patience_ms: Option<u64>,
    oldest_ms: Option<u64>,
    /// While payments are late: the least that a review has found waiting, and since when that has not fallen.
    least: Option<(u64, u64)>,
    is_congested: bool,
    /// Until when the lane is paced, though no payment is late any longer.
    paced_until_ms: u64,
}

impl Window {
    pub fn on_payment(&mut self, now: Now) {
        self.oldest_ms.get_or_insert(now.steady_ms);
    }

    pub fn on_arrival(&mut self, bytes: u64) {
        self.arrived_bytes += bytes;
    }

    /// Whether payments have arrived, and no ledger has lately brought a review.
    pub fn is_review_due(&self, now: Now) -> bool {
        let is_old = |(at_ms, _): &(u64, u64)| at_ms + REVIEW_MS <= now.steady_ms;
        self.arrived_bytes > 0 && self.reviews.back().is_some_and(is_old)
    }

    pub fn review(&mut self, now: Now, census: Census, patience_ms: u64) {
        let now_ms = now.steady_ms;
        self.patience_ms = Some(patience_ms);
        if self.is_late(now) {
            self.paced_until_ms = now_ms + PACED_MS;
        }
        let arrived_bytes = census.arrived_bytes + std::mem::take(&mut self.arrived_bytes);
        self.reviews.push_back((now_ms, arrived_bytes));
        while (self.reviews.get(1)).is_some_and(|(at_ms, _)| at_ms + patience_ms <= now_ms) {
            self.reviews.pop_front();
        }
        let arrived: u64 = self.reviews.iter().skip(1).map(|(_, bytes)| bytes).sum();
        let over_ms = patience_ms.max(now_ms - self.reviews[0].0);
        self.bytes = MIN_WINDOW_BYTES + (arrived * patience_ms / over_ms).max(self.floor_bytes);
        self.oldest_ms = census.oldest_ms;

        // This is CoDel's way to tell a queue that stands from a burst that is draining.
        self.least = self.is_late(now).then_some(match self.least {
            Some((bytes, since_ms)) if bytes <= census.bytes => (bytes, since_ms),
            _ => (census.bytes, now_ms),
        });
        let is_congested = |(_, since_ms)| self.is_congested || now_ms >= since_ms + QUEUE_MS;
        self.is_congested = self.least.is_some_and(is_congested);
    }

    /// The time that a payment should need at most, to arrive.
    pub fn patience_ms(&self) -> u64 {
        self.patience_ms.unwrap_or(QUEUE_MS)
    }

    /// If we are short of processor time, so probably are the voters. They would be slow to check a burst. But they also keep a
    /// modest lane waiting for other firms' checks, which it cannot mend by sending less.
    pub fn fit_to_machine(&mut self, slowdown: u64, is_busy: bool, lanes: usize) {
        self.slowdown = slowdown;
        self.floor_bytes = u64::from(is_busy) * BUSY_WINDOWS_BYTES / lanes.max(1) as u64;
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Whether payments are late behind a burst that would take several more windows, though it may be shrinking.
    pub fn is_swamped(&self, now: Now, waiting_bytes: u64) -> bool {
        self.is_late(now) && waiting_bytes > SWAMPING_FACTOR * self.most_waiting()
    }

    /// The window while no payment is late.
    fn widest(&self) -> u64 {
        self.bytes + BURST_BYTES / self.slowdown.max(1)
    }

    pub fn is_late(&self, now: Now) -> bool {
        let times = self.oldest_ms.zip(self.patience_ms);
        times.is_some_and(|(oldest_ms, patience_ms)| now.steady_ms > oldest_ms + patience_ms)
    }

    /// The most that may be in batches which have not arrived.
    pub fn most_in_flight(&self, now: Now) -> u64 {
        if self.is_late(now) {
            self.bytes
        } else {
            self.widest()
        }
    }

    pub fn is_paced(&self, now: Now) -> bool {
        self.is_late(now) || now.steady_ms < self.paced_until_ms
    }

    /// The bytes a second at which batches may leave, if payments have lately been late.
    pub fn pacing_rate(&self, now: Now) -> Option<u64> {
        let patience_ms = self.patience_ms.filter(|_| self.is_paced(now))?;
        Some((PACING_GAIN * self.bytes * 1_000).div_ceil(patience_ms))
    }

    /// The most that should have yet to arrive, if a queue stands: the window, and half as much to follow it.
    pub fn most_waiting(&self) -> u64 {
        let bytes = if self.is_congested {
            self.bytes
        } else {
            self.widest()
        };
        bytes + bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE_MS: u64 = 500 + QUEUE_MS;

    fn at(steady_ms: u64) -> Now {
        Now {
            steady_ms,
            wall_ms: steady_ms,
        }
    }

    fn close(window: &mut Window, now_ms: u64, bytes: u64, waited_ms: u64) {
        let census = Census {
            arrived_bytes: 1_000,
            bytes,
            oldest_ms: Some(now_ms - waited_ms),
            ..Census::default()
        };
        window.review(at(now_ms), census, PATIENCE_MS);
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
        let usual = 10 * PATIENCE_MS + MIN_WINDOW_BYTES;
        assert_eq!(window.most_in_flight(at(5_900)), usual + BURST_BYTES);
        assert_eq!(window.most_in_flight(at(9_000)), usual);
        for step in 0..30 {
            close(&mut window, 9_000 + 100 * step, 45_000 - 500 * step, 4_000);
            assert!(!window.is_congested());
        }
    }

    #[test]
    fn a_queue_that_stands_while_ledgers_close_is_bounded_until_no_payment_is_late() {
        let mut window = calm();
        for step in 1..=11 {
            close(&mut window, 5_000 + 100 * step, 40_000 + step, 2_000);
        }
        close(&mut window, 6_200, 30_000, 2_000);
        assert!(window.is_congested() && window.most_waiting() < 30_000);
        close(&mut window, 6_300, 10_000, 1_000);
        assert!(!window.is_congested());
    }
}
