//! Keeping to a quota: a token bucket, whose lower half is kept for first tries.
//!
//! So retries get just the room that first tries leave, and after an overload new payments do not queue behind its backlog.

use super::Try;
use super::limits::INTERVAL_MS;
use super::shares::scaled;

#[derive(Clone, Copy)]
pub(super) struct Quota {
    /// In bytes a second.
    rate: u64,
    /// As of `filled_ms`. A payment is taken on whole, so it can leave a debt.
    bytes: i64,
    filled_ms: u64,
}

impl Quota {
    pub fn new(now_ms: u64, rate: u64) -> Quota {
        Quota {
            rate,
            bytes: depth(rate) / 2,
            filled_ms: now_ms,
        }
    }

    /// What was left stays, and so does who could use it.
    pub fn with_rate(self, now_ms: u64, rate: u64) -> Quota {
        Quota {
            rate,
            bytes: self.bytes_at(now_ms) + (depth(rate) - depth(self.rate)) / 2,
            filled_ms: now_ms,
        }
    }

    pub fn rate(&self) -> u64 {
        self.rate
    }

    pub fn room(&self, now_ms: u64, which: Try) -> u64 {
        let kept = match which {
            Try::First => 0,
            Try::Again => depth(self.rate) / 2,
        };
        (self.bytes_at(now_ms) - kept).max(0) as u64
    }

    /// What has been taken beyond the quota is not owed.
    pub fn forgive(&mut self, now_ms: u64) {
        (self.bytes, self.filled_ms) = (self.bytes_at(now_ms).max(0), now_ms);
    }

    pub fn take(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_sub_unsigned(bytes);
    }

    fn bytes_at(&self, now_ms: u64) -> i64 {
        let added = scaled(self.rate, now_ms.saturating_sub(self.filled_ms), 1_000);
        let bytes = self.bytes.saturating_add_unsigned(added);
        bytes.min(depth(self.rate))
    }
}

fn depth(rate: u64) -> i64 {
    i64::try_from(scaled(rate, INTERVAL_MS, 1_000)).unwrap_or(i64::MAX)
}
