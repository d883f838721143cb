//! The limits and timers of availability. The pool has its own.

use trellis_ledger::MAX_MANIFEST_BATCHES;

use crate::message::MAX_WANTED_BATCHES;
use crate::peers::NEAR_MS;

// Proposals and their bodies.

/// How many proposals of one proposer we keep in a slot. A second is enough to show that it equivocates.
pub(super) const MAX_PROPOSALS_PER_PROPOSER: usize = 2;
/// For how many windows past the tip we keep an outline that lists batches which we lack.
pub(super) const OUTLINE_WINDOWS: u64 = 2;
/// Liars that block everyone can have any value decided, whatever our clocks say. This leaves later close times room to rise.
pub(super) const LAST_CLOSE_TIME_MS: u64 = u64::MAX / 2;
/// A batch that goes by way of a forwarder arrives up to this long after a proposal that lists it. Then neighbours are
/// asked for it...
pub(super) const NEARBY_FETCH_DELAY_MS: u64 = 40;
/// ...this many of them...
pub(super) const NEIGHBOURS_ASKED: usize = 2;
/// ...unless more than this many are missing, which is congestion rather than a lost message.
pub(super) const MAX_NEARBY_BATCHES: usize = MAX_WANTED_BATCHES;
/// What a body lacks is usually on its way already, so the first request to its voters waits this long.
pub(super) const FETCH_DELAY_MS: u64 = 120;
/// The backoff between further requests grows by this much each time...
pub(super) const FETCH_BACKOFF_MS: u64 = 400;
/// ...up to this.
pub(super) const MAX_FETCH_BACKOFF_MS: u64 = 2_000;
/// A request for no more batches than this goes to two peers at once.
pub(super) const MAX_HEDGED_BATCHES: usize = 4;
/// The most batches that a node lists when it tells coming leaders what it holds.
pub(super) const MAX_LISTED_HOLDINGS: usize = 2 * MAX_MANIFEST_BATCHES;
/// A batch that we have held this long before a proposal came should have reached its leader too.
pub(super) const SURELY_ARRIVED_MS: u64 = 1_000;

// Other lanes' batches.

/// The pool's size, in full ledgers: one being agreed, one filling, and as much again for a slot that runs late.
pub(super) const POOL_LEDGERS: u64 = 4;
/// The most of the pool that one firm may use, in multiples of what a ledger takes from a firm.
pub(super) const FIRM_POOL_LEDGERS: u64 = 2;
/// With a blocking set this far ahead we keep no live batches, which would be in history before we needed them.
pub(super) const FAR_BEHIND_WINDOWS: u64 = 8;

// Spreading batches through forwarders.

/// A node joins no region whose label is the key of a node further off than this.
pub(super) const FARTHEST_ANCHOR_MS: u64 = 3 * NEAR_MS;
/// How often a node reconsiders its region, and whether it will forward.
pub(super) const SURVEY_MS: u64 = 500;
/// Lanes' bytes are averaged over about this many surveys.
pub(super) const AVERAGED_SURVEYS: usize = 4;
/// A validator forwards nothing while the copies of its own batches come to more than all lanes' bytes over this.
pub(super) const BUSY_LANE_DIVISOR: usize = 3;
/// For how long, by the wall clock, the small batches of one region keep their forwarders.
pub(super) const DUTY_MS: u64 = 200;
/// Forwarded batches wait for their signatures to be checked together until there are this many...
pub(super) const MAX_UNVERIFIED_BATCHES: usize = 64;
/// ...or for this long, unless they are needed sooner.
pub(super) const MAX_UNVERIFIED_MS: u64 = 100;
/// A batch of this size has forwarders of its own.
pub(super) const LARGE_BATCH_BYTES: usize = 4 << 10;
/// For how many windows a node that asked is sent to directly.
pub(super) const DIRECT_WINDOWS: u64 = 32;
/// We ask to be sent to directly after two missed batches this close together. One alone is often an author with a
/// full uplink, which more copies would only make worse.
pub(super) const MISSES_APART_WINDOWS: u64 = 4;
/// Batches that were spread before the author heard our request can turn up in this many more windows.
pub(super) const SPREAD_IN_FLIGHT_WINDOWS: u64 = 3;
/// Peers repeat after each ledger that they leave our lane out, so a notice lapses once they have missed one.
pub(super) const EXCLUSION_NOTICE_WINDOWS: u64 = 2;

const _: () =
    assert!(FETCH_DELAY_MS < FETCH_BACKOFF_MS && FETCH_BACKOFF_MS <= MAX_FETCH_BACKOFF_MS);
// A lane that ignores our request is blamed before the request lapses.
const _: () = assert!(SPREAD_IN_FLIGHT_WINDOWS < DIRECT_WINDOWS);
const _: () = assert!(FIRM_POOL_LEDGERS <= POOL_LEDGERS);
