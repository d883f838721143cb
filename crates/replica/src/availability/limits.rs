//! The limits and timers of availability.

use trellis_ledger::MAX_MANIFEST_BATCHES;

use crate::basics::backoff::Backoff;
use crate::context::peers::NEAR_MS;

// Proposals and their bodies.

/// How many proposals of one proposer we keep in a slot. A second is enough to show that it equivocates.
pub(super) const MAX_PROPOSALS_PER_PROPOSER: usize = 2;
/// For how many windows past the tip we keep an outline that lists batches which we lack.
pub(super) const OUTLINE_WINDOWS: u64 = 2;
/// Liars that block everyone can have any value decided, whatever our clocks say. This leaves later close times room to rise.
pub(super) const LAST_CLOSE_TIME_MS: u64 = u64::MAX / 2;
/// A batch that goes by way of a forwarder arrives up to this long after a proposal that lists it. Then neighbours are
/// asked for it, and after as long again those who voted for it. A peer that is asked gets as long to answer, beyond the round trip to it.
pub(super) const GRACE_MS: u64 = 2 * NEAR_MS;
/// The wait for an answer doubles with each request, up to this.
pub(super) const MAX_FETCH_WAIT_MS: u64 = 2_000;
/// From this request for a body on, its ledger is asked of any peer that has closed it.
pub(super) const ATTEMPTS_BEFORE_HISTORY: u32 = 3;
/// Requests may have been in vain for this many batches before only the oldest slot may ask for more.
pub(super) const FETCH_BUDGET: u64 = 256;
/// It takes this many batches that come unasked to pay for one that was asked for in vain.
pub(super) const BATCHES_PER_WASTED_REQUEST: u64 = 8;
/// A batch that takes this much longer than the way from its author has stood in a queue.
pub(super) const LATE_MS: u64 = 2 * GRACE_MS + 2 * NEAR_MS;
/// While batches queue, we wait this many times their delay longer. That delay is old news, and some lanes have more.
pub(super) const QUEUE_WAIT_FACTOR: u64 = 4;
/// No batch counts as having queued for longer than this.
pub(super) const LONGEST_QUEUE_MS: u64 = 2 * MAX_FETCH_WAIT_MS;
/// A queue is taken to have drained once no late batch has come for this long.
pub(super) const DRAINED_MS: u64 = 500;

// Other lanes' batches.

/// The least that a batch counts as in budgets and shares. Each costs a message, a signature and a place in the
/// manifest, so an empty one must not be nearly free.
pub(super) const MIN_WEIGHT_BYTES: u64 = 4 << 10;
/// The pool's size, in full ledgers: one being agreed, one filling, and as much again for a slot that runs late.
pub(super) const POOL_LEDGERS: u64 = 4;
/// The most of the pool that one firm may use, in multiples of what a ledger takes from a firm.
pub(super) const FIRM_POOL_LEDGERS: u64 = 2;

// Acknowledging batches.

/// A vote waits while more than this of its body is unchecked. It is about 1,200 payments, or 10 ms of one core.
pub(super) const MOST_UNCHECKED_BYTES: usize = 256 << 10;
/// A voter has new batches checked this many times from one slot to the next...
pub(super) const CHECKS_PER_INTERVAL: u64 = 4;
/// ...and at least this often.
pub(super) const LONGEST_CHECK_GAP_MS: u64 = 100;
/// So much of each firm's batches in one proposal need not have reached nearly all voters. It is about 500 payments.
pub(super) const BASE_SHARE_BYTES: u64 = 128 << 10;
/// Early batches may take this many times what ledgers usually do from their firm...
pub(super) const SHARE_GAIN: u64 = 2;
/// ...which is the median of this many...
pub(super) const SHARE_LEDGERS: usize = 9;
/// ...up to this. With seven slots a second it is 44 Mbit/s.
pub(super) const MOST_SHARE_BYTES: u64 = 768 << 10;
/// For how many ledgers a leader lists none of a firm's batches early, once one of those has reached the voters late.
pub(super) const LATE_FIRM_LEDGERS: Backoff = Backoff {
    first: 16,
    factor: 4,
    most: 1_024,
};
/// A check that has waited this long stands in a queue, and nothing is listed early meanwhile.
pub(super) const QUEUED_CHECK_MS: u64 = 200;
/// A leader is told of this many of a lane's waiting batches, the oldest, so that no lane crowds out the others.
pub(super) const ACKNOWLEDGED_PER_LANE: usize = 64;
/// The most batches that one voter can acknowledge for one slot.
pub(super) const MAX_ACKNOWLEDGED: usize = 2 * MAX_MANIFEST_BATCHES;
/// The most batches that we note to be lacking on the word of one neighbour.
pub(super) const MAX_GAPS: usize = 128;
/// The word to a batch's author waits an interval for a vote whose packet it can share, but from this to twice this long.
pub(super) const HAVE_WAIT_MS: u64 = 200;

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

const _: () = assert!(FIRM_POOL_LEDGERS <= POOL_LEDGERS);
