//! Telling a stalled node by this machine's clock.

use std::time::{SystemTime, UNIX_EPOCH};

/// Even an idle network closes a ledger every 8 s. A node whose last one is older than this may be stalled.
const STALE_MS: u64 = 10_000;

pub(super) fn stalled_since(close_time_ms: u64) -> Option<u64> {
    (now_ms().saturating_sub(close_time_ms) > STALE_MS).then_some(close_time_ms)
}

pub(super) fn now_ms() -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    now.unwrap_or_default().as_millis() as u64
}
