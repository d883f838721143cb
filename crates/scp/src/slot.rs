//! One slot at one node: nomination and ballots behind a single door.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_quorum::{NodeId, NodeSet};

use crate::balloting::Balloting;
use crate::nominating::Nominating;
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
    last_taken: Statement,
}

impl Slot {
    pub fn new(config: Config, now_ms: u64) -> Slot {
        let statement = Statement {
            nomination: None,
            ballot: None,
        };
        Slot::restore(
            config,
            Saved {
                statement,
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
            last_taken: saved.statement,
            trust,
        }
    }

    /// Round `r` adds `leaders[r - 1]`, and round 1 is timed from `start_ms`. The last round never ends.
    /// A second call replaces the schedule, but whoever has led stays a leader.
    pub fn set_leaders(&mut self, leaders: Vec<NodeId>, start_ms: u64) {
        self.nominating.set_leaders(leaders, start_ms);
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
            self.balloting.note_shown(from, ballot);
        }
        Ok(())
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
        let to_nominate = self.nominating.wants_proposal(&self.trust)
            && !self.balloting.first_ballot_is_winning();
        self.trust.voting
            && !self.is_over()
            && (to_nominate || self.balloting.wants_proposal(&self.trust, &self.validated))
    }

    /// Backs our own, validated value, unless we have come to back another in the meantime.
    pub fn propose(&mut self, value: Value) {
        self.validated(value);
        if !self.is_over() {
            self.nominating.propose(&self.trust, value);
            self.balloting.set_proposal(value);
        }
    }

    /// Runs the rules until nothing changes. What has arrived is counted first, and may spare a timer that is due.
    pub fn advance(&mut self, now_ms: u64) {
        self.run_rules(now_ms);
        if self
            .next_deadline()
            .is_some_and(|deadline| deadline <= now_ms)
        {
            while self
                .round_deadline()
                .is_some_and(|deadline| deadline <= now_ms)
            {
                self.nominating.start_next_round();
            }
            self.balloting.expire(&self.trust, now_ms);
            self.run_rules(now_ms);
        }
    }

    fn run_rules(&mut self, now_ms: u64) {
        while !self.is_over() {
            self.nominating.run(&self.trust, &self.validated);
            let (composite, rounds) = (self.nominating.composite(), self.nominating.rounds());
            composite
                .into_iter()
                .for_each(|value| self.balloting.set_composite(value));
            self.balloting.set_round(rounds.round(), rounds.schedule());
            // A later leader's ballot goes before opening the first.
            if rounds.round() > 1 && rounds.led() > 1 {
                self.balloting.run(&self.trust, &self.validated, now_ms);
            }
            if let Some(value) = composite.or(self
                .nominating
                .own()
                .favourite()
                .filter(|_| rounds.led() > 0))
            {
                self.balloting.open(&self.trust, value);
            }
            self.balloting.run(&self.trust, &self.validated, now_ms);
            // Only another leader can help a lost ballot. Liars alone cannot make an intact node lose one.
            let is_its_round = self.round() <= self.balloting.counter();
            if !(is_its_round && self.has_led_round_left() && self.balloting.is_lost(&self.trust)) {
                return;
            }
            self.nominating.cut_round_short();
        }
    }

    fn has_led_round_left(&self) -> bool {
        let rounds = self.nominating.rounds();
        rounds.round() < rounds.led() && rounds.next_leader().is_some()
    }

    /// Rounds go on while nomination could use another leader, or our ballot may yet need one.
    fn round_deadline(&self) -> Option<u64> {
        let for_ballots =
            || self.has_led_round_left() && !self.balloting.is_on_its_way(&self.trust);
        let goes_on = !self.is_over() && (self.nominating.composite().is_none() || for_ballots());
        self.nominating.rounds().deadline().filter(|_| goes_on)
    }

    /// Whether we have no ballot, or have given up on ours.
    pub fn needs_a_leader(&self) -> bool {
        self.balloting.needs_a_leader(&self.trust)
    }

    /// Our statement, if it has changed since it was last taken. While ballot 1 is winning, news of nomination is not
    /// worth a signature, and waits for the next ballot statement.
    pub fn take_statement(&mut self) -> Option<Saved> {
        let nomination = Some(self.nominating.own()).filter(|own| own.favourite().is_some());
        let ballot = self.balloting.own();
        let nominated = nomination != self.last_taken.nomination.as_ref()
            && !self.balloting.first_ballot_is_winning();
        if !self.trust.voting || (ballot == self.last_taken.ballot && !nominated) {
            return None;
        }
        self.last_taken = Statement {
            nomination: nomination.cloned(),
            ballot,
        };
        Some(Saved {
            statement: self.last_taken.clone(),
            confirmed_prepared: self.balloting.confirmed_prepared(),
            passed_first_ballot: self.balloting.passed_first_ballot(),
        })
    }

    pub fn next_deadline(&self) -> Option<u64> {
        self.round_deadline()
            .into_iter()
            .chain(self.balloting.deadline())
            .min()
    }

    /// The values whose bodies we lack and could use, most pressing first. A liar that leads adds two at most.
    pub fn wanted(&self) -> Vec<Value> {
        let ballots = self.balloting.ballot().into_iter();
        let prepared = self
            .balloting
            .confirmed_prepared()
            .filter(|_| self.phase() == Phase::Prepare);
        let offered = self.balloting.offered(&self.trust);
        let nominated = self.nominating.wanted().filter(|_| !self.is_over());
        let mut wanted = Vec::new();
        for value in ballots
            .chain(prepared)
            .map(|ballot| ballot.value)
            .chain(offered)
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

    pub fn accepted_commit(&self) -> Option<Value> {
        self.balloting.own()?.accepted_commit()
    }

    pub fn round(&self) -> u32 {
        self.nominating.rounds().round()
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
            .balloting
            .supporters()
            .unwrap_or_else(|| self.nominating.supporters());
        self.trust.counted.without(self.trust.node) - supporters
    }

    pub fn paths(&self) -> Paths {
        self.nominating.paths | self.balloting.paths
    }

    fn is_over(&self) -> bool {
        self.phase() == Phase::Externalize
    }
}
