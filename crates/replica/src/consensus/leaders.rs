//! Who leads a slot. The order affects how soon a slot closes, never what it may decide.
//!
//! It is a function of the ledgers alone: a draw from the trust map, less those whom recent leaders have advised against.
//! So all nodes agree on it, and nothing that a validator says of itself wins it a turn. The one exception is the stand-in for
//! a first leader that is down, where a bare quorum is left.

use trellis_ledger::{Domain, PublicKey};
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};

use super::Consensus;
use super::open_slot::OpenSlot;
use crate::basics::rng::first_u64;
use crate::common::bodies::{COMING_LEADERS, Turn};
use crate::context::{Context, View};

const SCHEDULE: Domain = Domain::new("trellis/leaders");

/// The leaders of a slot's rounds. The first is the [`first_leader`]. The later rounds go through
/// the whole draw, from another place. So losing every favoured voter at once costs each slot only a round, and a node
/// that lacks some recent ledgers differs from the others about that one alone. If later rounds depended on the first
/// leader too, such nodes could differ in every round, and the slot would never end.
pub(super) fn leaders(view: &View, slot: u64, passed_over: NodeSet) -> Vec<NodeId> {
    let mut drawn = draw(view, slot);
    let firms = view.roster().parties().among(&view.membership.leading);
    let first = first_leader(view, slot, &drawn, drawn[firms.len() / 2], passed_over);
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

/// The first in the slot's draw that is not `passed_over`. But a firm that led slots in a row could keep payments out of them
/// all. So an odd slot avoids the firms that lead the even slots on either side of it, and then that of its own `second`
/// leader, as far as another is left.
fn first_leader(
    view: &View,
    slot: u64,
    drawn: &[NodeId],
    second: NodeId,
    passed_over: NodeSet,
) -> NodeId {
    let first_but =
        |drawn: &[NodeId], nodes: NodeSet| drawn.iter().copied().find(|it| !nodes.contains(*it));
    let mut first = first_but(drawn, passed_over).unwrap_or(drawn[0]);
    if !slot.is_multiple_of(2) {
        let beside = [slot - 1, slot.saturating_add(1)].into_iter();
        let beside = beside.filter_map(|it| first_but(&draw(view, it), passed_over));
        let (roster, mut avoided) = (view.roster(), passed_over);
        for leader in beside.chain([second]) {
            avoided = avoided | roster.nodes_of(roster.firm_index(leader));
            first = first_but(drawn, avoided).unwrap_or(first);
        }
    }
    first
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

    /// Those who are not to lead the first round of `slot`. Skipping a leader that is down takes a quorum's requests, which is
    /// slowest where a bare quorum is left. Its members all hear each other, and so agree on who is down. So there a validator
    /// that they need stands in. A node that sees it otherwise asks to skip the round, and the others follow.
    pub(super) fn not_to_lead(&self, view: &View, slot: u64) -> NodeSet {
        let (advised, federation) = (
            self.advisers.passed_over(view, slot),
            &view.membership.federation,
        );
        let down = self.absent(view, federation.voters());
        let (up, first) = (federation.voters() - down, |avoided| {
            leaders(view, slot, avoided)[0]
        });
        let has_stand_in = !down.is_empty()
            && view.membership.restart.is_none()
            && federation.holds_a_quorum(&up)
            && down.contains(first(advised))
            && !federation.holds_a_quorum(&up.without(first(advised | down)));
        if has_stand_in {
            advised | down
        } else {
            advised
        }
    }

    /// Whether we gave the first round of `open` to a stand-in, who may not have known of it.
    pub(super) fn has_stand_in(&self, view: &View, open: &OpenSlot) -> bool {
        let advised = self.advisers.passed_over(view, open.sequence);
        view.membership.restart.is_none()
            && leaders(view, open.sequence, advised)[0] != open.scp.leader_of(1)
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
        let to_come = awaited.filter(|open| !open.has_begun(view));
        let leaders = to_come.map(|open| open.leader());
        leaders.take(COMING_LEADERS).collect()
    }

    /// The turns whose leaders may be choosing batches now, and those that a word from us would reach only just in time. A round
    /// counts from when we ask for it, so that its leader hears what we hold no later than it hears our request.
    pub fn coming_turns(&mut self, view: &View) -> Vec<Turn> {
        // While the window is full, a slot begins as soon as it opens. Its leader seldom differs from the one that we expect.
        if self.expected_turns.0 != Some(view.tip()) {
            let unopened = (self.open_slots().end..).take(COMING_LEADERS);
            let turn = |slot| Turn {
                slot,
                leader: leaders(view, slot, self.not_to_lead(view, slot))[0],
                nominated_ms: None,
            };
            self.expected_turns = (Some(view.tip()), unopened.map(turn).collect());
        }
        let awaited = self
            .slots
            .iter()
            .filter(|open| open.scp.accepted().is_none());
        let open = awaited.map(|open| {
            let (slot, leader) = (open.sequence, open.scp.leader_of(open.scp.requested()));
            let nominated_ms = open.nominated_ms.filter(|_| open.scp.requested() == 1);
            (
                Turn {
                    slot,
                    leader,
                    nominated_ms,
                },
                nominated_ms.is_some() || open.has_begun(view),
            )
        });
        let (mut turns, mut before, interval_ms) = (Vec::new(), 0, self.interval_ms());
        for (turn, has_begun) in open.chain(self.expected_turns.1.iter().map(|it| (*it, false))) {
            let notice_ms = view.peers.one_way_ms(&view.key_of(turn.leader)) + interval_ms / 2;
            // When slots take longer than the pace allows for, so may our word.
            // No ping measures a way through relays, but a slot takes longer than that.
            let is_relayed = self.exchange.hops() > 1
                && !(view.neighbours() | view.membership.only_me()).contains(turn.leader);
            let allowed_ms = if is_relayed { 0 } else { 3 * interval_ms };
            let notice_ms = notice_ms.max(self.congestion.latency_ms().saturating_sub(allowed_ms));
            if has_begun || before < COMING_LEADERS as u64 && before * interval_ms < notice_ms {
                turns.push(turn);
            }
            before += u64::from(!has_begun);
        }
        turns
    }

    /// The leaders that we advise against for something that they did, and what that was.
    pub fn passed_over(&self, view: &View) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        self.reputation.penalized(view.tip())
    }
}
