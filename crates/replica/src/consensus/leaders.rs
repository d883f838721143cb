//! Who leads a slot. The order affects how soon a slot closes, never what it may decide.
//!
//! Every node draws the same schedule from the trust map, and then passes over those who would waste a round.
//! It judges that from what it sees for itself, so no leader can mark another as absent.

use trellis_ledger::{Domain, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Consensus;
use super::limits::{COMING_LEADERS, SUSPECT_AFTER_MS};
use super::pacing::SlotStage;
use crate::Place;
use crate::context::{Context, View};
use crate::rng::first_u64;

const SCHEDULE: Domain = Domain::new("trellis/leaders");

/// Firms are drawn by how many firms trust them, so running more validators wins a firm no more turns. Nothing that a
/// proposer can choose goes into the draw.
pub(super) fn schedule(view: &View, sequence: u64) -> Vec<NodeId> {
    let roster = view.roster();
    let mut weights: Vec<u64> = view
        .membership
        .trusted_by
        .iter()
        .map(|trusting| trusting + 1)
        .collect();
    let mut turns = Vec::new();
    for place in 0..weights.len() {
        let draw = first_u64(&SCHEDULE.hash_of(&(view.network, sequence, place as u64)));
        let mut ticket = (draw >> 16) % weights.iter().sum::<u64>();
        let firm = weights
            .iter()
            .take_while(|weight| ticket.checked_sub(**weight).map(|t| ticket = t).is_some())
            .count();
        weights[firm] = 0;
        let validators = roster.nodes_of(firm) & roster.validators();
        let (first, count) = (usize::from(draw as u16), validators.len());
        turns.extend(
            validators
                .iter()
                .enumerate()
                .map(|(index, node)| ((index + first) % count, place, node)),
        );
    }
    // Each firm has a turn before any has a second, since a firm's validators tend to fail together.
    turns.sort_unstable();
    turns.into_iter().map(|(_, _, node)| node).collect()
}

/// What a slot's order of leaders is worked out from, besides its schedule.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Candidates {
    pub fit: NodeSet,
    central: NodeSet,
}

impl Consensus {
    /// Call it when a peer's presence or its willingness to lead may have changed.
    pub fn reconsider_leaders(&mut self) {
        self.are_leaders_stale = true;
    }

    pub fn on_place(&mut self, view: &View, from: PublicKey, place: Place) {
        self.placement.on_report(view, from, place);
        self.reconsider_leaders();
    }

    pub fn report_place(&mut self, cx: &mut Context) {
        self.placement.report(cx);
    }

    pub fn tell_place(&self, cx: &mut Context, peer: PublicKey) {
        self.placement.tell(cx, peer);
    }

    fn candidates(&self, view: &View, slot: u64) -> Candidates {
        Candidates {
            fit: self.fit_leaders(view, slot)
                - self
                    .find(slot)
                    .map_or(NodeSet::EMPTY, |open| open.suspected),
            central: self.placement.central(view, slot),
        }
    }

    /// Call it on applying a ledger, whose slot was due at `due_ms`. All whom we depend on have voted since, so one that
    /// we have not heard is frozen or cut off. This shows several seconds before it stops counting as present.
    pub(super) fn suspect_the_silent(&mut self, view: &View, due_ms: u64) {
        let silence_ms = self.interval_ms(view) + self.pacer.stretched_ms(view, SUSPECT_AFTER_MS);
        let since_ms = due_ms.min(view.now.steady_ms.saturating_sub(silence_ms));
        let heard = view.peers.heard_since(since_ms);
        let silent = view.membership.closure - heard - view.membership.only_me();
        // Nodes that changed leaders in a slot that is about to begin would do so at different moments, and split it.
        let later = self.slots.iter_mut().filter(|open| {
            open.stage != SlotStage::Begun && open.sequence > view.tip() + view.window() / 2
        });
        later.for_each(|open| open.suspected = silent);
    }

    /// The validators that are present, are willing to lead, and have no penalty.
    pub(super) fn fit_leaders(&self, view: &View, slot: u64) -> NodeSet {
        let mut willing = view.peers.willing_to_lead(slot);
        if self.leads_from.is_some_and(|first| first <= slot) {
            willing = willing | view.membership.only_me();
        }
        let penalized = self
            .reputation
            .penalized(slot)
            .filter_map(|(key, _)| view.roster().id(key));
        (willing & view.present_for(slot)) - penalized.collect()
    }

    /// Each of the first rounds has its own share of the schedule, and goes to the first fit leader there, or else to
    /// one from the schedule's end. If the unfit simply dropped out of one line, nodes that differ about a single
    /// validator would differ about every round after it. Then comes the schedule itself, which is the same at every
    /// node whatever liars do.
    fn order_of(
        view: &View,
        schedule: &[NodeId],
        Candidates { fit, central }: Candidates,
    ) -> impl Iterator<Item = NodeId> {
        // In a small network there are fewer shares, so that each has two validators to choose from.
        let rounds = (view.config.tuning.timing.led_rounds as usize)
            .min(schedule.len() / 2)
            .max(1);
        let first_fit = move |round| {
            let share = schedule.iter().skip(round).step_by(rounds);
            let stand_ins = schedule.iter().rev().cycle().skip(round);
            let preferred = share
                .clone()
                .filter(move |node| round == 0 && central.contains(**node));
            let mut choices = preferred.chain(share).chain(stand_ins.take(schedule.len()));
            let leader = choices.find(|node| fit.contains(**node));
            leader.or(schedule.iter().cycle().nth(round))
        };
        (0..rounds).filter_map(first_fit).chain(schedule).copied()
    }

    pub(super) fn order_leaders(&mut self, view: &View) {
        let is_stale = std::mem::take(&mut self.are_leaders_stale);
        for slot in self.open_slots() {
            let open = self.slot(slot);
            // Once we have a ballot the order has done its work, unless the slot is in trouble.
            if !(is_stale && open.scp.counter() == 0 || open.is_troubled()) {
                continue;
            }
            let candidates = self.candidates(view, slot);
            let open = self.slot_mut(slot);
            if open.candidates.replace(candidates) != Some(candidates) {
                let leaders: Vec<NodeId> =
                    Self::order_of(view, &open.schedule, candidates).collect();
                open.leaders_untold |= leaders != open.leaders;
                open.leaders = leaders;
            }
        }
    }

    /// SCP never forgets a leader, and two live ones split the first ballot. So it hears of the order no sooner than it
    /// must, when all that will be known about who is present is known.
    pub(super) fn tell_scp_of_leaders(&mut self, view: &View) {
        for open in self.slots.iter_mut().filter(|open| open.leaders_untold) {
            if open.stage == SlotStage::Begun
                || open.first_leaders_start(view).is_some()
                || open.scp.leader_of(1).is_some()
            {
                open.scp.set_leaders(open.leaders.clone(), open.due_ms);
                // Until the slot has begun, its due time may move.
                open.leaders_untold = open.stage != SlotStage::Begun;
            }
        }
    }

    /// The few validators most likely to propose a batch that is cut now.
    pub fn coming_leaders(&self, view: &View) -> NodeSet {
        let awaited = self.slots.iter().filter(|open| !open.has_valid_body());
        if view.window() > 1 {
            let to_come = awaited.filter(|open| open.stage != SlotStage::Begun);
            return to_come
                .map(|open| open.leaders[0])
                .take(COMING_LEADERS)
                .collect();
        }
        let next = self.first().sequence + 1;
        let schedule = self
            .first()
            .next_schedule
            .get_or_init(|| schedule(view, next));
        let of_next_slot = Self::order_of(view, schedule, self.candidates(view, next - 1)).take(2);
        awaited
            .flat_map(|open| open.leaders.iter().copied().take(2))
            .chain(of_next_slot)
            .take(COMING_LEADERS)
            .collect()
    }
}
