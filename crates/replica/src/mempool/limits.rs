//! The mempool's limits and timers. Those that an operator may tune are in [`crate::Tuning`].

use crate::LOOSE_BATCH_WINDOWS;

// Cutting our own batches.

/// A lane that cannot tell when the next proposal will come cuts a batch once in an interval, but no more often than this.
pub(super) const BLIND_CUT_MS: u64 = 50;
/// How long payments wait for others to go with them, where there is no proposal to aim for: in a watcher's
/// handoff, and in the batch that wakes a resting network.
pub(super) const GATHER_MS: u64 = 5;
/// TCP paces a batch of more than a few packets over much of a round trip, and it then misses its leader. So
/// a lane that holds this much cuts early...
pub(super) const SMALL_BATCH_BYTES: usize = 3_000;
/// ...up to this many times in an interval.
pub(super) const LARGE_CUTS_PER_SLOT: u64 = 6;

// The window.

/// How long a payment may take to arrive, beyond waiting for a slot. It is more than the delay that admission control
/// holds when processors are full, so that there the window does not upset its shares.
pub(super) const QUEUE_MS: u64 = 1_000;
/// Where voters are far away, it may take the round trip and this long: for their checks to gather, and their word to find a packet.
pub(super) const CHECKING_MS: u64 = 600;
/// A node that is short of processor time allows this much more. Its peers probably are too, and then acknowledge a batch
/// only after the queue of checks that admission control keeps standing.
pub(super) const BUSY_CHECKS_MS: u64 = 700;
/// A round trip that has grown by more than this is taken to stand in a queue. With no bound, full links stayed full.
pub(super) const MOST_LAG_MS: u64 = 1_000;
/// A voter that has acknowledged none of our batches for this long is not waited for.
pub(super) const ACKNOWLEDGING_MS: u64 = 2_000;
/// Between ledgers, the window is worked out anew at most this often. It takes a pass over the pending payments.
pub(super) const REVIEW_MS: u64 = 200;
/// A lane may always have this much more in flight, which is about four payments.
pub(super) const MIN_WINDOW_BYTES: u64 = 1_000;
/// Payments that the window makes room for widen it by this many times their bytes. With less, pacing would hold a handoff
/// for longer than its sender waits.
pub(super) const WIDENING_GAIN: u64 = 2;
/// A lane is paced until no payment has been late for this long...
pub(super) const PACED_MS: u64 = 3_000;
/// ...at this many windows in the time that a payment may take. With 1.4 the backlog of a shortage drained too slowly.
pub(super) const PACING_GAIN: u64 = 2;
/// It then cuts no more than this much time's worth at once.
pub(super) const PACING_BURST_MS: u64 = 100;

/// The signatures that a firm's lanes together may give their peers to check, before those have shown that they keep up.
/// No one lane may give over half.
pub(super) const FIRST_SIGNATURES: u64 = 6_000;
/// While that makes payments late, a lane takes on no more than this many times what it may send at once.
pub(super) const QUEUED_ALLOWANCES: u64 = 4;

// Pending payments.

/// How many rejections and expiries are remembered for clients that ask by id.
pub(super) const MAX_REFUSALS: usize = 1 << 15;
/// How many actions of one account can be pending: all that one writer can have in flight. Rivals cost their author nothing.
pub(super) const MAX_PENDING_ACTIONS: usize = trellis_ledger::accounts::MAX_NAMES + 1;
/// A payment is taken for lost once this many windows with room have left it out...
pub(super) const LOST_WINDOWS: u64 = 2;
/// ...or this many, if the last had no room...
pub(super) const LOST_CROWDED_WINDOWS: u64 = 3 * LOST_WINDOWS;
/// ...and at least this long has passed.
pub(super) const LOST_MS: u64 = 1_500;

// Handoffs.

/// How much a watcher hands to one validator before it turns to the next. A quiet watcher so keeps one lane cutting
/// batches, not all of its firm's, and a busy one shares out the upload.
pub(super) const BYTES_PER_PACKER: usize = 16 << 10;
/// No more validators than this take turns at that.
pub(super) const NEAREST_PACKERS: usize = 4;
/// For how many windows a validator that lost a handoff is a last resort.
pub(super) const PACKER_BACKOFF_WINDOWS: u64 = 6;

// A payment is not packed again later than the pool drops the batch that it is in.
const _: () = assert!(LOST_CROWDED_WINDOWS <= LOOSE_BATCH_WINDOWS);

/// A payment that has waited here for this long is traced...
pub(super) const SLOW_PAYMENT_MS: u64 = 1_500;
/// ...if it is among this many of the slowest that are answered together.
pub(super) const TRACES_AT_ONCE: usize = 8;

/// A handoff's signatures are checked in groups of about this many. One bad one has its whole group checked singly.
pub(super) const HANDOFF_GROUP_SIGNATURES: usize = 256;

/// A firm that has used up its share of its peers' disks sends what more it gains in about this many parts.
pub(super) const PACED_CUTS_PER_SECOND: u64 = 16;
