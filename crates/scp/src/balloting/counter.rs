//! Leaving a ballot for a higher counter, in step with the others.

use super::{Balloting, Phase, opening};
use crate::BallotStatement::{Confirm, Externalize, Prepare};
use crate::trust::Trust;
use crate::{Ballot, BallotStatement, INFINITY, Path, Value};

const FIRST_CEILING: u32 = 1000;

/// The highest counter that we move to of our own accord. It rises by one a second, so nobody can use up the counters.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ceiling {
    first: u32,
    since_ms: u64,
}

impl Ceiling {
    pub fn new(counter: u32, now_ms: u64) -> Ceiling {
        Ceiling {
            first: counter.max(FIRST_CEILING),
            since_ms: now_ms,
        }
    }

    fn at(self, now_ms: u64) -> u32 {
        let seconds = now_ms.saturating_sub(self.since_ms) / 1000;
        self.first
            .saturating_add(seconds.try_into().unwrap_or(INFINITY))
    }
}

impl Balloting {
    /// The lowest counter at which those ahead of us no longer block us, if they do now.
    pub(super) fn counter_of_blockers(&self, trust: &Trust) -> Option<u32> {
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
        // To come to a led ballot with a value of our own choice would spoil it. We wait for its leader's word, or
        // for our timer.
        let has_choice = self.phase() == Phase::Prepare && self.confirmed_prepared.is_none();
        let counter = self
            .counter_of_blockers(trust)
            .filter(|counter| !(has_choice && self.is_led(*counter)))?;
        let next = self.bumped(counter, None, now_ms)?;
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
        match self.bumped(self.counter_after_timeout(), None, now_ms) {
            Some(next) => self.say(trust, next),
            // At the ceiling: the next run of the rules sets the timer again.
            None => self.stale = true,
        }
    }

    /// Our statement at `counter`, or as near to it as the ceiling allows, if that is a step up.
    pub(super) fn bumped(
        &self,
        counter: u32,
        offered: Option<Value>,
        now_ms: u64,
    ) -> Option<BallotStatement> {
        let counter = Some(counter.min(self.ceiling.at(now_ms)))
            .filter(|counter| *counter > self.counter())?;
        let mut next = self.own.or(offered.map(opening))?;
        match &mut next {
            Prepare {
                ballot,
                high_counter,
                ..
            } => {
                let high = self.confirmed_prepared;
                let value = high
                    .map(|high| high.value)
                    .or(offered)
                    .or(self.composite)
                    .unwrap_or(ballot.value);
                *ballot = Ballot { counter, value };
                *high_counter = high.map_or(0, |high| high.counter);
            }
            Confirm { ballot, .. } => ballot.counter = counter,
            Externalize { .. } => return None,
        }
        Some(next)
    }
}
