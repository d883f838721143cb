//! Ledger time: the close time that we propose, and the latest that we vote for.
//!
//! Close times never go back, or an expired payment could come to life again. So if a quorum's clocks were once ahead,
//! the tip's close time stays ahead of true clocks. Waiting for them would halt the network, and standing still would
//! keep payments from expiring and their ids from being forgotten. Instead ledger time runs on from the tip by the
//! steady clock, a little slow, until the wall clocks have caught up. NTP calls that slewing.

use super::limits::{MAX_CLOSE_TIME_LEAD_MS, SLEW_DIVISOR};
use crate::Now;

#[derive(Clone, Copy, Debug)]
pub(crate) struct LedgerClock {
    tip_close_time_ms: u64,
    /// When that was the time, by the steady clock.
    since_ms: u64,
}

impl LedgerClock {
    pub fn new(tip_close_time_ms: u64, now: Now) -> LedgerClock {
        LedgerClock {
            tip_close_time_ms,
            since_ms: now.steady_ms,
        }
    }

    /// Moves on to a new tip, whose proposal reached us at `proposed_ms` if it did.
    ///
    /// Time counts from then, or from when we would first have voted for it if that is later. Otherwise a liar could
    /// send its proposals early, and push ledger time further ahead with each.
    pub fn on_ledger(&mut self, close_time_ms: u64, proposed_ms: Option<u64>, now: Now) {
        let known_for_ms = proposed_ms.map_or(0, |at_ms| now.steady_ms.saturating_sub(at_ms));
        let allowed_for_ms = self.latest_acceptable_ms(now).saturating_sub(close_time_ms);
        self.tip_close_time_ms = close_time_ms;
        self.since_ms = now.steady_ms - known_for_ms.min(allowed_for_ms);
    }

    /// The close time for a proposal made now. It is the wall clock's time, unless the tip is ahead of that.
    pub fn now_ms(&self, now: Now) -> u64 {
        let elapsed_ms = self.elapsed_ms(now);
        let slewed_ms = (elapsed_ms - elapsed_ms / SLEW_DIVISOR).max(1);
        now.wall_ms
            .max(self.tip_close_time_ms.saturating_add(slewed_ms))
    }

    /// The close time for a proposal in a slot that is stuck. A node that has started since the tip closed cannot know how
    /// old that is, and would find [`LedgerClock::now_ms`] too early for seven times as long as it missed.
    pub fn cautious_ms(&self, now: Now) -> u64 {
        now.wall_ms.max(self.tip_close_time_ms.saturating_add(1))
    }

    /// We wait to vote for a close time that is later than this. It rises no faster than real time.
    pub fn latest_acceptable_ms(&self, now: Now) -> u64 {
        let by_tip_ms = self
            .tip_close_time_ms
            .saturating_add(self.elapsed_ms(now).max(1));
        by_tip_ms.max(now.wall_ms + MAX_CLOSE_TIME_LEAD_MS)
    }

    pub fn is_acceptable(&self, close_time_ms: u64, now: Now) -> bool {
        close_time_ms <= self.latest_acceptable_ms(now)
    }

    fn elapsed_ms(&self, now: Now) -> u64 {
        now.steady_ms.saturating_sub(self.since_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;

    fn at(ms: u64) -> Now {
        Now {
            steady_ms: ms,
            wall_ms: 100 * DAY_MS + ms,
        }
    }

    /// Closes a ledger each half second until `end_ms`. Returns how far the last is ahead of the wall clock.
    fn lead_after(lead_ms: u64, end_ms: u64, propose: fn(&LedgerClock, u64) -> u64) -> u64 {
        let mut clock = LedgerClock::new(at(lead_ms).wall_ms, at(0));
        for proposed_ms in (500..=end_ms).step_by(500) {
            let (close_time_ms, closed) = (propose(&clock, proposed_ms), at(proposed_ms + 400));
            assert!(close_time_ms <= clock.latest_acceptable_ms(closed));
            clock.on_ledger(close_time_ms, Some(proposed_ms), closed);
        }
        clock.tip_close_time_ms - at(end_ms).wall_ms
    }

    #[test]
    fn ledger_time_that_is_ahead_runs_slow_until_the_clocks_catch_up() {
        let honestly = |clock: &LedgerClock, ms| clock.now_ms(at(ms));
        assert_eq!(lead_after(0, 60_000, honestly), 0);
        assert!((12_000..13_000).contains(&lead_after(20_000, 60_000, honestly)));
        assert_eq!(lead_after(20_000, 170_000, honestly), 0);
    }

    #[test]
    fn liars_that_lead_every_slot_cannot_push_ledger_time_further_ahead() {
        let too_early = |clock: &LedgerClock, ms| clock.latest_acceptable_ms(at(ms + 400));
        assert!(lead_after(0, 600_000, too_early) <= MAX_CLOSE_TIME_LEAD_MS + 400);
        assert!(lead_after(DAY_MS, 600_000, too_early) <= DAY_MS + 400);
    }
}
