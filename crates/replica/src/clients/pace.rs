//! How many bytes of all lanes the network can get through in a span, when processors are the limit.
//!
//! Then they never rest, so a ledger finishes later than the last by just as much as it was too large. The next should
//! be as large as will finish on time, at the speed that the last one showed.

use super::shares::scaled;

/// A pace has been tried if ledgers took all but this part of it.
const UNUSED_PART: u64 = 6;
/// Processors that have time to spare also do some work less thriftily. So this part of a change in the finish counts.
const DRIFT_PART: u64 = 3;
/// From one ledger to the next, a pace rises by at most this part.
const GROWTH_PART: u64 = 8;
/// Or by twice that, after a ledger that finished this soon: whatever lowered the pace is over.
const IDLE_FINISH_MS: u64 = 200;

/// How long a decided ledger should take to finish. The pace rises toward the least, and falls toward the most.
#[derive(Clone, Copy)]
pub(super) struct Aim {
    pub least_ms: u64,
    pub most_ms: u64,
}

impl Aim {
    /// While new payments are refused anyway: long enough that processors never rest.
    pub const BUSY: Aim = Aim {
        least_ms: 650,
        most_ms: 1_200,
    };
    /// While only a backlog is left: short enough that new payments wait little longer than usual.
    pub const EASY: Aim = Aim {
        least_ms: 450,
        most_ms: 850,
    };
}

/// What the last ledger showed.
pub(super) struct Trial {
    pub taken: u64,
    pub finish_ms: u64,
    /// Of the ledger before.
    pub last_finish_ms: u64,
}

impl Trial {
    pub fn next_pace(&self, pace: u64, span_ms: u64, aim: Aim) -> u64 {
        let Trial {
            taken,
            finish_ms,
            last_finish_ms,
        } = *self;
        let worked_ms = (span_ms + finish_ms / DRIFT_PART)
            .saturating_sub(last_finish_ms / DRIFT_PART)
            .max(span_ms / 2);
        let fitted = |bytes, aim_ms| {
            scaled(
                scaled(bytes, span_ms, worked_ms),
                span_ms + aim_ms,
                span_ms + finish_ms,
            )
        };
        // What was taken is the same for all nodes, which draws their paces together. Some of a pace always goes
        // unused, and that must not keep it from rising.
        let tried = if taken > pace - pace / UNUSED_PART {
            pace.max(taken)
        } else {
            pace.midpoint(taken)
        };
        if fitted(tried, aim.most_ms) < tried && finish_ms > aim.least_ms {
            fitted(pace.midpoint(taken), aim.most_ms).min(pace)
        } else {
            let growth = tried / GROWTH_PART * if finish_ms < IDLE_FINISH_MS { 2 } else { 1 };
            fitted(tried, aim.least_ms).min(tried + growth).max(pace)
        }
    }
}
