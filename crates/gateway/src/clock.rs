//! This machine's clock. It sets expiries and paces retries; whether a payment has expired goes by ledgers alone.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub fn now_ms() -> u64 {
    millis(
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default(),
    )
}

pub fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

/// As RFC 3339 has it, in UTC.
pub fn timestamp(time_ms: u64) -> String {
    let time = i64::try_from(time_ms)
        .ok()
        .and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX).to_string()
}
