//! One slot at one node: nomination and ballots behind one interface.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_quorum::{NodeId, NodeSet};

use crate::balloting::Balloting;
use crate::nominating::Nominating;
use crate::rotation::Rotation;
use crate::rounds::leader_in;
use crate::trust::Trust;
use crate::{Ballot, Config, Insane, Paths, Phase, Statement, Value};

/// Our statement, with all else that must outlive a restart. It has to be on disk before the statement is sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub statement: Statement,
    /// The highest ballot confirmed as prepared (H). The statement omits it while our ballot has another value.
    pub confirmed_prepared: Option<Ballot>,
    pub passed_first_ballot: bool,
}

impl Saved {
    /// The most that can be told from a statement alone, for a node that has lost its own record of it.
    pub fn recovered_from(statement: Statement) -> Saved {
        Saved {
            confirmed_prepared: statement.ballot.and_then(|said| said.confirmed_prepared()),
            passed_first_ballot: statement.ballot.is_some(),
            statement,
        }
    }
}

/// Feed it any number of inputs, call [`advance`](Slot::advance), and then read what you need, above all
/// [`take_statement`](Slot::take_statement). Call `advance` again by [`next_deadline`](Slot::next_deadline).
///
/// Statements may be lost, repeated or reordered, as long as each node's latest gets through in the end.
#[derive(Clone, Debug)]
pub struct Slot {
    trust: Trust,
    validated: BTreeSet<Value>,
    nominating: Nominating,
    balloting: Balloting,
    /// Without it, this is SCP as published.
    rotation: Option<Rotation>,
    last_taken: Statement,
}

impl Slot {
    pub fn new(config: Config, now_ms: u64) -> Slot {
        Slot::restore(
            config,
            Saved {
                statement: Statement::default(),
                confirmed_prepared: None,
                passed_first_ballot: false,
            },
            now_ms,
        )
    }

    /// The saved statement counts as taken. Leaders, peers' statements and validated values have to be fed in again.
    pub fn restore(config: Config, saved: Saved, now_ms: u64) -> Slot {
        let trust = Trust::new(&config);
        Slot {
            validated: BTreeSet::new(),
            nominating: Nominating::new(
                &trust,
                config.timing,
                saved.statement.nomination.clone().unwrap_or_default(),
            ),
            balloting: Balloting::new(&trust, config.timing, &saved, now_ms),
            rotation: config
                .timing
                .is_led()
                .then(|| Rotation::new(&trust, config.timing, saved.statement.round, now_ms)),
            last_taken: saved.statement,
            trust,
        }
    }

    /// Round `r` is led by `leaders[r - 1]`, and after the last the first leads again. Round 1 is timed from `start_ms`.
    /// A second call replaces the schedule, but whoever has led stays a leader in nomination.
    ///
    /// Liars cannot stall a slot if the nodes' schedules have the same length, and the same honest leader in some place.
    pub fn set_leaders(&mut self, leaders: Vec<NodeId>, start_ms: u64) {
        if let Some(rotation) = &mut self.rotation {
            rotation.set_leaders(leaders.clone(), start_ms);
        }
        self.nominating.set_leaders(leaders, start_ms);
    }

    /// Replaces the timeouts of led rounds, those that are running included.
    pub fn set_timeouts(&mut self, timing: crate::Timing) {
        if let Some(rotation) = &mut self.rotation {
            rotation.set_timeouts(timing);
        }
    }

    /// Records each stream of `statement` that is newer than what we hold from that node.
    pub fn receive(&mut self, from: NodeId, statement: &Statement) -> Result<(), Insane> {
        if !self.trust.knows(from) {
            return Err(Insane::UnknownSender);
        }
        statement.check()?;
        if from == self.trust.node || self.is_over() {
            return Ok(());
        }
        if let Some(nomination) = &statement.nomination {
            self.nominating.record(&self.trust, from, nomination);
        }
        if let Some(ballot) = statement.ballot {
            self.balloting.record(&self.trust, from, ballot);
        }
        if let Some(rotation) = &mut self.rotation {
            rotation.record(&self.trust, from, statement);
        }
        Ok(())
    }

    /// For a node that follows the slot without voting: counts a commit that it accepted earlier, in `signed`. Peers may
    /// have closed the slot on that word, and too few of them may be left to make a quorum without it.
    pub fn recall_accepted_commit(&mut self, signed: &Statement) {
        let accepted = signed.ballot.filter(|it| it.accepted_commit().is_some());
        if let Some(accepted) = accepted.filter(|_| !self.trust.voting) {
            self.balloting.recall(&self.trust, accepted);
        }
    }

    /// For a node that votes although it may have forgotten statements in this slot. It takes a single peer's word that a
    /// ballot was prepared, which is one more reason to count it among the liars.
    pub fn allow_for_forgotten_votes(&mut self) {
        self.balloting.allow_for_forgotten_votes();
    }

    /// For quorum sets under which a liar alone can block us. Published SCP would let it bind us for good to a value that
    /// has no body, or different nodes to different values. So we accept a commit only on a quorum's votes, and take a
    /// blocking set's word that a ballot is prepared only for a validated value, at a counter that the rounds have
    /// reached. Such a liar can still stall the slot, but only until the quorum sets leave it out.
    ///
    /// Call it before the first [`advance`](Slot::advance).
    pub fn doubt_blocking_sets(&mut self) {
        self.balloting.doubt_blocking_sets();
    }

    /// The value's body is valid and on disk. Until then we neither nominate it nor vote to commit it.
    pub fn validated(&mut self, value: Value) {
        if self.validated.insert(value) {
            self.nominating.touch(value);
            self.balloting.touch();
        }
    }

    /// Whether we lead, and have no value to back yet.
    pub fn wants_proposal(&self) -> bool {
        let to_nominate =
            self.nominating.wants_proposal(&self.trust) && !self.first_ballot_is_winning();
        let to_lead = self.rotation.as_ref().is_some_and(|rotation| {
            rotation.wants_proposal(&self.trust, &self.balloting, &self.validated)
        });
        self.trust.voting && !self.is_over() && (to_nominate || to_lead)
    }

    /// Backs our own, validated value, unless we have come to back another in the meantime.
    pub fn propose(&mut self, value: Value) {
        self.validated(value);
        if !self.is_over() {
            self.nominating.propose(&self.trust, value);
            if let Some(rotation) = &mut self.rotation {
                rotation.set_proposal(Some(value));
            }
        }
    }

    /// Others cannot vote for what we proposed after all, so our next turn to lead will want a new proposal.
    pub fn withdraw_proposal(&mut self) {
        if let Some(rotation) = &mut self.rotation {
            rotation.set_proposal(None);
        }
    }

    /// Runs the rules until nothing changes. What has arrived is counted first, and may spare a timer that is due.
    pub fn advance(&mut self, now_ms: u64) {
        self.run_rules(now_ms);
        while self.next_deadline().is_some_and(|at_ms| at_ms <= now_ms) {
            if let Some(rotation) = &mut self.rotation {
                rotation.expire(&self.trust, &mut self.balloting, now_ms);
            } else {
                while self
                    .end_of_nomination_round()
                    .is_some_and(|at_ms| at_ms <= now_ms)
                {
                    self.nominating.start_next_round();
                }
                self.balloting.expire(&self.trust, now_ms);
            }
            self.run_rules(now_ms);
        }
    }

    fn run_rules(&mut self, now_ms: u64) {
        while !self.is_over() {
            self.nominating.keep_pace_with(self.round());
            self.nominating.run(&self.trust, &self.validated);
            if let Some(composite) = self.nominating.composite() {
                self.balloting.set_composite(composite);
                if self.rotation.is_none() {
                    self.balloting.open(&self.trust, composite);
                }
            }
            self.balloting.run(&self.trust, &self.validated, now_ms);
            let stepped = !self.is_over()
                && self.rotation.as_mut().is_some_and(|rotation| {
                    rotation.step(&self.trust, &mut self.balloting, &self.validated, now_ms)
                });
            if !stepped {
                return;
            }
        }
    }

    fn end_of_nomination_round(&self) -> Option<u64> {
        let goes_on = self.nominating.composite().is_none();
        self.nominating.rounds().deadline().filter(|_| goes_on)
    }

    /// Whether ballot 1 looks set to finish without nomination. If it does not, its timer ends this state.
    fn first_ballot_is_winning(&self) -> bool {
        let is_timed = match &self.rotation {
            Some(rotation) => rotation.requested() == 1,
            None => self.balloting.deadline().is_some(),
        };
        is_timed && self.balloting.first_ballot_is_winning()
    }

    /// Whether we have no ballot, or have given up on ours.
    pub fn needs_a_leader(&self) -> bool {
        let counter = self.balloting.counter();
        counter == 0
            || self
                .rotation
                .as_ref()
                .is_some_and(|rotation| counter < rotation.requested())
    }

    /// Our statement, if it has changed since it was last taken. While ballot 1 is winning, news of nomination is not
    /// worth a signature, and waits for the next ballot statement.
    pub fn take_statement(&mut self) -> Option<Saved> {
        let nomination = Some(self.nominating.own()).filter(|own| own.favourite().is_some());
        let ballot = self.balloting.own();
        let round = self.rotation.as_ref().map(Rotation::requested);
        let round = round.filter(|round| *round > 1).unwrap_or(0);
        let nominated =
            nomination != self.last_taken.nomination.as_ref() && !self.first_ballot_is_winning();
        let is_news =
            nominated || ballot != self.last_taken.ballot || round != self.last_taken.round;
        if !(self.trust.voting && is_news) {
            return None;
        }
        self.last_taken = Statement {
            nomination: nomination.cloned(),
            ballot,
            round,
        };
        Some(Saved {
            statement: self.last_taken.clone(),
            confirmed_prepared: self.balloting.confirmed_prepared(),
            passed_first_ballot: self.balloting.passed_first_ballot(),
        })
    }

    pub fn next_deadline(&self) -> Option<u64> {
        match &self.rotation {
            _ if self.is_over() => None,
            Some(rotation) => rotation.deadline(&self.trust, &self.balloting),
            None => self
                .end_of_nomination_round()
                .into_iter()
                .chain(self.balloting.deadline())
                .min(),
        }
    }

    /// The values whose bodies we lack and could use, most pressing first. A liar that leads adds two at most.
    pub fn wanted(&self) -> Vec<Value> {
        let ballots = self.balloting.ballot().into_iter();
        let prepared = self
            .balloting
            .confirmed_prepared()
            .filter(|_| self.phase() == Phase::Prepare);
        let awaited = self
            .balloting
            .awaited()
            .filter(|_| self.phase() <= Phase::Prepare);
        let offered = self
            .rotation
            .iter()
            .flat_map(|rotation| rotation.wanted(&self.trust, &self.balloting));
        let nominated = self.nominating.wanted().filter(|_| !self.is_over());
        let mut wanted = Vec::new();
        for value in ballots
            .chain(prepared)
            .map(|ballot| ballot.value)
            .chain(offered)
            .chain(awaited)
            .chain(nominated)
        {
            if !self.validated.contains(&value) && !wanted.contains(&value) {
                wanted.push(value);
            }
        }
        wanted
    }

    pub fn externalized(&self) -> Option<Value> {
        self.accepted_commit().filter(|_| self.is_over())
    }

    /// Whether we have externalized `value`, or it is that of the highest ballot that we have confirmed as prepared,
    /// or a quorum has accepted its commit. That need not be one of ours, which may be waiting for our own vote.
    pub fn is_backed_by_quorum(&self, value: Value) -> bool {
        let prepared = self.balloting.confirmed_prepared().map(|high| high.value);
        let committed = self.balloting.committed_to(value);
        self.externalized().or(prepared) == Some(value)
            || !committed.is_empty() && !self.trust.greatest_quorum(&committed).is_empty()
    }

    /// Whether the slot seems stuck on a lock on `value`, which we could help to prepare if we found the value valid.
    ///
    /// A liar can claim any lock. So some honest node must have nominated the value, which shows that it found it
    /// valid, and the first leaders must all have failed to decide the slot without it.
    pub fn is_stuck_on(&self, value: Value) -> bool {
        let includes_an_honest_node = |nodes: NodeSet| {
            self.trust.is_blocking(&nodes)
                || !nodes.is_empty() && self.balloting.are_all_that_is_left(&self.trust, nodes)
        };
        self.round() > self.balloting.led_rounds()
            && !self.balloting.doubts_blocking_sets()
            && self.balloting.awaited().any(|awaited| awaited == value)
            && includes_an_honest_node(self.nominating.voters_for(value))
    }

    pub fn accepted_commit(&self) -> Option<Value> {
        self.balloting.own()?.accepted_commit()
    }

    /// The highest round that we have entered or asked to enter.
    pub fn round(&self) -> u32 {
        match &self.rotation {
            Some(rotation) => rotation.requested(),
            None => self.nominating.rounds().round(),
        }
    }

    /// Who leads `round`, once the schedule is known.
    pub fn leader_of(&self, round: u32) -> Option<NodeId> {
        leader_in(self.nominating.rounds().schedule(), round)
    }

    /// The ballot that we stand on.
    pub fn ballot(&self) -> Option<Ballot> {
        self.balloting.ballot()
    }

    /// The current ballot's counter: 0 before the first, and the lowest that was committed once the slot is over.
    pub fn counter(&self) -> u32 {
        self.balloting
            .own()
            .and_then(|own| own.ballots().next())
            .map_or(0, |ballot| ballot.counter)
    }

    /// Whether we externalized without our own counter passing 1. Joining others at infinity does not count.
    pub fn decided_on_first_ballot(&self) -> bool {
        self.is_over() && !self.balloting.passed_first_ballot()
    }

    pub fn phase(&self) -> Phase {
        self.balloting.phase()
    }

    /// The nodes that matter to us and whose statements do not yet support our next step.
    pub fn waiting_for(&self) -> NodeSet {
        if self.is_over() {
            return NodeSet::EMPTY;
        }
        let supporters = self
            .rotation
            .as_ref()
            .and_then(Rotation::supporters)
            .or_else(|| self.balloting.supporters())
            .unwrap_or_else(|| self.nominating.supporters());
        self.trust.counted.without(self.trust.node) - supporters
    }

    pub fn paths(&self) -> Paths {
        let rotation = self.rotation.as_ref().map(|rotation| rotation.paths);
        self.nominating.paths | self.balloting.paths | rotation.unwrap_or_default()
    }

    fn is_over(&self) -> bool {
        self.phase() == Phase::Externalize
    }
}
