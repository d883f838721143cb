//! A token bucket on the replica's own clock. The rate is given at each refill, since some buckets share one budget.

use crate::Now;

pub(crate) struct TokenBucket {
    /// In thousandths, so that any rate per second adds a whole number each millisecond.
    millitokens: u64,
    refilled_ms: u64,
}

impl TokenBucket {
    pub fn full(now: Now) -> TokenBucket {
        TokenBucket {
            millitokens: u64::MAX,
            refilled_ms: now.steady_ms,
        }
    }

    /// Adds the tokens due since the last refill. The bucket holds what `burst_ms` at this rate would add.
    pub fn refill(&mut self, now: Now, per_second: u64, burst_ms: u64) {
        let elapsed_ms = now.steady_ms.saturating_sub(self.refilled_ms);
        let added = elapsed_ms.saturating_mul(per_second);
        self.refilled_ms = now.steady_ms;
        self.millitokens = self
            .millitokens
            .saturating_add(added)
            .min(per_second * burst_ms);
    }

    /// Whether it has been left alone for long enough to be full.
    pub fn has_rested(&self, now: Now, burst_ms: u64) -> bool {
        self.refilled_ms + burst_ms <= now.steady_ms
    }

    pub fn holds(&self, tokens: u64) -> bool {
        self.millitokens >= tokens * 1_000
    }

    /// Takes `tokens`, unless that would leave fewer than `reserve`.
    pub fn take(&mut self, tokens: u64, reserve: u64) -> bool {
        let can_afford = self.holds(tokens + reserve);
        if can_afford {
            self.millitokens -= tokens * 1_000;
        }
        can_afford
    }
}
