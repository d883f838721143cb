//! The ballot protocol. Our state is our own latest statement, and each rule replaces it with a later one.

mod commit;
mod counter;
mod early;
mod led;
#[cfg(test)]
mod model_check;
mod prepare;
mod tally;

use std::collections::BTreeSet;
use std::fmt;

use trellis_quorum::{NodeId, NodeSet};

use crate::BallotStatement::{Confirm, Externalize, Prepare};
use crate::ceiling::Ceiling;
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, INFINITY, Path, Paths, Saved, Timing, Value};
use tally::Tally;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    /// No ballot has started.
    Nominate,
    Prepare,
    Confirm,
    Externalize,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Phase::Nominate => "nominate",
            Phase::Prepare => "prepare",
            Phase::Confirm => "confirm",
            Phase::Externalize => "externalize",
        })
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Balloting {
    own: Option<BallotStatement>,
    /// The highest ballot ever confirmed as prepared (H).
    confirmed_prepared: Option<Ballot>,
    /// Nomination's choice, which later ballots take until one is confirmed as prepared.
    composite: Option<Value>,
    tally: Tally,
    /// We cast no new commit vote below this counter.
    lowest_open_counter: u32,
    /// The values that we would accept or confirm as prepared if we had their bodies. Each node names three at most.
    awaited: Vec<Value>,
    timing: Timing,
    /// When the current counter times out, where there are no leaders. It is set once a quorum has reached that counter.
    deadline: Option<u64>,
    ceiling: Ceiling,
    passed_first_ballot: bool,
    /// We vote although we may have forgotten earlier statements in this slot.
    may_have_forgotten: bool,
    /// A blocking set may hold no honest node. See [`Slot::doubt_blocking_sets`](crate::Slot::doubt_blocking_sets).
    doubts_blocking_sets: bool,
    /// Whether the rules have anything new to look at.
    stale: bool,
    pub paths: Paths,
}

impl Balloting {
    pub fn new(trust: &Trust, timing: Timing, saved: &Saved, now_ms: u64) -> Balloting {
        let counter = saved
            .statement
            .ballot
            .map_or(0, |statement| statement.ballot().counter);
        let mut balloting = Balloting {
            own: None,
            confirmed_prepared: saved.confirmed_prepared,
            composite: None,
            tally: Tally::default(),
            // We do not save which round we had entered, but it is no higher than this.
            lowest_open_counter: saved.statement.round,
            awaited: Vec::new(),
            timing,
            deadline: None,
            ceiling: Ceiling::new(counter, now_ms),
            passed_first_ballot: saved.passed_first_ballot,
            may_have_forgotten: false,
            doubts_blocking_sets: false,
            stale: false,
            paths: Paths::default(),
        };
        if let Some(statement) = saved.statement.ballot {
            balloting.say(trust, statement);
        }
        balloting
    }

    pub fn own(&self) -> Option<BallotStatement> {
        self.own
    }

    pub fn ballot(&self) -> Option<Ballot> {
        self.own.as_ref().map(BallotStatement::ballot)
    }

    pub fn counter(&self) -> u32 {
        self.ballot().map_or(0, |ballot| ballot.counter)
    }

    pub fn confirmed_prepared(&self) -> Option<Ballot> {
        self.confirmed_prepared
    }

    pub fn awaited(&self) -> impl Iterator<Item = Value> {
        self.awaited.iter().copied()
    }

    pub fn led_rounds(&self) -> u32 {
        self.timing.led_rounds
    }

    pub fn passed_first_ballot(&self) -> bool {
        self.passed_first_ballot
    }

    pub fn deadline(&self) -> Option<u64> {
        self.deadline
    }

    pub fn phase(&self) -> Phase {
        match self.own {
            None => Phase::Nominate,
            Some(Prepare { .. }) => Phase::Prepare,
            Some(Confirm { .. }) => Phase::Confirm,
            Some(Externalize { .. }) => Phase::Externalize,
        }
    }

    /// Whether ballot 1 looks set to finish without nomination.
    pub fn first_ballot_is_winning(&self) -> bool {
        let chosen = self.confirmed_prepared.is_some() || self.lock().is_some();
        chosen && self.counter() == 1
    }

    /// Those who already say what our next step needs, once we have a ballot.
    pub fn supporters(&self) -> Option<NodeSet> {
        let own = self.own?;
        let ballot = own.ballot();
        Some(self.tally.who(|other| match own {
            Prepare {
                commit_counter: 0, ..
            } if own.accepts_prepare(ballot) => other.accepts_prepare(ballot),
            Prepare {
                commit_counter: 0, ..
            } => other.votes_prepare(ballot),
            Prepare { high_counter, .. } => {
                let counter = high_counter.max(1);
                other.votes_commit(ballot.value, &(counter..=counter))
            }
            Confirm { .. } | Externalize { .. } => other.accepted_commit() == Some(ballot.value),
        }))
    }

    pub fn record(&mut self, trust: &Trust, from: NodeId, statement: BallotStatement) {
        if trust.counted.contains(from) && self.tally.record(from, statement) {
            self.stale = true;
        }
    }

    /// Counts a statement that we made while we still voted.
    pub fn recall(&mut self, trust: &Trust, statement: BallotStatement) {
        self.stale |= self.tally.record(trust.node, statement);
    }

    pub fn allow_for_forgotten_votes(&mut self) {
        self.may_have_forgotten = true;
        self.stale = true;
    }

    pub fn doubt_blocking_sets(&mut self) {
        self.doubts_blocking_sets = true;
    }

    pub fn doubts_blocking_sets(&self) -> bool {
        self.doubts_blocking_sets
    }

    pub fn touch(&mut self) {
        self.stale = true;
    }

    /// Opens ballot 1, unless some ballot is open already.
    pub fn open(&mut self, trust: &Trust, value: Value) {
        if self.own.is_none() {
            self.say(trust, opening(value));
        }
    }

    pub fn set_composite(&mut self, value: Value) {
        self.composite = Some(value);
    }

    /// Applies the first rule that has something to say, until none has.
    pub fn run(&mut self, trust: &Trust, validated: &BTreeSet<Value>, now_ms: u64) {
        if !self.stale {
            return;
        }
        let is_leaderless = !self.timing.is_led();
        while let Some(next) = self
            .accept_prepared(trust, validated)
            .or_else(|| self.confirm_prepared(trust, validated))
            .or_else(|| self.vote_early(trust, validated))
            .or_else(|| self.accept_commit(trust))
            .or_else(|| self.confirm_commit(trust))
            .or_else(|| is_leaderless.then(|| self.catch_up(trust, now_ms))?)
        {
            self.say(trust, next);
        }
        if is_leaderless {
            self.arm_timer(trust, now_ms);
        }
        self.stale = false;
    }

    fn say(&mut self, trust: &Trust, statement: BallotStatement) {
        let counter = statement.ballot().counter;
        if counter != self.counter() {
            self.deadline = None;
        }
        if (2..INFINITY).contains(&counter) {
            self.passed_first_ballot = true;
            self.paths.insert(Path::CounterAboveOne);
        }
        self.own = Some(statement);
        self.record(trust, trust.node, statement);
        self.stale = true;
    }
}

fn opening(value: Value) -> BallotStatement {
    let ballot = Ballot { counter: 1, value };
    Prepare {
        ballot,
        prepared: None,
        prepared_prime: None,
        commit_counter: 0,
        high_counter: 0,
    }
}
