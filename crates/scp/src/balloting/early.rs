//! The early commit vote, which saves a good slot one message delay.
//!
//! A node votes to commit a ballot once it has confirmed it as prepared. That shows two things: no lower ballot can win
//! with another value, and every intact node will learn of this one. Counter 1 has no lower ballots, so there a node
//! votes to commit as soon as it sees a quorum stand on its ballot. Three rules make up for the second thing:
//!
//! 1. A node stands on one value at counter 1, so intact nodes cast early votes for one value at most.
//! 2. Preparing any other value aborts a ballot at counter 1 ([`Ballot::aborts`](crate::Ballot::aborts)). So whatever
//!    is confirmed as prepared either is the value of the early votes, or releases them all.
//! 3. Nodes that leave counter 1 without a commit vote help to prepare a ballot that has an early vote
//!    ([`BallotStatement::abandons_first_counter`]). So the intact nodes confirm it with no help from liars.
//!
//! `docs/safety.md` has the argument, and `journal/four-delays.md` the stall that each rule prevents.

use std::collections::BTreeSet;

use super::Balloting;
use crate::BallotStatement::Prepare;
use crate::trust::Trust;
use crate::{BallotStatement, Path, Value};

impl Balloting {
    pub(super) fn vote_early(
        &mut self,
        trust: &Trust,
        validated: &BTreeSet<Value>,
    ) -> Option<BallotStatement> {
        let Prepare {
            ballot,
            prepared,
            prepared_prime: None,
            commit_counter: 0,
            high_counter: 0,
        } = self.own?
        else {
            return None;
        };
        let is_open = self.timing.is_led() && ballot.counter == 1 && self.lowest_open_counter <= 1;
        if !is_open || prepared != Some(ballot) {
            return None;
        }
        // Accepting the ballot is not enough: votes at later counters can prepare a second value at this one.
        let stands = |said: &BallotStatement| said.ballot() == ballot;
        let has_voted = |said: &BallotStatement| said.votes_commit(ballot.value, &(1..=1));
        self.tally.grounds(trust, stands, has_voted)?;
        if !validated.contains(&ballot.value) {
            self.paths.insert(Path::CommitVoteAwaitedBody);
            return None;
        }
        Some(Prepare {
            ballot,
            prepared,
            prepared_prime: None,
            commit_counter: 1,
            high_counter: 0,
        })
    }
}
