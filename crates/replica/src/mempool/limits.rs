//! The mempool's limits and timers. Those that an operator may tune are in [`crate::Tuning`].

use crate::LOOSE_BATCH_WINDOWS;

// Other lanes' batches.

/// The pool's size, in full ledgers: one being agreed, one filling, and as much again for a slot that runs late.
pub(super) const POOL_LEDGERS: u64 = 4;
/// The most of the pool that one firm may use, in multiples of what a ledger takes from a firm.
pub(super) const FIRM_POOL_LEDGERS: u64 = 2;
/// With a blocking set this far ahead we keep no live batches, which would be in history before we needed them.
pub(super) const FAR_BEHIND_WINDOWS: u64 = 8;

// Cutting our own batches.

/// With ledgers this far apart, a lane can afford more than one batch for each.
pub(super) const LONG_LEDGER_MS: u64 = 1_000;
/// With shorter ones, a lane that cannot tell when the next will be proposed cuts a batch this often.
pub(super) const SHORT_LEDGER_CUT_MS: u64 = 50;
/// How long payments wait for others to go with them, where there is no proposal to aim for: in a watcher's
/// handoff, and in the batch that wakes a resting network.
pub(super) const GATHER_MS: u64 = 5;
/// TCP paces a batch of more than a few packets over much of a round trip, and it then misses its leader. So while slots
/// overlap, a lane that holds this much cuts early...
pub(super) const SMALL_BATCH_BYTES: usize = 3_000;
/// ...up to this many times in an interval.
pub(super) const LARGE_CUTS_PER_SLOT: u64 = 6;
/// How long before its last cut for a proposal a lane makes an early one.
pub(super) const EARLY_CUT_MS: u64 = 200;

// Spreading batches through forwarders.

/// Nodes are in one region if a message between them takes no longer than this. It is what a forwarder may add.
pub(super) const NEAR_MS: u64 = 20;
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

// Pending payments.

/// How many rejections and expiries are remembered for clients that ask by id.
pub(super) const MAX_REFUSALS: usize = 1 << 15;
/// A payment is taken for lost once this many windows with room have left it out...
pub(super) const LOST_WINDOWS: u64 = 2;
/// ...or this many, if the last had no room...
pub(super) const LOST_CROWDED_WINDOWS: u64 = 3 * LOST_WINDOWS;
/// ...and at least this long has passed.
pub(super) const LOST_MS: u64 = 1_500;

// A watcher's handoffs.

/// How much a watcher hands to one validator before it turns to the next. A quiet watcher so keeps one lane cutting
/// batches, not all of its firm's, and a busy one shares out the upload.
pub(super) const BYTES_PER_PACKER: usize = 16 << 10;
/// If none of its validators is level, a watcher makes do with one this far behind, which may be many short ledgers.
pub(super) const PACKER_LAG_MS: u64 = 2_000;
/// For how many windows a validator that lost a handoff gets no more.
pub(super) const PACKER_BACKOFF_WINDOWS: u64 = 6;
/// To give up on its last packer is to turn all clients away, so a watcher hands it a payment this many times first.
pub(super) const LAST_PACKER_TRIES: u8 = 3;

// A payment is not packed again later than the pool drops the batch that it is in.
const _: () = assert!(LOST_CROWDED_WINDOWS <= LOOSE_BATCH_WINDOWS);
// A lane that ignores our request is blamed before the request lapses.
const _: () = assert!(SPREAD_IN_FLIGHT_WINDOWS < DIRECT_WINDOWS);
const _: () = assert!(FIRM_POOL_LEDGERS <= POOL_LEDGERS);
