//! The limits and timers of consensus. Those of SCP's own rounds and ballots are in [`crate::Tuning`].

use trellis_ledger::MAX_MANIFEST_BATCHES;

use crate::chain::LAST_LEDGERS;
use crate::context::OVERDUE_MS;

// Proposals and their bodies.

/// How many proposals of one proposer we keep in a slot. A second is enough to show that it equivocates.
pub(super) const MAX_PROPOSALS_PER_PROPOSER: usize = 2;
/// What a body lacks is usually on its way already, so the first request for it waits this long.
pub(super) const FETCH_DELAY_MS: u64 = 120;
/// The backoff between further requests grows by this much each time...
pub(super) const FETCH_BACKOFF_MS: u64 = 400;
/// ...up to this.
pub(super) const MAX_FETCH_BACKOFF_MS: u64 = 2_000;
/// A request for no more batches than this goes to two peers at once.
pub(super) const MAX_HEDGED_BATCHES: usize = 4;
/// The most batches that a node lists when it tells coming leaders what it holds.
pub(super) const MAX_LISTED_HOLDINGS: usize = 2 * MAX_MANIFEST_BATCHES;
/// How many coming leaders it tells. A round that is cut short leaves no time to tell the next, hence two.
pub(super) const LEADERS_TOLD: usize = 2;

// When the next slot is due.

/// A proposal that reached us is taken to have been made no longer ago than this, whatever its close time says.
pub(super) const MAX_PROPOSAL_AGE_MS: u64 = 1_000;
/// Clocks that differ by less than this are all believed, so that lanes can tell when a leader will propose.
pub(super) const USUAL_SKEW_MS: u64 = 200;
/// A node that lags by this many ledgers no longer holds the seals that it was sent.
pub(super) const LAGGARD_LEDGERS: u64 = 4;
/// A laggard that has closed nothing for this long is stuck, and slower ledgers would not help it. Finding a relay
/// takes over half of that.
pub(super) const LAGGARD_STUCK_MS: u64 = 10_000;
/// A laggard that has said nothing for this long is cut off, since one that is waiting sends reminders.
pub(super) const LAGGARD_SILENT_MS: u64 = 3_000;
/// The time between ledgers while we make way for laggards: longer than a slot takes them, over any link and one relay.
pub(super) const SLOWED_LEDGER_MS: u64 = 1_000;

// Leader reputation.

/// For how many slots a leader is passed over after its first failure. Each further one makes it four times as many...
pub(super) const FIRST_PENALTY_SLOTS: u64 = 64;
/// ...up to this.
pub(super) const MAX_PENALTY_SLOTS: u64 = 4_096;
/// A batch that we have held this long before a proposal came should have reached its leader too.
pub(super) const SURELY_ARRIVED_MS: u64 = 1_000;
/// A slot that is this late has outlasted every led round. It lacked a quorum, so no leader is blamed.
pub(super) const BLAMELESS_AFTER_MS: u64 = 2 * OVERDUE_MS;

// Overdue slots.

/// Peers that are this many ledgers ahead no longer have the open slot's ledger in memory.
pub(super) const LEFT_BEHIND_LEDGERS: u64 = LAST_LEDGERS as u64 + 1;
/// How long a missed slot gets to finish in lockstep before we send a reminder. More often would exceed rate limits.
pub(super) const LOCKSTEP_REMINDER_MS: u64 = 25;
/// How many peers are asked to relay at a time. They are drawn afresh at each reminder.
pub(super) const RELAYS_ASKED: usize = 2;

const _: () =
    assert!(FETCH_DELAY_MS < FETCH_BACKOFF_MS && FETCH_BACKOFF_MS <= MAX_FETCH_BACKOFF_MS);
const _: () = assert!(FIRST_PENALTY_SLOTS <= MAX_PENALTY_SLOTS);
// A laggard that is waiting is heard from before it counts as silent.
const _: () = assert!(OVERDUE_MS < LAGGARD_SILENT_MS);
