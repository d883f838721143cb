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
/// ...up to this many times in an interval...
pub(super) const LARGE_CUTS_PER_SLOT: u64 = 6;
/// ...or this many, in a crowded network.
pub(super) const CROWDED_CUTS_PER_SLOT: u64 = 2;

// The window.

/// How long a payment may take to arrive, beyond waiting for a slot.
pub(super) const QUEUE_MS: u64 = 1_000;
/// Where voters are far away, it may take the round trip and this long: for their checks to gather, and their word to find a packet.
pub(super) const CHECKING_MS: u64 = 600;
/// In a crowded network it may take this much longer. It waits for a processor at a dozen threads, however little the lane sends.
pub(super) const CROWDED_MS: u64 = 1_500;
/// A round trip that has grown by more than this is taken to stand in a queue. With no bound, full links stayed full.
pub(super) const MOST_LAG_MS: u64 = 1_000;
/// A voter that has acknowledged none of our batches for this long is not waited for.
pub(super) const ACKNOWLEDGING_MS: u64 = 2_000;
/// Between ledgers, the window is worked out anew at most this often. It takes a pass over the pending payments.
pub(super) const REVIEW_MS: u64 = 200;
/// A lane may always have this much more in flight, which is about four payments.
pub(super) const MIN_WINDOW_BYTES: u64 = 1_000;
/// A lane is paced until no payment has been late for this long...
pub(super) const PACED_MS: u64 = 3_000;
/// ...at this many windows in the time that a payment may take. With 1.4 the backlog of a shortage drained too slowly.
pub(super) const PACING_GAIN: u64 = 2;
/// It then cuts no more than this much time's worth at once.
pub(super) const PACING_BURST_MS: u64 = 100;

/// While no payment is late, a lane on an idle machine may have this much more in flight, which is about 4,500 payments.
pub(super) const BURST_BYTES: u64 = 1 << 20;
/// Among busy machines, the windows of all lanes together stay at least this wide.
pub(super) const BUSY_WINDOWS_BYTES: u64 = 512 << 10;
/// A late queue of this many times what may wait in an overload goes into the backlog.
pub(super) const SWAMPING_FACTOR: u64 = 2;

// The backlog.

/// A payment that is confirmed within this long...
pub(super) const PROMPT_MS: u64 = 900;
/// ...lets this share of its bytes out of the backlog.
pub(super) const PROMPT_CREDIT_PERCENT: u64 = 200;
/// A new payment that took longer lets out this share, so that a backlog does not expire on a network that is never prompt...
pub(super) const CREDIT_PERCENT: u64 = 66;
/// ...or this share, if the lane has lately been late.
pub(super) const LEAST_CREDIT_PERCENT: u64 = 12;
/// So it is while a validator lags, for up to this long after links were full.
pub(super) const CATCHING_UP_MS: u64 = 15_000;
/// It fills no more than this share of the window, so that new payments still arrive in time.
pub(super) const BACKLOG_WINDOW_PERCENT: u64 = 40;
/// While less than this is under way, it needs neither credit nor room.
pub(super) const TRICKLE_BYTES: u64 = 8 << 10;

// Refusals.

/// An overload lasts until no queue has stood for this long.
pub(super) const OVERLOADED_MS: u64 = 2_000;
/// The most that is pending, as a share of our firm's ceiling in a ledger. Peers hold two ledgers' worth.
pub(super) const FIRM_PENDING_PERCENT: u64 = 190;
/// Where ledgers are full, it is this share of what one takes from our firm.
pub(super) const SHARE_PENDING_PERCENT: u64 = 130;
/// Retries may fill this share of either, and leave the rest to new payments.
pub(super) const RETRIES_PERCENT: u64 = 80;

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
