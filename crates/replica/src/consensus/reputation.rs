//! Leader reputation: passing over leaders that looked present, and then failed their turn.
//!
//! Each node keeps its own record, so no leader can get another penalized. But nodes whose records differ follow
//! different leaders, and split the ballot. So the rules go by what everyone sees, and proof that only some have is
//! passed on.

use std::collections::BTreeMap;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Ledger, PublicKey, SlotId, Value};
use trellis_scp::INFINITY;

use super::Consensus;

use super::limits::{BLAMELESS_AFTER_MS, FIRST_PENALTY_WINDOWS, MAX_PENALTY_WINDOWS};
use crate::Message;
use crate::context::{Context, View};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Offence {
    MissedTurn,
    LeftOutMuch,
    Equivocated,
}

impl Offence {
    fn description(self) -> &'static str {
        match self {
            Offence::MissedTurn => "it missed its turn to lead",
            Offence::LeftOutMuch => "its ledger left out most of what was waiting",
            Offence::Equivocated => "its firm made two proposals for one slot",
        }
    }
}

pub(super) struct LeaderReputation {
    penalties: BTreeMap<PublicKey, Penalty>,
    /// Leaders that have let one turn pass in silence, and the slot at which that is forgotten.
    warnings: BTreeMap<PublicKey, u64>,
    /// How many slots may be open at once.
    window: u64,
}

/// A leader is passed over in the slots between `after` and `until`.
struct Penalty {
    /// The last slot that may have been open at the time of the offence. Up to there the order of leaders stays as it
    /// was, so that nodes agree on it whenever each of them finds out.
    after: u64,
    until: u64,
    /// The length that was imposed, which the next penalty grows from.
    slots: u64,
    offence: Offence,
}

impl LeaderReputation {
    pub fn new(window: u64) -> LeaderReputation {
        LeaderReputation {
            penalties: BTreeMap::new(),
            warnings: BTreeMap::new(),
            window,
        }
    }

    /// Returns whether `leader` is let off with a warning for making no proposal.
    ///
    /// An honest one does that when it takes another for the leader. Nodes then differ about whom to blame, so if each
    /// such slot led to penalties, it would lead to more such slots, without end.
    fn warn(&mut self, leader: PublicKey, sequence: u64) -> bool {
        self.warnings.retain(|_, until| *until > sequence);
        let until = sequence + FIRST_PENALTY_WINDOWS * self.window;
        self.warnings.insert(leader, until).is_none()
    }

    fn penalize(&mut self, leader: PublicKey, sequence: u64, offence: Offence) {
        let after = sequence + self.window - 1;
        let slots = match self.penalties.get_mut(&leader) {
            Some(over) if over.until <= sequence => {
                (4 * over.slots).min(MAX_PENALTY_WINDOWS * self.window)
            }
            Some(current) if offence == Offence::Equivocated => return current.offence = offence,
            Some(_) => return,
            None => FIRST_PENALTY_WINDOWS * self.window,
        };
        tracing::info!(%leader, slots, "passing over a leader: {}", offence.description());
        self.penalties.insert(
            leader,
            Penalty {
                after,
                until: after + slots,
                slots,
                offence,
            },
        );
    }

    /// No accident makes two proposals, so the rest of the liar's firm would most likely do the same in their turns.
    fn penalize_equivocation(&mut self, roster: &Roster, value: &Value) {
        let Some(liar) = roster.validator(&value.proposer) else {
            return;
        };
        for colleague in roster.firm(liar).validators() {
            self.penalize(colleague.key, value.sequence, Offence::Equivocated);
        }
    }

    fn is_known_equivocator(&self, leader: &PublicKey, sequence: u64) -> bool {
        self.penalties
            .get(leader)
            .is_some_and(|it| it.offence == Offence::Equivocated && it.until > sequence)
    }

    /// A leader whose value won was followed by a quorum. Forgiving it brings our view back in line with theirs.
    fn forgive(&mut self, leader: &PublicKey, sequence: u64) {
        // Not before its penalty has begun: the others have the proof too, and are about to act on it.
        if self
            .penalties
            .get(leader)
            .is_some_and(|penalty| penalty.after < sequence)
        {
            self.penalties.remove(leader);
        }
    }

    /// Lifts the penalties nearest their end. A liar who got every honest leader penalized would lead every slot.
    /// Liars can make an honest leader miss its turn, but not equivocate, so that offence is the last to be let off.
    fn keep_at_most(&mut self, most: usize, sequence: u64) {
        let mut current: Vec<&mut Penalty> = self
            .penalties
            .values_mut()
            .filter(|it| it.until > sequence)
            .collect();
        current.sort_by_key(|penalty| (penalty.offence == Offence::Equivocated, penalty.until));
        for penalty in current.into_iter().rev().skip(most) {
            penalty.until = sequence;
        }
    }

    /// The leaders to pass over in slot `sequence`, and why.
    pub fn penalized(&self, sequence: u64) -> impl Iterator<Item = (&PublicKey, &'static str)> {
        let current = self
            .penalties
            .iter()
            .filter(move |(_, it)| it.after < sequence && sequence < it.until);
        current.map(|(key, penalty)| (key, penalty.offence.description()))
    }
}

impl Consensus {
    pub(super) fn judge_leaders(
        &mut self,
        cx: &mut Context,
        ledger: &Ledger,
        arrived_ms: u64,
        has_left_out_much: bool,
    ) {
        let (sequence, winner) = (ledger.header.sequence, ledger.proposal.value.proposer);
        for leader in self.who_missed_their_turn(cx, &winner, arrived_ms) {
            let was_silent = self.first().proposals_by(leader).next().is_none();
            if !(was_silent && self.reputation.warn(leader, sequence)) {
                self.reputation
                    .penalize(leader, sequence, Offence::MissedTurn);
            }
        }
        if has_left_out_much {
            self.reputation
                .penalize(winner, sequence, Offence::LeftOutMuch);
        } else {
            self.reputation.forgive(&winner, sequence);
        }
        for pair in self.rival_proposals(cx, ledger.proposal.value.slot()) {
            if !self
                .reputation
                .is_known_equivocator(&pair[0].proposer, sequence)
            {
                self.reputation.penalize_equivocation(cx.roster(), &pair[0]);
                cx.broadcast(Message::Equivocated(Box::new(pair)));
            }
        }
        self.reputation
            .keep_at_most(cx.roster().validators().len() / 2, sequence);
    }

    /// Two values of each proposer that has shown us more than one for `slot`.
    fn rival_proposals(&self, view: &View, slot: SlotId) -> Vec<[Value; 2]> {
        let mut first_of = BTreeMap::new();
        let values = self
            .first()
            .proposals
            .values()
            .map(|proposal| &proposal.value)
            // One that was made by a wrong clock can split no ballot, and an honest leader replaces it.
            .filter(|value| value.slot() == slot && view.is_timely(value));
        values
            .filter_map(|value| {
                Some([
                    first_of.insert(value.proposer, value)?.clone(),
                    value.clone(),
                ])
            })
            .collect()
    }

    fn who_missed_their_turn(
        &self,
        view: &View,
        winner: &PublicKey,
        arrived_ms: u64,
    ) -> Vec<PublicKey> {
        let (open, timing) = (self.first(), self.pacer.timeouts(view, self.first()));
        if view.now.steady_ms >= open.due_ms + BLAMELESS_AFTER_MS {
            return Vec::new();
        }
        // One that was in the order only for want of a fit one never claimed that it would lead.
        let fit = self.fit_leaders(view, open.sequence)
            & open.candidates.map(|then| then.fit).unwrap_or_default();
        let place = open
            .leaders
            .iter()
            .take(timing.led_rounds as usize)
            .position(|node| view.key_of(*node) == *winner);
        // If the winner was on time and had the first ballot, it was first for the others, and our own view is at fault.
        let late = arrived_ms >= open.due_ms + timing.first_round_ms / 2;
        let failed_rounds = Some(open.scp.counter())
            .filter(|counter| *counter < INFINITY)
            .map_or(0, |counter| counter.saturating_sub(1) as usize);
        let passed = place.unwrap_or(1);
        let ahead = open
            .leaders
            .iter()
            .take(if late {
                passed
            } else {
                passed.min(failed_rounds)
            })
            .filter(|node| fit.contains(**node));
        ahead
            .map(|node| view.key_of(*node))
            .filter(|leader| leader != winner)
            .collect()
    }

    pub fn on_equivocated(&mut self, cx: &mut Context, pair: &[Value; 2]) {
        let [first, second] = pair;
        let is_recent = (cx.tip().saturating_sub(cx.window() - 1)..self.open_slots().end)
            .contains(&first.sequence);
        let is_news = is_recent
            && !self
                .reputation
                .is_known_equivocator(&first.proposer, first.sequence);
        let turn_of = |value: &Value| (value.slot(), value.proposer);
        let are_rivals = first.network == *cx.network
            && turn_of(first) == turn_of(second)
            && first != second
            && pair.iter().all(|value| cx.is_timely(value));
        let is_of_a_leader = cx.roster().validator(&first.proposer).is_some();
        if is_news && is_of_a_leader && are_rivals && first.is_signed() && second.is_signed() {
            self.reputation.penalize_equivocation(cx.roster(), first);
            // The liar itself may have sent this, to half of us.
            cx.broadcast(Message::Equivocated(Box::new(pair.clone())));
            self.reconsider_leaders();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_equivocator_is_not_let_off_to_make_room_for_leaders_whose_turns_it_spoiled() {
        let (liar, honest) = (PublicKey([1; 32]), PublicKey([2; 32]));
        let mut reputation = LeaderReputation::new(1);
        reputation.penalize(liar, 1, Offence::Equivocated);
        reputation.penalize(honest, 2, Offence::MissedTurn);
        reputation.keep_at_most(1, 2);
        let passed_over: Vec<_> = reputation.penalized(3).map(|(key, _)| *key).collect();
        assert_eq!(passed_over, [liar]);
    }

    #[test]
    fn a_silent_leader_is_let_off_once_in_the_time_of_a_penalty() {
        let (mut reputation, leader) = (LeaderReputation::new(1), PublicKey([1; 32]));
        assert!(reputation.warn(leader, 10));
        assert!(!reputation.warn(leader, 20));
        assert!(reputation.warn(leader, 20 + FIRST_PENALTY_WINDOWS));
    }
}
