//! Leaving a ballot for a higher counter as published SCP does, where no leader says when.

use super::Balloting;
use crate::BallotStatement::{Confirm, Externalize, Prepare};
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, INFINITY, Path};

impl Balloting {
    /// The lowest counter at which those ahead of us no longer block us, if they do now.
    fn counter_of_blockers(&self, trust: &Trust) -> Option<u32> {
        let reached_by_blockers =
            |counter: &u32| trust.is_blocking(&self.tally.who(|s| s.ballot().counter >= *counter));
        self.tally
            .counters_above(self.counter())
            .into_iter()
            .rev()
            .take_while(reached_by_blockers)
            .last()
    }

    pub(super) fn catch_up(&mut self, trust: &Trust, now_ms: u64) -> Option<BallotStatement> {
        let counter = self.counter_of_blockers(trust)?;
        let next = self.bumped(counter, now_ms)?;
        self.paths.insert(Path::CounterCaughtUp);
        Some(next)
    }

    /// Waiting for a quorum keeps a node that is cut off from running ahead of the rest.
    pub(super) fn arm_timer(&mut self, trust: &Trust, now_ms: u64) {
        let counter = self.counter();
        if self.deadline.is_none()
            && (1..INFINITY).contains(&counter)
            && self
                .tally
                .quorum_says(trust, |s| s.ballot().counter >= counter)
        {
            self.deadline = Some(now_ms.saturating_add(self.timing.ballot_ms(counter)));
        }
    }

    pub fn expire(&mut self, trust: &Trust, now_ms: u64) {
        if self
            .deadline
            .take_if(|deadline| *deadline <= now_ms)
            .is_some()
        {
            self.paths.insert(Path::BallotTimedOut);
            self.bump(trust, now_ms);
        }
    }

    pub(super) fn bump(&mut self, trust: &Trust, now_ms: u64) {
        match self.bumped(self.counter().saturating_add(1), now_ms) {
            Some(next) => self.say(trust, next),
            // At the ceiling: the next run of the rules sets the timer again.
            None => self.stale = true,
        }
    }

    /// Our statement at `counter`, or as near to it as the ceiling allows, if that is a step up.
    fn bumped(&self, counter: u32, now_ms: u64) -> Option<BallotStatement> {
        let counter = Some(counter.min(self.ceiling.at(now_ms)))
            .filter(|counter| *counter > self.counter())?;
        let mut next = self.own?;
        match &mut next {
            Prepare {
                ballot,
                high_counter,
                ..
            } => {
                let high = self.confirmed_prepared;
                let value = self.inherited_value().unwrap_or(ballot.value);
                *ballot = Ballot { counter, value };
                *high_counter = high
                    .filter(|high| high.value == value)
                    .map_or(0, |high| high.counter);
            }
            Confirm { ballot, .. } => ballot.counter = counter,
            Externalize { .. } => return None,
        }
        Some(next)
    }
}
