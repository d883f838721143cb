//! The limits and timers of consensus. Those that an operator may change are in [`crate::Tuning`].

use crate::basics::backoff::Backoff;
use crate::chain::LAST_WINDOWS;
use crate::context::{OVERDUE_MS, PING_ALL_MS};

// The pace.

/// The congestion window: no slot begins while this many rounds of earlier slots are undecided.
pub(super) const MAX_ROUNDS_IN_FLIGHT: u32 = 8;
/// What a slot is taken to last until one has been timed.
pub(super) const FIRST_LATENCY_MS: u64 = 600;
/// How many of the last slots the estimate of their latency goes by.
pub(super) const LATENCY_SAMPLES: usize = 9;
/// Whatever the safety margin, the failed rounds of so few firms say more about them than about the network.
pub(super) const FEW_FIRMS: u32 = 2;
/// A signer pays nothing to have its statements passed on in rounds up to this one.
pub(super) const LAST_FREE_ROUND: u32 = 16;

/// A slot that takes this many times the most that its sample may count for has lacked a quorum.
pub(super) const OUTAGE_FACTOR: u64 = 3;
/// How often the round trip to our nearest slice is worked out anew. Pings come as often while a peer seems late.
pub(super) const SLICE_MEASURE_MS: u64 = 100;
/// How long a round may outlast its steps while it waits for slow nodes that it needs. It is bounded because
/// votes may have been lost, and a new round sends new ones.
pub(super) const OVERTIME_MS: u64 = 2_000;
/// Measurements make the step of a timeout no longer than this. A slot that needs more doubles it by itself.
pub(super) const MAX_STEP_MS: u64 = 6_000;
/// Overlapping slots begin no closer together than this, however quick the links. Nobody would notice the gain.
pub(super) const MIN_INTERVAL_MS: u64 = 30;
/// Nor further apart, however slow. The congestion window holds back a network that is slower still.
pub(super) const MAX_INTERVAL_MS: u64 = 4_000;
/// What a voter is taken to need to check a batch and acknowledge it.
pub(super) const ACKNOWLEDGING_MS: u64 = 30;
/// A leader with nothing else to list waits this long for the checks of new batches.
pub(super) const LAST_CHECKS_MS: u64 = 15;
/// A proposal that has reached us is taken to have been made no longer ago than this, whatever its close time says.
pub(super) const MAX_PROPOSAL_AGE_MS: u64 = 1_000;
/// The lateness of ticks is averaged over about this many...
pub(super) const AVERAGED_TICKS: u64 = 64;
/// ...each counting as no more than this, since one stall says little about the next turn.
pub(super) const MOST_COUNTED_LATENESS_US: u64 = 20_000;
/// In a network that is large enough for forwarders, that lateness counts this many times...
pub(super) const LARGE_NETWORK_WEIGHT: u64 = 3;
/// ...and can put slots this far apart, even if each takes less. That leaves processor time for liars and for nodes that catch up.
pub(super) const CROWDED_INTERVAL_MS: u64 = 900;
/// Only this much of that lateness lengthens the interval, while processors have time to spare...
pub(super) const IDLE_LATENESS_PERCENT: u64 = 10;
/// ...and the rest comes to count as they go from this busy to this busy.
pub(super) const FILLING_PERCENT: (u64, u64) = (85, 97);
/// In a large network most work goes by the slot, so there it pays to keep a fifth of them free.
pub(super) const FILLING_PERCENT_IF_LARGE: (u64, u64) = (60, 80);

// Laggards.

/// We make way for a node that lags by this many windows, before it stops keeping what we say and must ask for it all.
pub(super) const LAGGARD_WINDOWS: u64 = HEARD_WINDOWS - 1;
/// A laggard that has closed nothing for this long is stuck, and slower ledgers would not help it.
pub(super) const LAGGARD_STUCK_MS: u64 = 10_000;
/// A laggard that has said nothing for this long is cut off, since one that is waiting keeps asking.
pub(super) const LAGGARD_SILENT_MS: u64 = 3_000;
/// The time between ledgers while we make way for laggards: longer than a slot takes them, over any link and one relay.
pub(super) const SLOWED_LEDGER_MS: u64 = 1_000;

// Leaders.

/// The advice of this many ledgers counts for each firm that may be lying, and for one more.
pub(super) const ADVISING_LEDGERS_PER_FIRM: u64 = 4;
/// By then enough leaders have given new advice, and the slots that were already open are over.
pub(super) const ADVICE_DELAY_WINDOWS: u64 = 3;
/// For how many ledgers we advise against a leader that has failed.
pub(super) const LEADER_PENALTY: Backoff = Backoff {
    first: 1_024,
    factor: 4,
    most: 65_536,
};

// Repair.

/// For how many windows past the tip we keep statements. Peers that are further ahead no longer have our next ledger in
/// memory either, so we catch up from history.
pub(super) const HEARD_WINDOWS: u64 = LAST_WINDOWS + 1;
/// Once we have dropped a key's statement for a slot that no ledger is near, we take no other far one for this long.
pub(super) const FORGER_MEMORY_MS: u64 = 10_000;
/// How long a missed slot gets to finish in lockstep before we ask for it. More often would use up our share at peers.
pub(super) const LOCKSTEP_WAIT_MS: u64 = 25;
/// A late slot has an exchange each step, but no more often than this. The gap doubles while they bring nothing.
pub(super) const MIN_EXCHANGE_GAP_MS: u64 = 200;
/// A late batch, or a carrier's offer, begins an exchange no sooner than this after the last.
pub(super) const SEEKING_GAP_MS: u64 = 500;
/// After this many exchanges in vain, we ping not only the quiet peers that we need, but all who might be partners.
pub(super) const EXCHANGES_BEFORE_PROBING_ALL: u32 = 2;
/// A quiet peer gets its round trip and this long to answer a ping.
pub(super) const PROBE_MARGIN_MS: u64 = 150;
/// A peer that has been quiet for this long has missed one of its own pings, and is probed though nothing is late.
pub(super) const LONG_QUIET_MS: u64 = PING_ALL_MS + OVERDUE_MS;
/// A partner is kept for this many windows after its last news. Every validator sends everyone a seal in each.
pub(super) const ROUTE_WINDOWS: u64 = 2;
/// While history needs our link, so many exchanges in a slot ask only for certificates. A liar can keep history slow for ever.
pub(super) const EXCHANGES_THAT_SPARE_THE_LINK: u32 = 6;

// A laggard that is waiting is heard from before it counts as silent.
const _: () = assert!(OVERDUE_MS < LAGGARD_SILENT_MS);

/// A peer that is behind must have closed no ledger for this long, before we ask further on for what it lacks...
pub(super) const LAGGARD_WAITS_MS: u64 = 1_000;
/// ...and we then do so no more often than this.
pub(super) const ASKING_FOR_OTHERS_GAP_MS: u64 = 500;
