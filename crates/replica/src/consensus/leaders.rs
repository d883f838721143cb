//! Who leads a slot. The order affects how soon a slot closes, never what it may decide.
//!
//! It is a function of the ledgers alone: a draw from the trust map, less those whom recent leaders have advised against.
//! So all nodes agree on it, and nothing that a validator says of itself wins it a turn.

use trellis_ledger::{Domain, PublicKey};
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};

use super::Consensus;
use super::limits::COMING_LEADERS;
use crate::context::{Context, View};
use crate::rng::first_u64;

const SCHEDULE: Domain = Domain::new("trellis/leaders");

/// The leaders of a slot's rounds. The first is the first in the draw that is not `passed_over`. The later rounds go through
/// the whole draw, from another place. So losing every favoured voter at once costs each slot only a round, and a node
/// that lacks some recent ledgers differs from the others about that one alone. If later rounds depended on the first
/// leader too, such nodes could differ in every round, and the slot would never end.
pub(super) fn leaders(view: &View, slot: u64, passed_over: NodeSet) -> Vec<NodeId> {
    let mut drawn = draw(view, slot);
    let first = drawn.iter().find(|node| !passed_over.contains(**node));
    let first = *first.unwrap_or(&drawn[0]);
    let firms = view.roster().parties().among(&view.membership.leading);
    // Only the firms' first turns move, so that each still has one before any has a second.
    drawn[..firms.len()].rotate_left(firms.len() / 2);
    drawn.insert(0, first);
    let missing = missing_leaders(view);
    if let Some(restart) = view.membership.shared_restart() {
        let survivors = Vec::from_iter(restart.survivors.members().iter());
        let stand_ins = survivors.iter().cycle().skip(slot as usize % MAX_NODES);
        let turns = drawn.iter_mut().zip(stand_ins);
        for (leader, stand_in) in turns.filter(|(it, _)| missing.contains(**it)) {
            *leader = *stand_in;
        }
    }
    drawn
}

/// Those whose turns go to the survivors of a restart. Whoever is present keeps its turns, so that an old quorum can go on
/// with nodes that lack the restart. If no survivor has a turn of its own, they take all, or firms that refuse to lead could
/// keep them waiting for ever.
fn missing_leaders(view: &View) -> NodeSet {
    let Some(restart) = view.membership.shared_restart() else {
        return NodeSet::EMPTY;
    };
    let (leading, survivors) = (view.membership.leading, restart.survivors.members());
    match leading.meets(&survivors) {
        true => leading - survivors - view.present(),
        false => leading,
    }
}

/// Firms are drawn by how many firms trust them, so running more validators wins a firm no more turns. Nothing that a
/// proposer can choose goes into the draw.
fn draw(view: &View, slot: u64) -> Vec<NodeId> {
    let (roster, voters) = (view.roster(), view.membership.leading);
    let firms = view.membership.trusted_by.iter().enumerate();
    let mut firms =
        Vec::from_iter(firms.map(|(it, weight)| (roster.nodes_of(it) & voters, *weight)));
    firms.retain(|(voters, _)| !voters.is_empty());
    let mut turns = Vec::new();
    for place in 0..firms.len() {
        let draw = first_u64(&SCHEDULE.hash_of(&(view.network, slot, place as u64)));
        let mut ticket = (draw >> 16) % firms.iter().map(|(_, weight)| weight + 1).sum::<u64>();
        let is_passed = |(_, weight): &&(_, u64)| {
            ticket
                .checked_sub(weight + 1)
                .map(|it| ticket = it)
                .is_some()
        };
        let (voters, _) = firms.remove(firms.iter().take_while(is_passed).count());
        let (first, count) = (usize::from(draw as u16), voters.len());
        let numbered = voters.iter().enumerate();
        turns.extend(numbered.map(|(index, node)| ((index + first) % count, place, node)));
    }
    // Each firm has a turn before any has a second, since a firm's validators tend to fail together.
    turns.sort_unstable();
    turns.into_iter().map(|(_, _, node)| node).collect()
}

impl Consensus {
    /// Brings the open slots up to date with the restart that is under way. `has_other_quorums` is whether its survivors
    /// have just begun or ceased to make certificates.
    pub fn follow_restart(&mut self, view: &View, has_other_quorums: bool) {
        let missing = missing_leaders(view);
        let has_other_leaders = std::mem::replace(&mut self.missing_leaders, missing) != missing;
        if view.membership.restart.is_none() || !(has_other_quorums || has_other_leaders) {
            return;
        }
        for open in &mut self.slots {
            let slot = open.sequence;
            let leaders = leaders(view, slot, self.advisers.passed_over(view, slot));
            (open.scp).reconfigure(view.membership.federation.clone(), leaders);
            self.heard.show(view, slot, &mut open.scp);
        }
    }

    /// Tells the other voters how far away we find each of them.
    pub fn report_round_trips(&mut self, cx: &mut Context) {
        self.congestion.measure_links(cx);
        self.placement.report(cx);
    }

    pub fn on_round_trips(&mut self, view: &View, from: &PublicKey, round_trips: Vec<u16>) {
        self.placement.on_report(view, from, round_trips);
    }

    /// The few validators most likely to propose a batch that is cut now.
    pub fn coming_leaders(&self, view: &View) -> NodeSet {
        let awaited = self.slots.iter().filter(|open| !open.has_valid_body());
        if view.window() > 1 {
            let to_come = awaited.filter(|open| !open.has_begun(view));
            let leaders = to_come.map(|open| open.leader());
            return leaders.take(COMING_LEADERS).collect();
        }
        let slot = self.first().sequence;
        let of_next_slot = leaders(view, slot + 1, self.advisers.passed_over(view, slot));
        let of_this_slot = awaited.flat_map(|open| [1, 2].map(|round| open.scp.leader_of(round)));
        let coming = of_this_slot.chain(of_next_slot);
        coming.take(COMING_LEADERS).collect()
    }

    /// The leaders that we advise against for something that they did, and what that was.
    pub fn passed_over(&self, view: &View) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        self.reputation.penalized(view.tip())
    }
}
