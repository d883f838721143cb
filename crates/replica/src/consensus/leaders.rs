//! Who leads a slot. The order affects how soon a slot closes, never what it may decide.
//!
//! Every node draws the same schedule from the trust map, and then passes over those who would waste a round.
//! It judges that from what it sees for itself, so no leader can mark another as absent.

use trellis_ledger::Domain;
use trellis_quorum::{NodeId, NodeSet};

use super::Consensus;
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

impl Consensus {
    /// Call it when a peer's presence or its willingness to lead may have changed.
    pub fn reconsider_leaders(&mut self) {
        self.open.leaders_stale = true;
    }

    /// The validators that are present, are willing to lead, and have no penalty.
    pub(super) fn fit_leaders(&self, view: &View) -> NodeSet {
        let mut willing = view.peers.willing_to_lead();
        if self.can_lead {
            willing = willing | view.membership.only_me();
        }
        let penalized = self
            .passed_over()
            .filter_map(|(key, _)| view.roster().id(key));
        (willing & view.present()) - penalized.collect()
    }

    /// Each of the first rounds has its own share of the schedule, and goes to the first fit leader there, or else to
    /// one from the schedule's end. If the unfit simply dropped out of one line, nodes that differ about a single
    /// validator would differ about every round after it. Then comes the schedule itself, which is the same at every
    /// node whatever liars do.
    fn order_of(&self, view: &View, schedule: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let fit = self.fit_leaders(view);
        // In a small network there are fewer shares, so that each has two validators to choose from.
        let rounds = (view.config.tuning.timing.led_rounds as usize)
            .min(schedule.len() / 2)
            .max(1);
        let first_fit = move |round| {
            let share = schedule.iter().skip(round).step_by(rounds);
            let stand_ins = schedule.iter().rev().cycle().skip(round);
            let mut choices = share.chain(stand_ins.take(schedule.len()));
            let leader = choices.find(|node| fit.contains(**node));
            leader.or(schedule.iter().cycle().nth(round))
        };
        (0..rounds).filter_map(first_fit).chain(schedule).copied()
    }

    pub fn update_leaders(&mut self, cx: &mut Context) {
        // Once we have a ballot the order has done its work, unless the slot is in trouble.
        if (self.open.scp.counter() == 0 || self.open.is_troubled())
            && std::mem::take(&mut self.open.leaders_stale)
        {
            let leaders: Vec<NodeId> = self.order_of(cx, &self.open.schedule).collect();
            self.open.leaders_untold |= leaders != self.open.leaders;
            self.open.leaders = leaders;
        }
        // SCP never forgets a leader, and two live ones split the first ballot. So it hears of the order no sooner
        // than it must, when all that will be known about who is present is known.
        let open = &mut self.open;
        let first = cx.key_of(open.leaders[0]);
        if open.leaders_untold
            && (cx.is_due(open.due_ms) || open.proposals_by(first).next().is_some())
        {
            open.scp.set_leaders(open.leaders.clone(), open.due_ms);
            open.leaders_untold = false;
        }
    }

    /// The few validators most likely to propose a batch that is cut now.
    pub fn coming_leaders(&self, view: &View) -> NodeSet {
        let open = &self.open;
        let next = open
            .next_schedule
            .get_or_init(|| schedule(view, open.sequence + 1));
        let of_this_slot =
            open.leaders
                .iter()
                .copied()
                .take(if open.has_valid_body() { 0 } else { 2 });
        of_this_slot
            .chain(self.order_of(view, next).take(2))
            .take(3)
            .collect()
    }
}
