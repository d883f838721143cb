//! Two measures of load: how far arrivals run ahead of a limit, and how far signature checks lag behind arrivals.

use super::limits::{
    CHECKS_BEHIND_MS, CHECKS_BUSY_BYTES, CHECKS_BUSY_MS, MAX_SLACKS, MAX_STALL_MS, SLACK_MS,
    USUAL_RATE_MS,
};
use super::shares::scaled;

/// Tells an overload from a passing stall. Rates are in bytes a second.
///
/// Both end in a burst of payments. But before the burst that a stall leaves, just as much failed to come. So what
/// counts is how far arrivals have run ahead of the limit, after making up for what they fell short of the usual.
#[derive(Default)]
pub(super) struct ArrivalMeter {
    usual: u64,
    /// Bytes beyond the limit, or if negative, bytes short of the usual.
    excess: i64,
    slack: i64,
}

impl ArrivalMeter {
    pub fn note(&mut self, bytes: u64, over_ms: u64, limit: u64) {
        let worth = |rate, ms| i64::try_from(scaled(rate, ms, 1_000)).unwrap_or(i64::MAX);
        let (excess, usual) = (
            self.excess.saturating_add_unsigned(bytes),
            self.usual.min(limit),
        );
        let beyond_limit = excess.saturating_sub(worth(limit, over_ms));
        let short_of_usual = excess
            .saturating_sub(worth(usual, over_ms))
            .max(-worth(usual, MAX_STALL_MS));
        self.slack = worth(limit, SLACK_MS);
        self.excess = if beyond_limit > 0 {
            beyond_limit.min(self.slack.saturating_mul(MAX_SLACKS))
        } else {
            short_of_usual.min(0)
        };
        let recent_bytes = scaled(self.usual, USUAL_RATE_MS, 1_000).saturating_add(bytes);
        self.usual = scaled(recent_bytes, 1_000, USUAL_RATE_MS + over_ms);
    }

    pub fn usual(&self) -> u64 {
        self.usual
    }

    pub fn is_over_limit(&self) -> bool {
        self.excess > self.slack
    }
}

/// The checking of signatures, which is where a shortage of processors shows first: well before a ledger is slow.
#[derive(Default)]
pub(super) struct CheckBacklog {
    waiting: u64,
    /// Since there was last no backlog: for how long checks have run, and the bytes that they got through.
    busy_ms: u64,
    done: u64,
}

impl CheckBacklog {
    pub fn note(&mut self, arrived: u64, waiting: u64, over_ms: u64) {
        let before = std::mem::replace(&mut self.waiting, waiting);
        if before.min(waiting) < CHECKS_BUSY_BYTES {
            self.busy_ms = 0;
            self.done = 0;
        } else {
            self.busy_ms += over_ms;
            self.done += (before + arrived).saturating_sub(waiting);
        }
    }

    /// The bytes that checks get through in a second, if they have fallen behind.
    pub fn rate_if_behind(&self) -> Option<u64> {
        let rate = (self.busy_ms >= CHECKS_BUSY_MS).then(|| scaled(self.done, 1_000, self.busy_ms));
        rate.filter(|rate| self.waiting > scaled(*rate, CHECKS_BEHIND_MS, 1_000))
    }
}
