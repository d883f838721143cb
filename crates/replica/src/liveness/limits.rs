//! The partition detector's timers.

/// How often one trusted peer is pinged while clients wait for answers.
pub(super) const PROBE_INTERVAL_MS: u64 = 250;
/// A peer that owes an answer is not probed for this long, or one silent region would keep everyone polling.
pub(super) const PROBE_BACKOFF_MS: u64 = 10_000;
/// For this long after a turn of our own that came late, silence is more likely slowness that we share.
pub(super) const SUSPENDED_AFTER_PAUSE_MS: u64 = 1_000;
/// The round trip until one has been measured.
pub(super) const INITIAL_ROUND_TRIP_MS: u64 = 400;
/// The mean round trip counts up to this, so that however slow answers have been, a partition is found in three seconds.
pub(super) const MAX_MEAN_ROUND_TRIP_MS: u64 = 600;
/// A later answer was held up by a partition, and says nothing of the usual round trip.
pub(super) const MAX_ROUND_TRIP_MS: u64 = 3_000;
/// A probe gets this long, and one and a half round trips.
pub(super) const PROBE_TIMEOUT_MS: u64 = 150;
/// A poll gets this long, and two round trips.
pub(super) const POLL_TIMEOUT_MS: u64 = 300;
/// What we sent before we were cut off is in a ledger this soon, if ever.
pub(super) const IN_FLIGHT_WINDOWS: u64 = 2;

const _: () = assert!(INITIAL_ROUND_TRIP_MS <= MAX_MEAN_ROUND_TRIP_MS);
// A false alarm makes clients send everything twice, so a poll gets more time than a probe.
const _: () = assert!(PROBE_TIMEOUT_MS < POLL_TIMEOUT_MS);
// The three seconds: a wait for the next probe, its timeout, and the poll's.
const _: () = assert!(
    PROBE_INTERVAL_MS + PROBE_TIMEOUT_MS + POLL_TIMEOUT_MS + MAX_MEAN_ROUND_TRIP_MS * 7 / 2
        <= 3_000
);
