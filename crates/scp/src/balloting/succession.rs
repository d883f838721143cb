//! The first few ballots each belong to a leader: ballot `r` to the leader of round `r`.
//!
//! Nomination takes two more message delays than a leader's word, and can leave nodes with different candidates, which
//! only a timeout sorts out. So when a ballot fails, the next leader names the next one, and the others follow.
//!
//! This only chooses when to raise the counter, and which value to try while none is confirmed as prepared. Both are
//! free choices in SCP, so a lying leader can waste its own ballot and nothing else. Once the led rounds are over,
//! nomination and the timers have the slot to themselves.

use std::collections::{BTreeMap, BTreeSet};

use trellis_quorum::{NodeId, NodeSet};

use super::{Balloting, Phase};
use crate::BallotStatement::Prepare;
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, Path, Value};

#[derive(Clone, Debug, Default)]
pub(super) struct Succession {
    round: u32,
    /// The leaders of the led rounds, in order.
    leaders: Vec<NodeId>,
    /// The first value that each node showed us at each led counter. Leaders need not be nodes that we count.
    shown: BTreeMap<(u32, NodeId), Value>,
    proposal: Option<Value>,
}

impl Balloting {
    pub fn set_round(&mut self, round: u32, schedule: &[NodeId]) {
        let leaders = &schedule[..schedule.len().min(self.timing.led_rounds as usize)];
        if self.succession.round != round || self.succession.leaders != leaders {
            (self.succession.round, self.succession.leaders) = (round, leaders.to_vec());
            self.stale = true;
        }
    }

    pub fn set_proposal(&mut self, value: Value) {
        self.succession.proposal = Some(value);
        self.stale = true;
    }

    pub fn note_shown(&mut self, from: NodeId, statement: BallotStatement) {
        let Ballot { counter, value } = statement.ballot();
        if self.is_led(counter) && !self.succession.shown.contains_key(&(counter, from)) {
            self.succession.shown.insert((counter, from), value);
            self.stale = true;
        }
    }

    /// Whether so many have gone another way that our ballot can no longer be committed.
    pub fn is_lost(&self, trust: &Trust) -> bool {
        let Some(own @ Prepare { ballot, .. }) = self.own else {
            return false;
        };
        let counters = ballot.counter..=ballot.counter;
        let gone = self.tally.who(|other| match own.accepts_prepare(ballot) {
            // Those below a prepared ballot will come up to it.
            true => other.ballot() > ballot && !other.votes_commit(ballot.value, &counters),
            // One who has voted to commit keeps that value, whoever leads.
            false => {
                let is_settled = other.ballot().counter >= ballot.counter
                    || other.commit_boundaries().next().is_some();
                is_settled && other.ballot().value != ballot.value && !other.accepts_prepare(ballot)
            }
        });
        !gone.is_empty() && !trust.is_quorum(&(trust.counted - gone), &NodeSet::EMPTY)
    }

    /// Whether our ballot is prepared, and not lost. It then has all the time that its timer gives it.
    pub fn is_on_its_way(&self, trust: &Trust) -> bool {
        self.own
            .is_some_and(|own| own.accepted_commit().is_some() || own.accepts_prepare(own.ballot()))
            && !self.is_lost(trust)
    }

    /// Leaving a ballot that others are about to commit costs more than waiting. So one that is not lost gets a round
    /// beyond its own to be prepared.
    pub fn needs_a_leader(&self, trust: &Trust) -> bool {
        let is_overdue = self.succession.round > self.counter().saturating_add(1);
        self.own.is_none()
            || if is_overdue {
                !self.is_on_its_way(trust)
            } else {
                self.is_lost(trust)
            }
    }

    /// Whether it is our turn to name a ballot, and we have no value for it.
    pub fn wants_proposal(&self, trust: &Trust, validated: &BTreeSet<Value>) -> bool {
        self.is_our_turn(trust) && self.value_to_lead_with(validated).is_none()
    }

    /// The values that we would follow if we had their bodies. The next round's is among them, to have it in time.
    pub fn offered(&self, trust: &Trust) -> impl Iterator<Item = Value> {
        let in_question = self.phase() < Phase::Confirm && self.confirmed_prepared.is_none();
        let offers = self
            .offers(self.round_reached(trust) + 1)
            .chain(self.backed_by_blockers(trust));
        offers
            .filter(move |_| in_question)
            .map(|ballot| ballot.value)
    }

    pub(super) fn follow_or_lead(
        &mut self,
        trust: &Trust,
        validated: &BTreeSet<Value>,
        now_ms: u64,
    ) -> Option<BallotStatement> {
        let round = self.succession.round;
        // With a ballot confirmed as prepared we keep its value, whatever is offered.
        let usable = |ballot: &Ballot| {
            self.confirmed_prepared.is_some() || validated.contains(&ballot.value)
        };
        let (ballot, path) = if let Some(backed) = self.backed_by_blockers(trust).filter(usable) {
            (backed, Path::CounterCaughtUp)
        } else if let Some(ballot) = self.return_to_prepared(trust) {
            (ballot, Path::ReturnedToPrepared)
        } else if self.is_our_turn(trust) {
            (
                Ballot {
                    counter: round,
                    value: self.value_to_lead_with(validated)?,
                },
                Path::BallotLed,
            )
        } else {
            let offer = self.offers(self.round_reached(trust)).find(usable);
            (
                offer.filter(|_| self.needs_a_leader(trust))?,
                Path::LeaderFollowed,
            )
        };
        let next = self.bumped(ballot.counter, Some(ballot.value), now_ms)?;
        self.paths.insert(path);
        Some(next)
    }

    /// A led ballot above ours that a blocking set stands on. Some honest node follows that leader, even if our
    /// schedule has another.
    fn backed_by_blockers(&self, trust: &Trust) -> Option<Ballot> {
        let ahead = self
            .tally
            .ballots(|ballot| self.is_led(ballot.counter) && ballot.counter > self.counter());
        ahead
            .into_iter()
            .find(|ballot| trust.is_blocking(&self.tally.who(|other| other.ballot() == *ballot)))
    }

    /// Having backed the wrong value, we need no leader to tell us the right one.
    fn return_to_prepared(&self, trust: &Trust) -> Option<Ballot> {
        let (ballot, value) = (self.ballot()?, self.confirmed_prepared?.value);
        let counter = ballot.counter.saturating_add(1);
        (value != ballot.value && self.is_led(counter) && self.is_lost(trust))
            .then_some(Ballot { counter, value })
    }

    /// Leaders can take a few nodes several counters ahead, too few to block us and too many to do without. Going after
    /// them one timeout at a time would take seconds.
    pub(super) fn counter_after_timeout(&self) -> u32 {
        let value = self
            .confirmed_prepared
            .map(|high| high.value)
            .or(self.composite);
        let ours = self
            .tally
            .ballots(|ballot| Some(ballot.value) == value && self.is_led(ballot.counter));
        ours.first()
            .map_or(0, |ballot| ballot.counter)
            .max(self.counter().saturating_add(1))
    }

    /// By our timers, or by those of a blocking set.
    fn round_reached(&self, trust: &Trust) -> u32 {
        self.counter_of_blockers(trust)
            .unwrap_or(0)
            .max(self.succession.round)
            .min(self.timing.led_rounds)
    }

    fn is_our_turn(&self, trust: &Trust) -> bool {
        let round = self.succession.round;
        self.is_led(round)
            && self.leader_of(round) == Some(trust.node)
            && self.counter() < round
            && self.needs_a_leader(trust)
    }

    /// Others may have confirmed what we have only accepted as prepared, and then they can try no other value.
    /// A candidate is what those who do not take us for their leader will try when their timers fire.
    fn value_to_lead_with(&self, validated: &BTreeSet<Value>) -> Option<Value> {
        let accepted = self
            .own
            .and_then(|own| own.prepared().next())
            .filter(|it| validated.contains(&it.value));
        self.confirmed_prepared
            .or(accepted)
            .map(|ballot| ballot.value)
            .or(self.composite)
            .or(self.succession.proposal)
    }

    /// The ballots above ours that the leaders up to `round` have named, highest first.
    fn offers(&self, round: u32) -> impl Iterator<Item = Ballot> {
        let counters = self.counter().saturating_add(1)..=round.min(self.timing.led_rounds);
        counters.rev().filter_map(|counter| {
            let value = *self
                .succession
                .shown
                .get(&(counter, self.leader_of(counter)?))?;
            Some(Ballot { counter, value })
        })
    }

    fn leader_of(&self, round: u32) -> Option<NodeId> {
        self.succession
            .leaders
            .get((round as usize).checked_sub(1)?)
            .copied()
    }

    /// Ballot 1 needs none of this: it opens on our first vote in nomination.
    pub(super) fn is_led(&self, counter: u32) -> bool {
        (2..=self.timing.led_rounds).contains(&counter)
    }
}
