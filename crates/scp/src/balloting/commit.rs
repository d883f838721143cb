//! Committing: accepting one value for good, and externalizing it once a quorum has done the same.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use super::Balloting;
use crate::BallotStatement::{Confirm, Externalize};
use crate::trust::{Grounds, Trust};
use crate::{Ballot, BallotStatement, Path, Value};

impl Balloting {
    pub(super) fn accept_commit(&mut self, trust: &Trust) -> Option<BallotStatement> {
        let acceptable = |value| {
            let counters = self.tally.top_range(value, |counters| {
                self.commit_grounds(trust, value, counters).is_some()
            });
            Some((value, counters?))
        };
        let (value, counters) = match self.own {
            Some(Externalize { .. }) => return None,
            // This is what rules out a fork: having accepted one value, we never look at another.
            Some(Confirm {
                ballot,
                commit_counter,
                high_counter,
                ..
            }) => acceptable(ballot.value).filter(|(_, new)| {
                (*new.end(), Reverse(*new.start())) > (high_counter, Reverse(commit_counter))
            })?,
            _ => self
                .tally
                .commit_values()
                .into_iter()
                .find_map(acceptable)?,
        };
        if self.commit_grounds(trust, value, &counters) == Some(Grounds::BlockingSet) {
            self.paths.insert(Path::CommitAcceptedByBlockingSet);
        }
        let high = Ballot {
            counter: *counters.end(),
            value,
        };
        let prepared = self
            .own
            .iter()
            .flat_map(BallotStatement::prepared)
            .find(|prepared| prepared.value == value);
        Some(Confirm {
            ballot: self
                .ballot()
                .filter(|ballot| ballot.covers(high))
                .unwrap_or(high),
            prepared_counter: prepared.map_or(0, |prepared| prepared.counter),
            commit_counter: *counters.start(),
            high_counter: high.counter,
        })
    }

    pub(super) fn confirm_commit(&self, trust: &Trust) -> Option<BallotStatement> {
        let Confirm {
            ballot: Ballot { value, .. },
            ..
        } = self.own?
        else {
            return None;
        };
        let counters = self.tally.top_range(value, |counters| {
            self.tally
                .quorum_says(trust, |s| s.accepts_commit(value, counters))
        })?;
        Some(Externalize {
            commit: Ballot {
                counter: *counters.start(),
                value,
            },
            high_counter: *counters.end(),
        })
    }

    fn commit_grounds(
        &self,
        trust: &Trust,
        value: Value,
        counters: &RangeInclusive<u32>,
    ) -> Option<Grounds> {
        let grounds = self.tally.grounds(
            trust,
            |s| s.votes_commit(value, counters),
            |s| s.accepts_commit(value, counters),
        );
        grounds.filter(|grounds| *grounds == Grounds::Quorum || !self.doubts_blocking_sets)
    }
}
