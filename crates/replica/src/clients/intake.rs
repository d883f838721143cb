//! Telling a rush from a passing stall.
//!
//! Both end in a heap of payments. But before the heap that a stall leaves, just as much failed to come. So what counts
//! is how far arrivals have run ahead of some limit, after making up for what they fell short of the usual.

use super::shares::scaled;

/// The usual rate follows arrivals over about this long.
const USUAL_MS: u64 = 8_000;
/// A shortfall is remembered up to this much of the usual rate.
const LONGEST_STALL_MS: u64 = 6_000;
/// Arrivals may run ahead of a limit by this much of it, since lanes cut their batches at the same moments.
const SLACK_MS: u64 = 900;
/// A lead counts up to this many times the slack, so that it is soon forgotten.
const MOST_SLACKS: i64 = 3;

/// Rates are in bytes a second.
#[derive(Default)]
pub(super) struct Intake {
    usual: u64,
    /// Bytes beyond the limit, or if negative, bytes short of the usual.
    lead: i64,
    slack: i64,
}

impl Intake {
    pub fn note(&mut self, bytes: u64, over_ms: u64, limit: u64) {
        let worth = |rate, ms| i64::try_from(scaled(rate, ms, 1_000)).unwrap_or(i64::MAX);
        let (lead, usual) = (
            self.lead.saturating_add_unsigned(bytes),
            self.usual.min(limit),
        );
        let beyond_limit = lead.saturating_sub(worth(limit, over_ms));
        let short_of_usual = lead
            .saturating_sub(worth(usual, over_ms))
            .max(-worth(usual, LONGEST_STALL_MS));
        self.slack = worth(limit, SLACK_MS);
        self.lead = if beyond_limit > 0 {
            beyond_limit.min(self.slack.saturating_mul(MOST_SLACKS))
        } else {
            short_of_usual.min(0)
        };
        self.usual = scaled(
            scaled(self.usual, USUAL_MS, 1_000).saturating_add(bytes),
            1_000,
            USUAL_MS + over_ms,
        );
    }

    pub fn usual(&self) -> u64 {
        self.usual
    }

    pub fn is_over_limit(&self) -> bool {
        self.lead > self.slack
    }
}

/// Less than this may only be waiting for company.
const CHECKS_BUSY_BYTES: u64 = 1 << 20;
/// A backlog that has stood this long shows how fast checks go.
const CHECKS_BUSY_MS: u64 = 600;
/// One that takes this long to clear is too much.
const CHECKS_BEHIND_MS: u64 = 1_200;

/// The checking of signatures, which is where a shortage of processors shows first: well before a ledger is slow.
#[derive(Default)]
pub(super) struct Checks {
    waiting: u64,
    /// Since they last had little to do: for how long they have been at work, and the bytes that they got through.
    busy_ms: u64,
    done: u64,
}

impl Checks {
    pub fn note(&mut self, arrived: u64, waiting: u64, over_ms: u64) {
        let before = std::mem::replace(&mut self.waiting, waiting);
        (self.busy_ms, self.done) = if before.min(waiting) < CHECKS_BUSY_BYTES {
            (0, 0)
        } else {
            (
                self.busy_ms + over_ms,
                self.done + (before + arrived).saturating_sub(waiting),
            )
        };
    }

    /// The bytes that they get through in a second, if they have fallen behind.
    pub fn rate_if_behind(&self) -> Option<u64> {
        let rate = (self.busy_ms >= CHECKS_BUSY_MS).then(|| scaled(self.done, 1_000, self.busy_ms));
        rate.filter(|rate| self.waiting > scaled(*rate, CHECKS_BEHIND_MS, 1_000))
    }
}
