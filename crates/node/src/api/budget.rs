//! Bounds on the memory that requests and replies may hold, however slowly clients send or read them.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trellis_net::holding;

use super::failure::Failure;

/// Requests under way on all connections together, waiting ones and streams included.
pub(super) const MAX_REQUESTS: usize = 32_768;
/// For the bodies of all requests together.
pub(super) const UPLOAD_BYTES: usize = 32 << 20;
/// For all long replies together: two of the largest ledgers.
pub(super) const DOWNLOAD_BYTES: usize = 128 << 20;
/// Threads that read the disk or compute for clients at once.
pub(super) const MAX_WORKERS: usize = 4;

/// What all clients use together.
#[derive(Clone)]
pub(crate) struct Budgets {
    pub requests: Budget,
    pub uploads: Budget,
    pub downloads: Budget,
}

impl Default for Budgets {
    fn default() -> Budgets {
        Budgets {
            requests: Budget::new(MAX_REQUESTS),
            uploads: Budget::new(UPLOAD_BYTES),
            downloads: Budget::new(DOWNLOAD_BYTES),
        }
    }
}

pub(crate) enum UsedUp {
    Quota,
    Budget,
}

/// A number of bytes, or of places. Taking more than is left fails with "try later".
#[derive(Clone)]
pub(crate) struct Budget {
    left: Arc<Semaphore>,
    total: usize,
}

impl Budget {
    fn new(total: usize) -> Budget {
        let left = Arc::new(Semaphore::new(total));
        Budget { left, total }
    }

    fn take(&self, amount: usize) -> Option<OwnedSemaphorePermit> {
        let amount = u32::try_from(amount).ok()?;
        self.left.clone().try_acquire_many_owned(amount).ok()
    }

    /// Takes `amount` of this budget, and of a client's `quota` of it.
    pub fn share(&self, quota: Option<&Quota>, amount: usize) -> Result<Share, UsedUp> {
        let shared = self.take(amount);
        let own = quota.map(|quota| quota.take(amount).ok_or(UsedUp::Quota));
        let own = own.transpose()?;
        let shared = shared.ok_or(UsedUp::Budget)?;
        Ok(Share { shared, own })
    }

    /// Counts `bytes` against the budget until the last of them has left.
    pub fn hold(&self, bytes: Vec<u8>) -> Result<Bytes, Failure> {
        let share = self.take(bytes.len()).ok_or_else(Failure::busy)?;
        Ok(holding(bytes.into(), share))
    }

    /// For one of so many clients.
    pub fn quota(&self, clients: usize) -> Quota {
        let kept = kept_among(clients, self.total);
        Quota {
            own: Budget::new(self.total / clients.min(2)),
            all: self.clone(),
            kept,
            guaranteed: kept / clients,
        }
    }
}

/// How much of `total` is kept for those of so many clients who hold no more than an equal part of that.
pub(super) fn kept_among(clients: usize, total: usize) -> usize {
    // With two clients, the halves already leave each its part.
    if clients > 2 { total / 4 } else { 0 }
}

/// What one client may take of a budget: half, unless it is the only one. Two could then take all. So the last quarter
/// is kept for those who hold no more than an equal part of that quarter, and no number of clients can shut another out.
pub(crate) struct Quota {
    own: Budget,
    all: Budget,
    kept: usize,
    guaranteed: usize,
}

impl Quota {
    /// For an amount that has already been taken from the whole budget, if it counts there.
    pub fn take(&self, amount: usize) -> Option<OwnedSemaphorePermit> {
        let taken = self.own.take(amount)?;
        let held = self.own.total - self.own.left.available_permits();
        (held <= self.guaranteed || self.all.left.available_permits() >= self.kept).then_some(taken)
    }
}

/// A part of a budget, and the same of its client's quota. Dropping it gives both back.
pub(crate) struct Share {
    shared: OwnedSemaphorePermit,
    own: Option<OwnedSemaphorePermit>,
}

impl Share {
    /// Both must be of the same budget and client.
    pub fn merge(&mut self, other: Share) {
        self.shared.merge(other.shared);
        if let Some((own, more)) = self.own.as_mut().zip(other.own) {
            own.merge(more);
        }
    }

    /// `None` if it has less than that.
    pub fn split(&mut self, amount: usize) -> Option<Share> {
        Some(Share {
            shared: self.shared.split(amount)?,
            own: self.own.as_mut().and_then(|own| own.split(amount)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_take_all_they_can_leave_the_last_one_its_part() {
        for clients in 2..10 {
            let budget = Budget::new(1_000);
            let take_all = |_| {
                let quota = budget.quota(clients);
                Vec::from_iter(std::iter::from_fn(|| {
                    Some((budget.take(1)?, quota.take(1)?))
                }))
            };
            let taken = Vec::from_iter((0..clients).map(take_all));
            assert!(
                taken
                    .iter()
                    .all(|it| (250 / clients..=500).contains(&it.len()))
            );
        }
    }
}
