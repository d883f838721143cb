//! The limits and timers of consensus. Those of SCP's own rounds and ballots are in [`crate::Tuning`].

use crate::chain::LAST_WINDOWS;
use crate::context::OVERDUE_MS;

/// How many coming leaders hear that a round has failed. A round that is cut short leaves no time to tell the next, hence two.
pub(super) const LEADERS_TOLD: usize = 2;

/// How many coming leaders get a batch straight from its author.
pub(super) const COMING_LEADERS: usize = 3;

/// A validator becomes central if its distance is within this percentage of that of the nearest firms...
pub(super) const CENTRAL_WITHIN_PERCENT: u64 = 103;
/// ...and stays so up to this.
pub(super) const REMOTE_FROM_PERCENT: u64 = 115;

// When each slot is due.

/// A proposal that reached us is taken to have been made no longer ago than this, whatever its close time says.
pub(super) const MAX_PROPOSAL_AGE_MS: u64 = 1_000;
/// The interval until a proposal has advised one. Too short a one is slow to mend, as a whole window begins before any advice arrives.
pub(super) const FIRST_INTERVAL_MS: u64 = 250;
/// Overlapping slots begin no closer together than this, however quick the links. Nobody would notice the gain.
pub(super) const MIN_INTERVAL_MS: u64 = 30;
/// Nor further apart, however slow. The window holds back a network that is slower still.
pub(super) const MAX_INTERVAL_MS: u64 = 1_000;
/// From one slot to the next, the interval grows by at most one part in this many, or shrinks by as much.
pub(super) const STEP_DIVISOR: u64 = 4;
/// Near its aim, it shrinks by one part in this many of the way there. Load shows only a second later, so more would swing.
pub(super) const QUICKENING_DIVISOR: u64 = 8;
/// The lateness of ticks is averaged over about this many...
pub(super) const AVERAGED_TICKS: u64 = 64;
/// ...each counting as no more than this, since one stall says little about the next turn.
pub(super) const MOST_COUNTED_LATENESS_US: u64 = 20_000;
/// The configured timeouts allow for a load that calls for this interval, and grow in proportion to any more.
pub(super) const INTERVAL_WITHIN_TIMEOUTS_MS: u64 = 200;
/// The message delays that a ballot needs, with one to spare.
pub(super) const BALLOT_DELAYS: u64 = 5;
/// A proposal that is this much later than its distance explains is asked for.
pub(super) const LATE_PROPOSAL_MS: u64 = 40;
/// Until an overlapping slot has a proposal, its rounds grow from this much more than the round trip to their leaders.
pub(super) const SILENT_LEADER_MS: u64 = 120;
/// A node that lags by this many windows no longer holds the seals that it was sent.
pub(super) const LAGGARD_WINDOWS: u64 = 4;
/// A laggard that has closed nothing for this long is stuck, and slower ledgers would not help it. Finding a relay
/// takes over half of that.
pub(super) const LAGGARD_STUCK_MS: u64 = 10_000;
/// A laggard that has said nothing for this long is cut off, since one that is waiting sends reminders.
pub(super) const LAGGARD_SILENT_MS: u64 = 3_000;
/// The time between ledgers while we make way for laggards: longer than a slot takes them, over any link and one relay.
pub(super) const SLOWED_LEDGER_MS: u64 = 1_000;

// What peers have said.

/// For how many windows past the tip we keep statements and proposals. Further behind, we catch up from history.
pub(super) const HEARD_WINDOWS: u64 = LAST_WINDOWS + 1;

// Leader reputation.

/// A validator that has been silent for a whole slot, and for this long beyond one interval, does not lead until it is heard again.
pub(super) const SUSPECT_AFTER_MS: u64 = 300;
/// For how many windows a leader is passed over after its first failure. Each further one makes it four times as many...
pub(super) const FIRST_PENALTY_WINDOWS: u64 = 64;
/// ...up to this.
pub(super) const MAX_PENALTY_WINDOWS: u64 = 4_096;
/// A slot that is this late has outlasted every led round. It lacked a quorum, so no leader is blamed.
pub(super) const BLAMELESS_AFTER_MS: u64 = 2 * OVERDUE_MS;

// Overdue slots.

/// Peers that are this many windows ahead no longer have our next ledger in memory.
pub(super) const LEFT_BEHIND_WINDOWS: u64 = LAST_WINDOWS + 1;
/// How long a missed slot gets to finish in lockstep before we send a reminder. More often would exceed rate limits.
pub(super) const LOCKSTEP_REMINDER_MS: u64 = 25;
/// How many peers are asked to relay at a time. They are drawn afresh at each reminder.
pub(super) const RELAYS_ASKED: usize = 2;

const _: () = assert!(FIRST_PENALTY_WINDOWS <= MAX_PENALTY_WINDOWS);
// A laggard that is waiting is heard from before it counts as silent.
const _: () = assert!(OVERDUE_MS < LAGGARD_SILENT_MS);
