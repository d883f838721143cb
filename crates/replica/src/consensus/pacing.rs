//! When each open slot begins.
//!
//! A slot is due one *interval* after the slot before it began. Every node works that out from the proposals that it has
//! seen, so leaders keep an even pace without waiting for each other, and lanes know when to cut their batches. A slot
//! that is due still waits until someone has a use for it, and until the congestion window has room.

use std::collections::VecDeque;

use trellis_ledger::Value;
use trellis_quorum::NodeSet;

use super::limits::{MAX_PROPOSAL_AGE_MS, MAX_ROUNDS_IN_FLIGHT, MIN_INTERVAL_MS};
use super::open_slot::OpenSlot;
use crate::Message;
use crate::context::{Context, View};

/// When a value that has just arrived was proposed, by our steady clock. Going by its close time keeps all nodes in step,
/// however long it took to reach each. The bound keeps a wrong clock from hurrying later slots by much.
pub(super) fn proposed_ms(view: &View, value: &Value) -> u64 {
    let by_wall_ms = (view.peers).by_our_clock(&value.proposer, value.close_time_ms);
    let age_ms = view.now.wall_ms.saturating_sub(by_wall_ms);
    (view.now.steady_ms).saturating_sub(age_ms.min(MAX_PROPOSAL_AGE_MS))
}

/// Where a slot stands in time.
#[derive(Clone, Copy, Default)]
pub(super) struct Schedule {
    /// When its first leader should propose. It moves as the proposals of earlier slots come in.
    pub due_ms: u64,
    /// When that leader did propose, and otherwise the same.
    pub start_ms: u64,
    /// When nothing held it back any longer.
    pub released_ms: Option<u64>,
    /// Nobody seems to need it, so it is due only after a long rest.
    pub is_resting: bool,
    /// Batches that liars alone cannot have sent were waiting from its release until its proposal, so every node had a use for it.
    pub had_batches: bool,
    has_woken_leader: bool,
}

impl Schedule {
    /// Whether it is due, and waits only for room in the congestion window.
    pub fn is_held_back(&self, view: &View) -> bool {
        self.released_ms.is_none() && !self.is_resting && self.due_ms <= view.now.steady_ms
    }
}

pub(super) struct Pacer {
    /// Of the tip's slot. After a start, the first slot is due at once.
    tip: Option<Schedule>,
    interval_ms: u64,
    /// Some node has shown that it wants the slots up to this one.
    wanted_up_to: u64,
}

impl Pacer {
    pub fn new(advised_ms: u64) -> Pacer {
        Pacer {
            tip: None,
            interval_ms: advised_ms,
            wanted_up_to: 0,
        }
    }

    /// `agreed` is the schedule of the new tip's slot, if we saw it agreed. Any other ledger may be of any age.
    pub fn on_ledger(
        &mut self,
        view: &View,
        agreed: Option<Schedule>,
        advised_ms: u64,
        least_ms: u64,
    ) {
        let age_ms = (view.now.wall_ms).saturating_sub(view.state.tip().close_time_ms);
        let start_ms = view.now.steady_ms.saturating_sub(age_ms);
        // While slots are decided sooner than we expect them, each would put our schedule further into the future.
        let latest_ms = view.now.steady_ms + self.interval_ms;
        let agreed = agreed.map(|it| Schedule {
            start_ms: it.start_ms.min(latest_ms),
            ..it
        });
        self.tip = agreed.or(Some(Schedule {
            due_ms: start_ms,
            start_ms,
            ..Schedule::default()
        }));
        self.interval_ms = advised_ms.max(least_ms);
    }

    /// A peer is at work in `slot`, or waits for it. A slot far ahead counts for one window only, so that no single
    /// message keeps the network awake for long.
    pub fn want(&mut self, view: &View, slot: u64) {
        self.wanted_up_to = self.wanted_up_to.max(slot.min(view.tip() + view.window()));
    }

    pub fn interval_ms(&self) -> u64 {
        self.interval_ms
    }

    /// Works out each slot's schedule anew. `wants_ledgers` is whether we have a use for them ourselves.
    pub fn plan(
        &self,
        cx: &mut Context,
        slots: &mut VecDeque<OpenSlot>,
        has_batches: bool,
        wants_ledgers: bool,
    ) {
        let (now_ms, rest_ms) = (cx.now.steady_ms, cx.rest_ms());
        let may_rest = rest_ms > self.interval_ms;
        let (mut before, mut rounds_in_flight) = (self.tip, 0u32);
        let mut released = slots.iter().filter(|it| it.schedule.released_ms.is_some());
        let last_released = released.next_back().map_or(0, |it| it.sequence);
        for slot in slots {
            let (proposed_ms, leader) = (slot.first_proposal_ms(cx), slot.leader());
            // The slots after one whose first round failed are under way, and its later rounds must not put their timers back.
            let is_overtaken =
                slot.sequence < last_released && slot.scp.entered_ms() > slot.schedule.due_ms;
            let latest_ms = if is_overtaken {
                slot.schedule.start_ms
            } else {
                u64::MAX
            };
            let it = &mut slot.schedule;
            let is_wanted = !may_rest || wants_ledgers || slot.sequence <= self.wanted_up_to;
            it.is_resting = !is_wanted && it.released_ms.is_none();
            let gap_ms = self
                .interval_ms
                .max(if it.is_resting { rest_ms } else { 0 });
            let paced_ms = before.map_or(0, |before| before.start_ms + gap_ms);
            if it.released_ms.is_none()
                && rounds_in_flight < MAX_ROUNDS_IN_FLIGHT
                && paced_ms <= now_ms
            {
                (it.released_ms, it.is_resting) = (Some(now_ms), false);
                it.had_batches = has_batches;
            }
            it.had_batches &= has_batches || proposed_ms.is_some();
            it.due_ms = paced_ms.max(it.released_ms.unwrap_or(now_ms));
            // Or a liar could start the next leader's time well before that leader knows.
            let earliest_ms =
                before.map_or(0, |it| it.start_ms.min(it.due_ms) + self.interval_ms / 2);
            it.start_ms = proposed_ms.map_or(it.due_ms, |ms| ms.min(latest_ms).max(earliest_ms));
            // A leader that is resting may not know that its slot is due. A liar may have woken everyone else, and then the
            // leader needs all of its step.
            let wait_ms = match is_wanted && !it.had_batches {
                true => 0,
                false => cx.peers.one_way_ms(&cx.key_of(leader)) + MIN_INTERVAL_MS,
            };
            if cx.is_due(it.due_ms)
                && it.released_ms.is_some()
                && may_rest
                && proposed_ms.is_none()
                && !it.has_woken_leader
                && cx.is_due(it.due_ms + wait_ms)
            {
                it.has_woken_leader = true;
                cx.send_to(NodeSet::EMPTY.with(leader), Message::Due(slot.sequence));
            }
            before = Some(*it);
            if slot.scp.accepted().is_none() {
                rounds_in_flight = rounds_in_flight.saturating_add(slot.scp.requested());
            }
        }
    }
}
