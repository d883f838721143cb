//! What the ballot protocol offers to [leader rotation](crate::rotation): moving to a ballot that a leader names.
//!
//! A node is *locked* on a value while it has a vote to commit that value which it has not accepted as aborted. The
//! lock is the only limit that SCP's safety puts on the value of the next ballot.

use std::collections::BTreeSet;

use trellis_quorum::NodeSet;

use super::{Balloting, opening};
use crate::BallotStatement::{Confirm, Externalize, Prepare};
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, Path, Value};

impl Balloting {
    /// From now on we cast no new commit vote below `counter`, so the locks that its leader must respect stop changing.
    pub fn close_counters_below(&mut self, counter: u32) {
        self.stale |= self.doubts_blocking_sets && counter > self.lowest_open_counter;
        self.lowest_open_counter = counter.max(self.lowest_open_counter);
    }

    /// Votes to prepare `next`, unless we are that far already or are locked on another value. Returns whether we did.
    pub fn vote(&mut self, trust: &Trust, next: Ballot) -> bool {
        if next.counter <= self.counter() || self.lock().is_some_and(|value| value != next.value) {
            return false;
        }
        let mut statement = self.own.unwrap_or(opening(next.value));
        match &mut statement {
            Prepare {
                ballot,
                commit_counter: 0,
                high_counter,
                ..
            } => {
                let high = self.confirmed_prepared;
                if high.is_some_and(|high| high.value != next.value) {
                    self.paths.insert(Path::PreparedValueLeft);
                }
                *ballot = next;
                *high_counter = high
                    .filter(|high| high.value == next.value)
                    .map_or(0, |high| high.counter);
            }
            Prepare { ballot, .. } | Confirm { ballot, .. } => *ballot = next,
            Externalize { .. } => return false,
        }
        self.say(trust, statement);
        true
    }

    pub(super) fn lock(&self) -> Option<Value> {
        let own = self.own?;
        own.commit_boundaries().next().map(|_| own.ballot().value)
    }

    /// The value that we, or a blocking set, voted to commit at `counter`.
    pub fn locked_at(&self, trust: &Trust, counter: u32) -> Option<Value> {
        let value = self.confirmed_prepared?.value;
        let is_locked = |said: &BallotStatement| said.votes_commit(value, &(counter..=counter));
        let is_known = self.own.as_ref().is_some_and(is_locked)
            || trust.is_blocking(&self.tally.who(is_locked));
        is_known.then_some(value)
    }

    /// The value to try when the choice is ours and must not be a fresh one: that of our lock, or of the highest
    /// ballot confirmed as prepared, since every lock on another value will be released; or else nomination's.
    pub fn inherited_value(&self) -> Option<Value> {
        self.lock()
            .or(self.confirmed_prepared.map(|high| high.value))
            .or(self.composite)
    }

    /// The same for a leader. It also carries on a value that it has only accepted as prepared, which others may have
    /// confirmed.
    pub fn value_to_lead_with(&self, validated: &BTreeSet<Value>) -> Option<Value> {
        let accepted = self.highest_accepted().filter(|accepted| {
            self.confirmed_prepared.is_none()
                && self.lock().is_none()
                && validated.contains(&accepted.value)
        });
        accepted
            .map(|accepted| accepted.value)
            .or(self.inherited_value())
    }

    pub fn highest_accepted(&self) -> Option<Ballot> {
        self.own?.prepared().next()
    }

    /// The value of a ballot at `counter` that a blocking set stands on. Some honest node follows that leader, even if
    /// our schedule has another.
    pub fn backed_by_blocking_set(&self, trust: &Trust, counter: u32) -> Option<Value> {
        let ballots = self.tally.ballots(|ballot| ballot.counter == counter);
        ballots
            .into_iter()
            .find(|ballot| trust.is_blocking(&self.tally.who(|other| other.ballot() == *ballot)))
            .map(|ballot| ballot.value)
    }

    /// Whether so many have gone another way that our ballot can no longer be committed. Liars alone are too few.
    pub fn is_lost(&self, trust: &Trust) -> bool {
        let Some(own @ Prepare { ballot, .. }) = self.own else {
            return false;
        };
        let counters = ballot.counter..=ballot.counter;
        let gone = self.tally.who(|other| {
            if own.accepts_prepare(ballot) {
                // Those below a prepared ballot will come up to it, unless they are at counter 1 with it.
                let stays_away = other.ballot() > ballot || other.ballot().aborts(ballot);
                stays_away && !other.votes_commit(ballot.value, &counters)
            } else {
                other.ballot().counter >= ballot.counter && !other.votes_prepare(ballot)
            }
        });
        !gone.is_empty() && !trust.is_quorum(&(trust.counted - gone), &NodeSet::EMPTY)
    }

    /// Those who have accepted a commit of `value`.
    pub fn committed_to(&self, value: Value) -> NodeSet {
        self.tally.who(|said| said.accepted_commit() == Some(value))
    }

    pub fn externalized_nodes(&self) -> NodeSet {
        self.tally.externalized()
    }
}
