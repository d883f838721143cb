//! Who leads a slot. The order affects how soon a slot closes, never what it may decide.
//!
//! Every node draws the same schedule from the trust map, and then passes over those who would waste a round.
//! It judges that from what it sees for itself, so no leader can mark another as absent.

use trellis_ledger::{Domain, Hash};
use trellis_quorum::{NodeId, NodeSet};

use crate::dice::first_word;
use crate::seat::Seat;
use crate::{Message, Now, Replica};

const SCHEDULE: Domain = Domain::new("trellis/leaders");
const PING_AHEAD_MS: u64 = 1_000;

/// Firms are drawn by how many firms trust them, so running more validators wins a firm no more turns. Nothing that a
/// proposer can choose goes into the draw.
pub(super) fn schedule(network: &Hash, sequence: u64, seat: &Seat) -> Vec<NodeId> {
    let mut weights: Vec<u64> = seat
        .trusted_by
        .iter()
        .map(|trusting| trusting + 1)
        .collect();
    let mut turns = Vec::new();
    for place in 0..weights.len() {
        let draw = first_word(&SCHEDULE.hash_of(&(network, sequence, place as u64)));
        let mut ticket = (draw >> 16) % weights.iter().sum::<u64>();
        let firm = weights
            .iter()
            .take_while(|weight| ticket.checked_sub(**weight).map(|t| ticket = t).is_some())
            .count();
        weights[firm] = 0;
        let validators = seat.roster.nodes_of(firm) & seat.roster.validators();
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

impl Replica {
    /// The validators that keep up with the ledgers. Everyone sends everyone a seal, so this costs no message.
    /// Asking for the ledger before the tip leaves a whole slot for seals to arrive, so that nodes agree on the answer.
    pub(crate) fn present(&self) -> NodeSet {
        let others = self.peers.at_least(self.tip().saturating_sub(1));
        self.seat.me.map_or(others, |me| others.with(me)) & self.seat.roster.validators()
    }

    pub(super) fn fit_leaders(&self, present: NodeSet) -> NodeSet {
        let mut willing = self.peers.willing_to_lead();
        if let Some(me) = self.seat.me.filter(|_| self.can_lead) {
            willing.insert(me);
        }
        let benched = self
            .bench
            .benched(self.open.sequence)
            .filter_map(|(key, _)| self.seat.roster.id(key));
        (willing & present) - benched.collect()
    }

    /// Each of the first rounds has its own share of the schedule, and goes to the first fit leader there, or else to
    /// one from the schedule's end. If the unfit simply dropped out of one line, nodes that differ about a single
    /// validator would differ about every round after it. Then comes the schedule itself, which is the same at every
    /// node whatever liars do.
    fn order_of(&self, schedule: &[NodeId], present: NodeSet) -> impl Iterator<Item = NodeId> {
        let fit = self.fit_leaders(present);
        // In a small network there are fewer shares, so that each has two validators to choose from.
        let rounds = (self.config.tuning.timing.led_rounds as usize)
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

    pub(super) fn update_leaders(&mut self, now: Now) {
        // Once we have a ballot the order has done its work, unless the slot is in trouble.
        if (self.open.scp.counter() == 0 || self.open.is_troubled())
            && std::mem::take(&mut self.open.leaders_stale)
        {
            let leaders: Vec<NodeId> = self.order_of(&self.open.schedule, self.present()).collect();
            self.open.leaders_untold |= leaders != self.open.leaders;
            self.open.leaders = leaders;
        }
        // SCP never forgets a leader, and two live ones split the first ballot. So it hears of the order no sooner
        // than it must, when all that will be known about who is present is known.
        let first = self.key_of(self.open.leaders[0]);
        if self.open.leaders_untold
            && (self.is_due(now, self.open.due_ms) || self.open.proposals_by(&first) > 0)
        {
            self.open
                .scp
                .set_leaders(self.open.leaders.clone(), self.open.due_ms);
            self.open.leaders_untold = false;
        }
    }

    /// The few validators most likely to propose a batch that is cut now.
    pub(crate) fn coming_leaders(&self, present: NodeSet) -> NodeSet {
        let next = self
            .open
            .next_schedule
            .get_or_init(|| schedule(&self.network, self.open.sequence + 1, &self.seat));
        let this = self
            .open
            .leaders
            .iter()
            .copied()
            .take(if self.open.has_valid_body() { 0 } else { 2 });
        this.chain(self.order_of(next, present).take(2))
            .take(3)
            .collect()
    }

    /// Measures the way to the leader, for [`Replica::step_lane`], at a quiet moment shortly before it proposes.
    pub(crate) fn ping_leader(&mut self, now: Now) {
        if !self.open.pinged && self.is_due(now, self.open.due_ms.saturating_sub(PING_AHEAD_MS)) {
            self.open.pinged = true;
            self.send_to(
                NodeSet::EMPTY.with(self.open.leaders[0]),
                Message::Ping(now.wall_ms),
            );
        }
    }
}
