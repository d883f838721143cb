//! A bound on the requests for batches that turn out to be needless.

use super::limits::{BATCHES_PER_WASTED_REQUEST, FETCH_BUDGET};

/// Keeps the traffic that requests waste to a share of useful traffic, as a retry budget does in an RPC system.
///
/// Each copy of a batch that we ask for runs up a debt, which an answer that we needed pays back. What is left is waste,
/// and only batches that come unasked pay that off.
#[derive(Default)]
pub(super) struct Budget {
    /// A batch counts as [`BATCHES_PER_WASTED_REQUEST`].
    debt: u64,
}

impl Budget {
    /// How many peers we can afford to ask for so many batches. A second makes up for a silent first, but one of the two
    /// answers is always wasted.
    pub fn copies(&self, batches: usize) -> usize {
        let debt = |copies| self.debt / BATCHES_PER_WASTED_REQUEST + copies * batches as u64;
        usize::from(debt(1) <= FETCH_BUDGET) + usize::from(debt(2) <= FETCH_BUDGET / 4)
    }

    pub fn spend(&mut self, batches: usize) {
        let debt = self.debt + batches as u64 * BATCHES_PER_WASTED_REQUEST;
        self.debt = debt.min(FETCH_BUDGET * BATCHES_PER_WASTED_REQUEST);
    }

    pub fn on_arrival(&mut self, was_fetched: bool) {
        let paid = if was_fetched {
            BATCHES_PER_WASTED_REQUEST
        } else {
            1
        };
        self.debt = self.debt.saturating_sub(paid);
    }
}
