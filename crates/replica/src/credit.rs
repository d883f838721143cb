//! A ration that fills with time, and that can be saved up for a while.

use crate::Now;

pub(crate) struct Credit {
    /// So that a rate a second earns a whole number of these each millisecond.
    thousandths: u64,
    earned_ms: u64,
}

impl Credit {
    pub fn full(now: Now) -> Credit {
        Credit {
            thousandths: u64::MAX,
            earned_ms: now.steady_ms,
        }
    }

    /// Adds what is due since the last call, and keeps no more than `saved_ms` would earn.
    pub fn earn(&mut self, now: Now, a_second: u64, saved_ms: u64) {
        let elapsed_ms = now
            .steady_ms
            .saturating_sub(std::mem::replace(&mut self.earned_ms, now.steady_ms));
        let earned = elapsed_ms.saturating_mul(a_second);
        self.thousandths = self
            .thousandths
            .saturating_add(earned)
            .min(a_second * saved_ms);
    }

    /// Takes `cost`, unless that would leave less than `reserve`.
    pub fn spend(&mut self, cost: u64, reserve: u64) -> bool {
        let left = self
            .thousandths
            .checked_sub(cost * 1_000)
            .filter(|left| *left >= reserve * 1_000);
        left.map(|left| self.thousandths = left).is_some()
    }
}
