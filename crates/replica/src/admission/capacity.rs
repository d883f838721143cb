//! Estimating the network's capacity when processors are the limit.
//!
//! Then they never rest, so a ledger finishes later than the last by just as much as it was too large. The next should
//! be as large as will finish on time, at the speed that the last one showed.

use super::limits::{CAPACITY_GROWTH_DIVISOR, DRIFT_DIVISOR, IDLE_FINISH_MS, UNUSED_DIVISOR};
use super::shares::scaled;

/// How long a decided ledger should take to finish. The estimate rises toward the least, and falls toward the most.
#[derive(Clone, Copy)]
pub(super) struct FinishTarget {
    pub least_ms: u64,
    pub most_ms: u64,
}

impl FinishTarget {
    /// While new payments are refused anyway: long enough that processors never rest.
    pub const BUSY: FinishTarget = FinishTarget {
        least_ms: 650,
        most_ms: 1_200,
    };
    /// While only a backlog is left: short enough that new payments wait little longer than usual.
    pub const EASY: FinishTarget = FinishTarget {
        least_ms: 450,
        most_ms: 850,
    };
}

/// What the last ledger showed.
pub(super) struct LedgerSample {
    /// The bytes that ledgers took within the last period.
    pub taken: u64,
    pub finish_ms: u64,
    /// Of the ledger before.
    pub last_finish_ms: u64,
}

impl LedgerSample {
    pub fn next_capacity(&self, capacity: u64, period_ms: u64, target: FinishTarget) -> u64 {
        let LedgerSample {
            taken,
            finish_ms,
            last_finish_ms,
        } = *self;
        let worked_ms = (period_ms + finish_ms / DRIFT_DIVISOR)
            .saturating_sub(last_finish_ms / DRIFT_DIVISOR)
            .max(period_ms / 2);
        let fitted = |bytes, target_ms| {
            scaled(
                scaled(bytes, period_ms, worked_ms),
                period_ms + target_ms,
                period_ms + finish_ms,
            )
        };
        // What was taken is the same for all nodes, which draws their estimates together. Some capacity always goes
        // unused, and that must not keep the estimate from rising.
        let tried = if taken > capacity - capacity / UNUSED_DIVISOR {
            capacity.max(taken)
        } else {
            capacity.midpoint(taken)
        };
        if fitted(tried, target.most_ms) < tried && finish_ms > target.least_ms {
            fitted(capacity.midpoint(taken), target.most_ms).min(capacity)
        } else {
            let growth =
                tried / CAPACITY_GROWTH_DIVISOR * if finish_ms < IDLE_FINISH_MS { 2 } else { 1 };
            fitted(tried, target.least_ms)
                .min(tried + growth)
                .max(capacity)
        }
    }
}
