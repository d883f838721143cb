//! The failure detector's timers.

use crate::context::OVERDUE_MS;

/// How often one trusted peer is pinged while clients wait, and how often a poll asks again.
pub(super) const PING_INTERVAL_MS: u64 = 250;
/// A peer that owes an answer is not probed for this long, or one silent region would keep everyone polling.
pub(super) const PROBE_BACKOFF_MS: u64 = 10_000;
/// No gap between two turns counts for more than this. In a longer one we were not listening.
pub(super) const MAX_GAP_MS: u64 = 300;
/// The round trip until one has been measured.
pub(super) const INITIAL_ROUND_TRIP_MS: u64 = 400;
/// The mean round trip counts up to this, so that however slow answers have been, a cut is found in three seconds.
pub(super) const MAX_MEAN_ROUND_TRIP_MS: u64 = 600;
/// A later answer was held up by a cut, and says nothing of the usual round trip.
pub(super) const MAX_ROUND_TRIP_MS: u64 = 3_000;
/// An answer to a ping may take this much longer than the round trip.
pub(super) const ANSWER_MARGIN_MS: u64 = 150;
/// A poll ends this soon if a blocking set says nothing at all, unless the way to them is too long for that.
pub(super) const SPLIT_POLL_MS: u64 = 1_600;
/// A node is starved if this many of its turns have come late...
pub(super) const STARVED_TURNS: u32 = 3;
/// ...each within this time of the last, by the listening clock. That allows for a gap in which nothing fell due.
pub(super) const IN_A_ROW_MS: u64 = 800;
/// A poll that a late turn of such a node began fails once its pings have been out this long, if most peers have sent nothing at all...
pub(super) const LATE_SILENCE_MS: u64 = 1_000;
/// ...and after this long if a blocking set has not, or most have only left it unanswered.
pub(super) const LATE_POLL_MS: u64 = 1_500;
/// What we sent before we were cut off is in a ledger this soon, if ever.
pub(super) const IN_FLIGHT_WINDOWS: u64 = 2;
/// Peers that answer but leave a slot open for this long are of no use to a client either.
pub(super) const STALLED_MS: u64 = 3 * OVERDUE_MS;
/// After a slow slot they get twice its time, up to this, and for as long.
pub(super) const MAX_STALLED_MS: u64 = 5 * STALLED_MS;

// A node that is not held up loses none of its time.
const _: () = assert!(PING_INTERVAL_MS < MAX_GAP_MS);
const _: () = assert!(INITIAL_ROUND_TRIP_MS <= MAX_MEAN_ROUND_TRIP_MS);
// However quick the links, a poll outlasts one late turn of our own.
const _: () = assert!(MAX_GAP_MS < PING_INTERVAL_MS + ANSWER_MARGIN_MS);
// The three seconds with turns that are up to a second apart: a wait for the next, and then two more, or shorter ones.
const _: () = assert!(LATE_SILENCE_MS <= LATE_POLL_MS && 2 * LATE_POLL_MS <= 3_000);
// The three seconds in a split: a wait for the next turn, the silence that begins a poll, and that poll.
const _: () = assert!(
    MAX_GAP_MS + ANSWER_MARGIN_MS + MAX_MEAN_ROUND_TRIP_MS * 3 / 2 + SPLIT_POLL_MS <= 3_000
);
// The three seconds: a wait for the next probe, its timeout, and the poll's.
const _: () =
    assert!(PING_INTERVAL_MS + 3 * ANSWER_MARGIN_MS + MAX_MEAN_ROUND_TRIP_MS * 7 / 2 <= 3_000);
