//! The clock monitor's limits.

/// How often we tell our peers the time.
pub(super) const REPORT_INTERVAL_MS: u64 = crate::context::PING_ALL_MS;
/// A peer's report is forgotten after this long.
pub(super) const REPORT_LIFETIME_MS: u64 = 3 * REPORT_INTERVAL_MS;
/// A clock that is further than this from the median is named. It leaves room for a report's time on the way.
pub(super) const TOLERANCE_MS: u64 = 2_000;
