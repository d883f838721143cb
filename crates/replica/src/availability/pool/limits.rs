//! The pool's limits, and the penalties for lanes.

use crate::backoff::Backoff;

/// The least that a batch counts as in budgets and shares. Each costs a message, a signature and a place in the
/// manifest, so an empty one must not be nearly free.
pub(super) const MIN_WEIGHT_BYTES: u64 = 4 << 10;

/// How long a lane is left out for a bad signature. No honest lane ever carries one, and it costs many times as much to
/// check as a good one. A firm that was mended is soon back, and one that lies by turns is soon out for long.
/// It is 2 windows, then 17, 77, 317 and 1,277.
pub(super) fn bad_signature_windows(relapses: u32) -> u64 {
    let backoff = Backoff {
        first: 5,
        factor: 4,
        most: 1_280,
    };
    backoff.wait(relapses) - 3
}
/// A late batch counts only if its lane had another within this many windows.
pub(super) const MISSES_APART_WINDOWS: u64 = 4;
/// For how many windows, beyond any penalty, we ask a late lane to send to us directly.
pub(super) const DIRECT_WINDOWS: u64 = 32;
/// Batches that were spread before the author heard that request can turn up in this many more windows.
pub(super) const IN_FLIGHT_WINDOWS: u64 = 1;
/// How many payments of a lane that is passed over are still checked in each window, to see whether it has stopped.
pub(super) const SPOT_CHECK_PAYMENTS: usize = 64;

// A lane that ignores our request is blamed before the request lapses.
const _: () = assert!(IN_FLIGHT_WINDOWS < DIRECT_WINDOWS);
