//! When each open slot's proposal is due.
//!
//! A slot is due one *interval* after the slot before it began. Every node works that out from the proposals that it
//! has seen, so leaders keep an even pace without waiting for each other, and lanes know when to cut their batches.
//!
//! Each leader moves the interval toward its own *aim*, and passes it on in its proposal. The aim is a fixed share of the
//! time that slots take, so that about the same number is in flight on any links. But it is longer on a machine that is
//! short of processors, which shows in how late its ticks are. Slots then become fewer and larger.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use trellis_ledger::Value;
use trellis_quorum::{NodeId, NodeSet};

use super::limits::{
    AVERAGED_TICKS, BALLOT_DELAYS, FIRST_INTERVAL_MS, INTERVAL_WITHIN_TIMEOUTS_MS,
    LAGGARD_SILENT_MS, LAGGARD_STUCK_MS, LAGGARD_WINDOWS, LATE_PROPOSAL_MS, MAX_INTERVAL_MS,
    MAX_PROPOSAL_AGE_MS, MIN_INTERVAL_MS, MOST_COUNTED_LATENESS_US, QUICKENING_DIVISOR,
    SILENT_LEADER_MS, SLOWED_LEDGER_MS, STEP_DIVISOR,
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
            advice_ms: advice_of(value),
        }
    }

    /// For a ledger that we did not see agreed, which may be of any age.
    fn of_fetched(view: &View, value: &Value) -> Start {
        let age_ms = view
            .now
            .wall_ms
            .saturating_sub(view.state.tip().close_time_ms);
        Start {
            at_ms: view.now.steady_ms.saturating_sub(age_ms),
            advice_ms: advice_of(value),
        }
    }

    /// As far as it is believable after `before`. No slot begins before the one before it. The bounds on advice leave
    /// room for two honest steps, since a node may have missed one proposal.
    fn after(self, before: Option<Start>) -> Start {
        before.map_or(self, |before| {
            let most_ms = slowed_ms(slowed_ms(before.advice_ms));
            let least_ms = quickened_ms(quickened_ms(before.advice_ms));
            Start {
                at_ms: self.at_ms.max(before.at_ms),
                advice_ms: self.advice_ms.clamp(least_ms, most_ms),
            }
        })
    }
}

fn advice_of(value: &Value) -> u64 {
    u64::from(value.interval_ms).clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS)
}

fn slowed_ms(interval_ms: u64) -> u64 {
    interval_ms + interval_ms / STEP_DIVISOR
}

fn quickened_ms(interval_ms: u64) -> u64 {
    interval_ms - interval_ms / (STEP_DIVISOR + 1)
}

/// One leader's step from `interval_ms` toward `aim_ms`. It is a whole one, unless the interval is only a little too long.
fn step_ms(interval_ms: u64, aim_ms: u64) -> u64 {
    let excess_ms = interval_ms.saturating_sub(aim_ms);
    let kept_ms = (excess_ms - excess_ms.div_ceil(QUICKENING_DIVISOR)).min(aim_ms / 2);
    (aim_ms + kept_ms).clamp(quickened_ms(interval_ms), slowed_ms(interval_ms))
}

/// Where a slot stands in time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SlotStage {
    /// Nobody seems to need it, so it is due only after a long rest.
    Resting,
    /// Its due time may still move, as proposals for earlier slots come in.
    Planned,
    /// Its due time has come. It can still move on, if earlier slots turn out to have begun later than we thought.
    Begun,
}

pub(super) struct Pacer {
    /// Of the tip's slot. After a start, the first slot is due at once.
    tip: Option<Start>,
    /// No two slots are closer than this.
    least_ms: u64,
    /// How long the last window's slots took, from their start until we applied them.
    latencies_ms: VecDeque<u64>,
    /// A running mean of how late our ticks are.
    lateness_us: u64,
    /// The one-way delay to the furthest member of our nearest quorum, as of the last ledger.
    quorum_delay_ms: u64,
    /// Some node has shown that it wants the slots up to this one.
    wanted_up_to: u64,
}

impl Pacer {
    pub fn new(view: &View) -> Pacer {
        Pacer {
            tip: None,
            least_ms: least_interval_ms(view),
            latencies_ms: VecDeque::new(),
            lateness_us: 0,
            quorum_delay_ms: 0,
            wanted_up_to: 0,
        }
    }

    /// `agreed` is the start of the new tip's slot, if we saw it agreed.
    pub fn on_ledger(&mut self, view: &View, value: &Value, agreed: Option<Start>) {
        self.tip = Some(match agreed {
            Some(start) => start.after(self.tip),
            None => Start::of_fetched(view, value),
        });
        self.least_ms = least_interval_ms(view);
        self.quorum_delay_ms = quorum_delay_ms(view);
        if let Some(start) = agreed {
            self.latencies_ms
                .push_front(view.now.steady_ms - start.at_ms);
            self.latencies_ms.truncate(view.window() as usize);
        }
    }

    pub fn on_tick(&mut self, late: Duration) {
        let late_us = late.as_micros().min(u128::from(MOST_COUNTED_LATENESS_US)) as u64;
        self.lateness_us = (self.lateness_us * (AVERAGED_TICKS - 1) + late_us) / AVERAGED_TICKS;
    }

    /// A peer is at work in `slot`, or waits for it. A slot far ahead counts for one window only, so that no single
    /// message keeps the network awake for long.
    pub fn want(&mut self, view: &View, slot: u64) {
        self.wanted_up_to = self.wanted_up_to.max(slot.min(view.tip() + view.window()));
    }

    /// The interval that we would choose. It goes by the quickest recent slot: a standing queue slows them all, and one
    /// failed leader only a few. It is never longer than that, which would leave machines idle between slots.
    fn aim_ms(&self, view: &View) -> Option<u64> {
        let latency_ms = *self.latencies_ms.iter().min()?;
        let share_ms = latency_ms * view.config.tuning.slot_interval_percent / 100;
        // Slots that a narrow window cannot hold would only bunch up behind it.
        let least_ms = share_ms.max(latency_ms / view.window());
        let aim_ms = least_ms.max(self.interval_for_load_ms(view).min(latency_ms));
        Some(aim_ms.clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS))
    }

    /// Full processors delay each tick many times over before they add much to a slot among distant firms.
    fn interval_for_load_ms(&self, view: &View) -> u64 {
        self.lateness_us * view.config.tuning.lateness_factor / 1_000
    }

    /// A timeout, made longer while this machine is slow. One that is due to load only adds to the load.
    pub fn stretched_ms(&self, view: &View, ms: u64) -> u64 {
        ms.max(ms * self.interval_for_load_ms(view) / INTERVAL_WITHIN_TIMEOUTS_MS)
    }

    /// SCP's timeouts for `slot`. Nothing that a peer says makes them longer than those configured.
    pub fn timeouts(&self, view: &View, slot: &OpenSlot) -> trellis_scp::Timing {
        let timing = view.config.tuning.timing;
        let mut round_ms = timing.first_round_ms;
        // A silent leader holds up every slot behind its own, so it gets only the time that its distance explains. It may
        // learn of the slot from us, hence the whole round trip.
        let is_silent = slot.proposals.is_empty();
        if view.window() > 1
            && is_silent
            && slot.scp.counter() == 0
            && let Some(leader) = slot.scp.leader_of(slot.scp.round())
        {
            let round_trip_ms = 2 * view.peers.one_way_ms(&view.key_of(leader));
            round_ms = round_ms.min(round_trip_ms + SILENT_LEADER_MS);
        }
        // On links that are too slow for the first ballot, the second gets all that it needs. Otherwise every slot would
        // creep up to that through many failed rounds.
        let lacking_ms =
            (BALLOT_DELAYS * self.quorum_delay_ms).saturating_sub(timing.first_ballot_ms);
        trellis_scp::Timing {
            ballot_increment_ms: timing.ballot_increment_ms.max(lacking_ms),
            first_round_ms: self.stretched_ms(view, round_ms),
            first_ballot_ms: self.stretched_ms(view, timing.first_ballot_ms),
            ..timing
        }
    }

    /// What we advise in a proposal, after the leader before us advised `advice_ms`.
    pub fn next_advice_ms(&self, view: &View, advice_ms: u64) -> u64 {
        self.aim_ms(view)
            .map_or(advice_ms, |aim_ms| step_ms(advice_ms, aim_ms))
    }

    pub fn interval_ms(&self, view: &View, advice_ms: u64) -> u64 {
        if view.window() == 1 {
            self.least_ms
        } else {
            advice_ms.max(self.least_ms)
        }
    }

    /// Sets the due time of each slot that has not begun. `wants_ledgers` is whether we have a use for them ourselves.
    pub fn plan(&mut self, cx: &mut Context, slots: &mut VecDeque<OpenSlot>, wants_ledgers: bool) {
        let (now_ms, rest_ms) = (cx.now.steady_ms, rest_ms(cx));
        let may_rest = cx.charter().ledger_ms == 0 && rest_ms > 0;
        let mut before = self.tip;
        for slot in slots {
            let is_wanted = !may_rest || wants_ledgers || slot.sequence <= self.wanted_up_to;
            if slot.stage == SlotStage::Planned && slot.due_ms <= now_ms && is_wanted {
                slot.stage = SlotStage::Begun;
            }
            let gap_ms = |before: Start| match is_wanted || slot.stage == SlotStage::Begun {
                true => self.interval_ms(cx, before.advice_ms),
                false => rest_ms.max(self.least_ms),
            };
            let planned_ms = before.map(|before| before.at_ms + gap_ms(before));
            let proposed = slot.first_leaders_start(cx);
            // Otherwise a node whose schedule has run ahead would give up on leaders whose time has not come.
            if slot.stage == SlotStage::Begun
                && proposed.is_none()
                && slot.is_untouched()
                && planned_ms.is_some_and(|planned_ms| planned_ms > slot.due_ms.max(now_ms))
            {
                (slot.stage, slot.leaders_untold) = (SlotStage::Planned, true);
            }
            slot.advice_ms = before.map_or(FIRST_INTERVAL_MS, |before| before.advice_ms);
            if slot.stage != SlotStage::Begun {
                // Never in the past, or a leader who proposed early could use up the next leader's time.
                slot.due_ms = planned_ms.unwrap_or(now_ms).max(now_ms);
                slot.stage = match cx.is_due(slot.due_ms) {
                    true => SlotStage::Begun,
                    false if is_wanted => SlotStage::Planned,
                    false => SlotStage::Resting,
                };
            }
            if proposed.is_none() && may_rest {
                Self::wake_leader(cx, slot);
            }
            // Or a liar could start the next leader's time well before that leader knows.
            let earliest_ms = before.map_or(0, |before| {
                before.at_ms + self.interval_ms(cx, before.advice_ms) / 2
            });
            let proposed = proposed.map(|start| Start {
                at_ms: start.at_ms.max(earliest_ms),
                ..start.after(before)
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
        if slot.stage == SlotStage::Begun
            && !slot.has_woken_leader
            && cx.is_due(slot.due_ms + cx.peers.one_way_ms(&key) + LATE_PROPOSAL_MS)
        {
            slot.has_woken_leader = true;
            cx.send_to(leader, Message::Due(slot.sequence));
        }
    }
}

/// Liars that answer pings late cannot raise it, unless we have no quorum without them.
fn quorum_delay_ms(view: &View) -> u64 {
    let delay_of = |node| (view.peers.one_way_ms(&view.key_of(node)), node);
    let me = view.membership.only_me();
    let mut by_delay: Vec<_> = (view.membership.closure - me)
        .iter()
        .map(delay_of)
        .collect();
    by_delay.sort_unstable();
    let furthest = by_delay.partition_point(|last| {
        let nearest = by_delay.iter().take_while(|it| *it <= last);
        !view
            .membership
            .is_quorum(&(me | nearest.map(|(_, node)| *node).collect()))
    });
    by_delay.get(furthest).map_or(0, |(delay_ms, _)| *delay_ms)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn start(at_ms: u64, advice_ms: u64) -> Start {
        Start { at_ms, advice_ms }
    }

    #[test]
    fn one_leader_cannot_move_the_pace_far_or_start_its_slot_before_the_last() {
        let before = Some(start(1_000, 200));
        assert_eq!(start(1_200, MAX_INTERVAL_MS).after(before).advice_ms, 312);
        assert_eq!(start(1_200, MIN_INTERVAL_MS).after(before).advice_ms, 128);
        assert_eq!(start(0, 200).after(before).at_ms, 1_000);
    }

    #[test]
    fn a_liar_that_leads_one_slot_in_four_cannot_double_the_interval() {
        let (aim_ms, mut interval_ms, mut total_ms) = (200, 200, 0);
        for slot in 0..100 {
            interval_ms = match slot % 4 {
                0 => slowed_ms(slowed_ms(interval_ms)),
                _ => step_ms(interval_ms, aim_ms),
            };
            total_ms += interval_ms;
        }
        assert!(total_ms / 100 < 2 * aim_ms, "{total_ms}");
    }

    #[test]
    fn a_node_that_missed_one_proposal_still_believes_the_next_honest_one() {
        for interval_ms in MIN_INTERVAL_MS..=MAX_INTERVAL_MS {
            for aim_ms in [MIN_INTERVAL_MS, interval_ms, MAX_INTERVAL_MS] {
                let advice_ms = step_ms(step_ms(interval_ms, aim_ms), aim_ms);
                let believed = start(0, advice_ms).after(Some(start(0, interval_ms)));
                assert_eq!(believed.advice_ms, advice_ms);
            }
        }
    }
}
