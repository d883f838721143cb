//! When each open slot's proposal is due.
//!
//! A slot is due one *interval* after the slot before it began. Every node works that out from the proposals that it
//! has seen, so leaders keep an even pace without waiting for each other, and lanes know when to cut their batches.
//!
//! The interval follows the time that slots take, as a delay-based congestion controller's rate does. Each leader moves
//! it a little toward a fixed share of that time, and passes it on in its proposal. So about the same number of slots
//! is in flight on any links, and when machines fall behind, slots become fewer and larger.

use std::collections::{BTreeSet, VecDeque};

use std::time::Duration;

use trellis_ledger::Value;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{
    AVERAGED_TURNS, HEALTHY_TURN_US, LAGGARD_SILENT_MS, LAGGARD_STUCK_MS, LAGGARD_WINDOWS,
    LATE_PROPOSAL_MS, LONGEST_COUNTED_TURN_US, MAX_INTERVAL_MS, MAX_PROPOSAL_AGE_MS,
    MIN_INTERVAL_MS, QUICKENING_DIVISOR, SLOWED_LEDGER_MS, WORK_WITHIN_TIMEOUTS_MS,
};
use super::open_slot::OpenSlot;
use crate::Message;
use crate::chain::SHORTEST_LEDGER_MS;
use crate::context::{Context, View};

/// When a slot began, by our steady clock, and the interval that its leader advised.
#[derive(Clone, Copy)]
pub(super) struct Start {
    pub at_ms: u64,
    pub advice_ms: u64,
}

impl Start {
    /// Going by the close time keeps all nodes in step, however long the proposal took to reach each. The bounds keep a
    /// wrong clock, or a lie, from hurrying or holding up later slots by much.
    pub fn of(view: &View, value: &Value) -> Start {
        let proposed_ms = view
            .peers
            .by_our_clock(&value.proposer, value.close_time_ms);
        let age_ms = view
            .now
            .wall_ms
            .saturating_sub(proposed_ms)
            .min(MAX_PROPOSAL_AGE_MS);
        Start {
            at_ms: view.now.steady_ms.saturating_sub(age_ms),
            advice_ms: value.interval_ms.into(),
        }
    }

    /// For a ledger that we did not see agreed, which may be of any age.
    pub fn of_fetched(view: &View) -> Start {
        let age_ms = view
            .now
            .wall_ms
            .saturating_sub(view.state.tip().close_time_ms);
        Start {
            at_ms: view.now.steady_ms.saturating_sub(age_ms),
            advice_ms: MIN_INTERVAL_MS,
        }
    }
}

/// Where a slot stands in time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timing {
    /// Nobody seems to need it, so it is due only after a long rest.
    Resting,
    /// Its due time may still move, as proposals for earlier slots come in.
    Planned,
    Begun,
}

pub(super) struct Pacer {
    /// Of the tip's slot. After a start, the first slot is due at once.
    tip: Option<Start>,
    /// No two slots are closer than this.
    least_ms: u64,
    /// How long the last window's slots took, from their start until we applied them.
    latencies_ms: VecDeque<u64>,
    /// A running mean of how long a turn takes here, waits for the disk and for a processor included.
    turn_us: u64,
    /// Some node has shown that it wants the slots up to this one.
    wanted_up_to: u64,
}

impl Pacer {
    pub fn new(view: &View) -> Pacer {
        Pacer {
            tip: None,
            least_ms: least_interval_ms(view),
            latencies_ms: VecDeque::new(),
            turn_us: 0,
            wanted_up_to: 0,
        }
    }

    pub fn on_ledger(&mut self, view: &View, agreed: Option<Start>) {
        self.tip = Some(agreed.unwrap_or_else(|| Start::of_fetched(view)));
        self.least_ms = least_interval_ms(view);
        if let Some(start) = agreed {
            self.latencies_ms
                .push_front(view.now.steady_ms - start.at_ms);
            self.latencies_ms.truncate(view.window() as usize);
        }
    }

    pub fn on_turn(&mut self, took: Duration) {
        // One stall says little about the next turn.
        let took_us = took.as_micros().min(u128::from(LONGEST_COUNTED_TURN_US)) as u64;
        self.turn_us = (self.turn_us * (AVERAGED_TURNS - 1) + took_us) / AVERAGED_TURNS;
    }

    /// A peer is at work in `slot`, or waits for it. A slot far ahead counts for one window only, so that no single
    /// message keeps the network awake for long.
    pub fn want(&mut self, view: &View, slot: u64) {
        self.wanted_up_to = self.wanted_up_to.max(slot.min(view.tip() + view.window()));
    }

    /// The interval that we would choose. It goes by the quickest recent slot: a standing queue slows them all, and one
    /// failed leader only a few.
    fn own_interval_ms(&self, view: &View) -> Option<u64> {
        let latency_ms = *self.latencies_ms.iter().min()?;
        let share_ms = latency_ms * view.config.tuning.slot_interval_percent / 100;
        // Slots that a narrow window cannot hold would only bunch up behind it.
        let least_ms = latency_ms / view.window();
        // Full processors slow each turn many times over before they add much to a slot among distant firms.
        let work_ms = self.work_ms(view);
        Some(
            share_ms
                .max(least_ms)
                .max(work_ms.min(latency_ms))
                .clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS),
        )
    }

    /// About how much longer than a healthy machine this one needs for all the turns of one slot.
    fn work_ms(&self, view: &View) -> u64 {
        self.turn_us.saturating_sub(HEALTHY_TURN_US) * view.config.tuning.turns_per_slot / 1_000
    }

    /// SCP's timeouts, made longer while this machine is slow. A timeout that is due to load only adds to the load.
    /// Nothing that a peer says goes into this.
    pub fn timeouts(&self, view: &View) -> trellis_scp::Timing {
        let (timing, work_ms) = (view.config.tuning.timing, self.work_ms(view));
        let stretched = |ms: u64| ms.max(ms * work_ms / WORK_WITHIN_TIMEOUTS_MS);
        trellis_scp::Timing {
            first_round_ms: stretched(timing.first_round_ms),
            first_ballot_ms: stretched(timing.first_ballot_ms),
            ..timing
        }
    }

    /// `advice_ms`, as far as it is believable. The bounds go by the time of slots, on which nodes roughly agree, and not
    /// by our own load. Nodes that believed different intervals would propose out of order.
    fn trusted_ms(&self, view: &View, advice_ms: u64) -> u64 {
        let believed_ms = self
            .latencies_ms
            .iter()
            .min()
            .map_or(advice_ms, |latency_ms| {
                let share_ms = latency_ms * view.config.tuning.slot_interval_percent / 100;
                advice_ms.min(*latency_ms).max(share_ms / 2)
            });
        believed_ms.clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS)
    }

    /// What we advise in a proposal, after the leader before us advised `advice_ms`.
    pub fn next_advice_ms(&self, view: &View, advice_ms: u64) -> u64 {
        let trusted_ms = self.trusted_ms(view, advice_ms);
        let smoothed_ms =
            (3 * trusted_ms + self.own_interval_ms(view).unwrap_or(trusted_ms)).div_ceil(4);
        // Load shows only a second or two later, so the pace quickens slowly, or it would swing.
        let smoothed_ms = smoothed_ms.max(trusted_ms - trusted_ms.div_ceil(QUICKENING_DIVISOR));
        // A busy machine backs off at once, but may be the only one.
        smoothed_ms.max(self.work_ms(view).min(trusted_ms * 5 / 4))
    }

    pub fn interval_ms(&self, view: &View, advice_ms: u64) -> u64 {
        if view.window() == 1 {
            self.least_ms
        } else {
            self.trusted_ms(view, advice_ms).max(self.least_ms)
        }
    }

    /// Sets the due time of each slot that has not begun. `wants_ledgers` is whether we have a use for them ourselves.
    pub fn plan(&mut self, cx: &mut Context, slots: &mut VecDeque<OpenSlot>, wants_ledgers: bool) {
        let (now_ms, rest_ms) = (cx.now.steady_ms, rest_ms(cx));
        let may_rest = cx.charter().ledger_ms == 0 && rest_ms > 0;
        let mut before = self.tip;
        for slot in slots {
            let is_wanted = !may_rest || wants_ledgers || slot.sequence <= self.wanted_up_to;
            if slot.timing == Timing::Planned && slot.due_ms <= now_ms && is_wanted {
                slot.timing = Timing::Begun;
            }
            if slot.timing != Timing::Begun {
                let after = |before: Start| {
                    before.at_ms
                        + if is_wanted {
                            self.interval_ms(cx, before.advice_ms)
                        } else {
                            rest_ms.max(self.least_ms)
                        }
                };
                // Never in the past, or a leader who proposed early could use up the next leader's time.
                slot.due_ms = before.map_or(now_ms, after).max(now_ms);
                slot.advice_ms = before.map_or(MIN_INTERVAL_MS, |before| before.advice_ms);
                slot.timing = match cx.is_due(slot.due_ms) {
                    true => Timing::Begun,
                    false if is_wanted => Timing::Planned,
                    false => Timing::Resting,
                };
            }
            let proposed = slot.first_leaders_start(cx);
            if proposed.is_none() && may_rest {
                Self::wake_leader(cx, slot);
            }
            // No slot begins before the one before it, or a liar could start the next leader's time without telling it.
            let proposed = proposed.map(|start| Start {
                at_ms: start.at_ms.max(before.map_or(0, |before| before.at_ms)),
                ..start
            });
            before = Some(proposed.unwrap_or(Start {
                at_ms: slot.due_ms,
                advice_ms: slot.advice_ms,
            }));
        }
    }

    /// Wakes a leader that seems not to know that its slot is due.
    fn wake_leader(cx: &mut Context, slot: &mut OpenSlot) {
        let (leader, key) = (
            NodeSet::EMPTY.with(slot.leaders[0]),
            cx.key_of(slot.leaders[0]),
        );
        if slot.timing == Timing::Begun
            && !slot.has_woken_leader
            && cx.is_due(slot.due_ms + cx.peers.one_way_ms(&key) + LATE_PROPOSAL_MS)
        {
            slot.has_woken_leader = true;
            cx.send_to(leader, Message::Due(slot.sequence));
        }
    }
}

/// Wallets give a payment half of the longest lifetime from the latest close time, and a rest may use up only half of that.
fn rest_ms(view: &View) -> u64 {
    view.config
        .tuning
        .rest_ms
        .min(view.charter().max_lifetime_ms / 4)
}

fn least_interval_ms(view: &View) -> u64 {
    let least_ms = if must_make_way(view) {
        SLOWED_LEDGER_MS
    } else {
        SHORTEST_LEDGER_MS
    };
    view.charter().ledger_ms.max(least_ms)
}

/// Whether ledgers must slow down for validators that lag and need each other, so that the seals of those who are level
/// prove nothing to them. They catch up in lockstep, one slot at a time, which is slower than ledgers back to back.
/// It takes more firms than may be lying.
fn must_make_way(view: &View) -> bool {
    let (roster, peers, now_ms) = (view.roster(), view.peers, view.now.steady_ms);
    let near = view.tip().saturating_sub(view.windows(LAGGARD_WINDOWS));
    let trying = peers.coming_up_to(near, now_ms.saturating_sub(LAGGARD_STUCK_MS))
        & peers.heard_since(now_ms.saturating_sub(LAGGARD_SILENT_MS));
    let level = peers.at_least(near) | view.membership.only_me();
    let needs_laggards = |node: &NodeId| !roster.fbas().satisfies(*node, &level.with(*node));
    let laggards: Vec<NodeId> = (trying & roster.validators())
        .iter()
        .filter(needs_laggards)
        .collect();
    let firms: BTreeSet<usize> = laggards
        .iter()
        .map(|node| roster.firm_index(*node))
        .collect();
    // A firm that they need lags too, though we may have no link with it.
    let in_sight = firms
        .iter()
        .fold(level, |nodes, firm| nodes | roster.nodes_of(*firm));
    let one_more = laggards
        .iter()
        .any(|node| !roster.fbas().satisfies(*node, &in_sight));
    firms.len() + usize::from(one_more) > view.charter().safety_margin as usize
}
