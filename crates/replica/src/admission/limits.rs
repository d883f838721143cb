//! The limits and timers of admission control. A `*_DIVISOR` of n stands for the fraction 1/n.

// Whether this node should take payments at all.

/// With a blocking set this many windows ahead...
pub(super) const TOO_FAR_BEHIND_WINDOWS: u64 = 3;
/// ...and a tip this old, a client is better off with another node. The count alone would not do: where ledgers come
/// faster than a round trip, a distant node is always a few behind.
pub(super) const TOO_OLD_MS: u64 = 3_000;

// Dividing capacity.

/// The period that capacity is measured over, unless a single ledger takes longer.
pub(super) const MIN_PERIOD_MS: u64 = 3_000;
/// How much of a ceiling is shared out. The rest is for nodes that took payments on at the same moment.
pub(super) const FULL_PERCENT: u64 = 95;
/// From ledger to ledger, a firm's or a lane's share may grow by this fraction of what it used...
pub(super) const SHARE_GROWTH_DIVISOR: u64 = 4;
/// ...plus this fraction of an equal share. Whatever it leaves of that is wasted.
pub(super) const SHARE_FLOOR_DIVISOR: u64 = 6;
/// This fraction of what a lane refused counts as if it had used it. Many of those payments came more than once.
pub(super) const REFUSED_DIVISOR: u64 = 2;
/// Held back from the first quota of an overload, when each node overrates its own lane: it sees those batches first.
pub(super) const ONSET_DIVISOR: u64 = 8;
/// This long before a proposal, capacity that lanes have left unused is shared out again...
pub(super) const LEFTOVERS_MS: u64 = 900;
/// ...if it is at least this fraction of the whole.
pub(super) const LEFTOVERS_DIVISOR: u64 = 8;

// Detecting an overload.

/// How often arrivals are sampled.
pub(super) const SAMPLE_INTERVAL_MS: u64 = 200;
/// The usual rate is the average of arrivals over about this long.
pub(super) const USUAL_RATE_MS: u64 = 8_000;
/// After a stall, arrivals may make up for this much time's worth of the usual rate.
pub(super) const MAX_STALL_MS: u64 = 6_000;
/// Arrivals may run ahead of a limit by this much time's worth, since lanes cut their batches at the same moments.
pub(super) const SLACK_MS: u64 = 900;
/// An excess counts up to this many times the slack, so that it is soon forgotten.
pub(super) const MAX_SLACKS: i64 = 3;
/// Payments surge when they exceed the usual rate by this fraction of it...
pub(super) const SURGE_DIVISOR: u64 = 2;
/// ...and are at least this fraction of the ceiling.
pub(super) const MIN_SURGE_DIVISOR: u64 = 6;
/// A slow ledger is put down to a surge for this many periods after it.
pub(super) const SURGE_PERIODS: u64 = 2;
/// A ledger is slow if it takes this long to finish once it is decided. Some of its clients then run out of patience.
pub(super) const SLOW_LEDGER_MS: u64 = 1_800;
/// Unless payments have surged, an overload takes this many slow ledgers in a row, the last no faster than the first.
pub(super) const SLOW_LEDGERS: u32 = 5;
/// Fewer unchecked bytes than this are no backlog: the checker lets batches gather, to check them together.
pub(super) const CHECKS_BUSY_BYTES: u64 = 1 << 20;
/// A backlog that has stood this long shows how fast checks go.
pub(super) const CHECKS_BUSY_MS: u64 = 600;
/// A backlog that takes this long to clear is an overload.
pub(super) const CHECKS_BEHIND_MS: u64 = 1_200;
/// Checks go faster by this fraction once the API no longer wakes for each request, nor takes on all that comes.
pub(super) const RELIEF_DIVISOR: u64 = 4;
/// An overload is over when for this many periods, longer than clients shun a node, less was refused here than could be
/// taken on. Waiting for no refusals at all would not do: a busy firm's node could keep up an overload all alone.
pub(super) const QUIET_PERIODS: u64 = 5;

// Estimating capacity.

/// A ledger is finished once all but this fraction of the validators that keep up have closed it...
pub(super) const STRAGGLERS_DIVISOR: usize = 4;
/// ...or we have waited this long for them.
pub(super) const STRAGGLERS_MS: u64 = 1_000;
/// A validator keeps up if it is no more than this many windows behind.
pub(super) const KEEPING_UP_WINDOWS: u64 = 3;
/// Where ledgers take this long to finish, or capacity is below the ceiling, processors are the limit.
pub(super) const CPU_BOUND_FINISH_MS: u64 = 400;
/// The estimate never falls below this fraction of the ceiling, since a stalling disk is no faster for less work.
pub(super) const MIN_CAPACITY_DIVISOR: u64 = 10;
/// An estimate has been put to the test if ledgers took all but this fraction of it.
pub(super) const UNUSED_DIVISOR: u64 = 6;
/// Only this fraction of a change in the time to finish counts, since idle processors also work less thriftily.
pub(super) const DRIFT_DIVISOR: u64 = 3;
/// From one ledger to the next, the estimate rises by at most this fraction...
pub(super) const CAPACITY_GROWTH_DIVISOR: u64 = 8;
/// ...or by twice that, after a ledger that finished this soon: whatever lowered it is over.
pub(super) const IDLE_FINISH_MS: u64 = 200;

// Reports to peers.

/// A report holds for a period and this fraction of one, since quotas are not set at even intervals.
pub(super) const REPORT_GRACE_DIVISOR: u64 = 2;
/// Proposals that are a period apart may be due closer than that, by this fraction of it.
pub(super) const UNEVEN_DIVISOR: u64 = 4;

// Letting a quota in, where processors are the limit.

/// A payment taken on this close to a proposal would hold up its ledger, or miss it.
pub(super) const LAST_ENTRY_MS: u64 = 400;
/// No room is kept for first tries that arrive this close to a proposal, as they may not have been checked by then.
pub(super) const LAST_KEPT_MS: u64 = 700;
/// However soon the next proposal comes, payments are taken on for this long.
pub(super) const MIN_ENTRY_MS: u64 = 900;
/// If a decided ledger is still not finished after this long, part of the next quota is let in. A slow node would
/// otherwise have no time left to fill its lane.
pub(super) const EARLY_ENTRY_MS: u64 = 600;
/// How large that part is.
pub(super) const EARLY_PERCENT: u64 = 60;
/// The rate of first tries is averaged over about this long.
pub(super) const FIRST_TRIES_MS: u64 = 1_000;

const _: () = assert!(IDLE_FINISH_MS < CPU_BOUND_FINISH_MS && CPU_BOUND_FINISH_MS < SLOW_LEDGER_MS);
// A backlog is measured over several samples before it can count as an overload.
const _: () = assert!(SAMPLE_INTERVAL_MS < CHECKS_BUSY_MS && CHECKS_BUSY_MS < CHECKS_BEHIND_MS);
// Room is kept only for payments that would still be let in.
const _: () = assert!(LAST_ENTRY_MS <= LAST_KEPT_MS);
// Entry opens and closes within one period.
const _: () = assert!(MIN_ENTRY_MS + LAST_ENTRY_MS < MIN_PERIOD_MS);
