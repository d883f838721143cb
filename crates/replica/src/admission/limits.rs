//! The parameters of admission control.

// Whether this node should take payments at all.

/// With a blocking set this many windows ahead...
pub(super) const TOO_FAR_BEHIND_WINDOWS: u64 = 3;
/// ...and a tip this old, a client is better off with another node. The count alone would not do: where ledgers come
/// faster than a round trip, a distant node is always a few behind.
pub(super) const TOO_OLD_MS: u64 = 3_000;

// The controller.

/// How often queues are sampled, and quotas set.
pub(super) const SAMPLE_MS: u64 = 200;
/// The controller's unit of time. An overload begins with a queue this long that stands this long. Reports go out this
/// often, and a node's bucket holds this much of its quota.
pub(super) const INTERVAL_MS: u64 = 1_000;
/// Rates are averaged over this long, which evens out the rhythm of slow slots.
pub(super) const RATE_WINDOW_MS: u64 = 3_000;
/// The queueing delay that the controller holds in an overload: enough that processors never rest.
pub(super) const TARGET_MS: u64 = 700;
/// For the sake of a slow node, the others make do with a queue as short as this.
pub(super) const LEAST_TARGET_MS: u64 = 150;
/// The controller sets out to close the gap to its target in this long.
pub(super) const SETTLING_MS: u64 = 2_500;
/// However long the queue, this share of what is being served is still let in.
pub(super) const MIN_GAIN_PERCENT: u64 = 50;
/// No rate counts as less than this many bytes a second, so that a trickle is never an overload.
pub(super) const MIN_RATE: u64 = 256 << 10;
/// How much of a ceiling of the charter is used. The rest is for payments that come unevenly.
pub(super) const FULL_PERCENT: u64 = 95;
/// A queue is excused for as much as a pause has just held back, for about this long a pause.
pub(super) const MAX_PAUSE_MS: u64 = 3_000;
/// How far back the usual rate goes, and how long an overload outlasts its last refusal. Clients shun a node as long.
pub(super) const MEMORY_MS: u64 = 10_000;

// The backlog of a stall.

/// A ledger that is this much later than any rest marks a stall that leaves a backlog.
pub(super) const LONG_STALL_MS: u64 = 4_000;
/// For this long after a start in such a stall, links come up and leaders miss rounds, which says little about any lane.
pub(super) const JUST_STARTED_MS: u64 = 15_000;
/// The backlog's quota grows while checks wait no longer than this. They wait up to 500 ms anyway, to make a group.
pub(super) const BACKLOG_TARGET_MS: u64 = 650;
/// It grows for this long after a refusal, which is longer than a gateway or the SDK pauses between tries.
pub(super) const BACKLOG_GROWTH_MS: u64 = 2_500;
/// What a sample leaves of that quota, while it may grow and while it must shrink.
pub(super) const BACKLOG_GROWTH_PERCENT: u64 = 115;
pub(super) const BACKLOG_CUT_PERCENT: u64 = 90;
/// A queue shows a second late, and by then a quota that doubles has let in seconds of work. So from this many bytes a
/// second in all, which is 5,000 plain payments, it grows more gently on a busy node.
pub(super) const HEAVY_RATE: u64 = 4 * MIN_RATE;
pub(super) const HEAVY_GROWTH_PERCENT: u64 = 103;
/// Groups then fill soon, so a shorter wait is a queue.
pub(super) const HEAVY_TARGET_MS: u64 = 450;
/// The quota also shrinks where checks keep up, while an overload lets in less than this share of what is being served.
/// That is a queue of 1.2 s at a blocking set.
pub(super) const BACKLOG_GAIN_PERCENT: u64 = 80;
/// Below this share, which is a queue of 1.8 s, the overload is severe, and new payments must keep to their firm's share too...
pub(super) const SEVERE_GAIN_PERCENT: u64 = 55;
/// ...and after this much of that they must for good, since the backlog's quota has shrunk and is not the cause.
pub(super) const MAX_SEVERE_MS: u64 = 3_000;

const _: () = assert!(BACKLOG_TARGET_MS < TARGET_MS);
const _: () = assert!(MIN_GAIN_PERCENT < SEVERE_GAIN_PERCENT);
const _: () = assert!(LEAST_TARGET_MS < TARGET_MS && TARGET_MS < INTERVAL_MS);
const _: () = assert!(INTERVAL_MS <= RATE_WINDOW_MS);
