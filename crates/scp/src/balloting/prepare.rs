//! Preparing: making sure that no lower ballot with another value can be committed, and then voting to commit.

use std::collections::BTreeSet;

use trellis_quorum::NodeSet;

use super::{Balloting, opening};
use crate::BallotStatement::{Confirm, Externalize, Prepare};
use crate::trust::{Grounds, Trust};
use crate::{Ballot, BallotStatement, INFINITY, Path, Value};

impl Balloting {
    /// The highest ballot that we can newly accept as prepared, and why.
    fn next_to_accept(
        &mut self,
        trust: &Trust,
        validated: &BTreeSet<Value>,
    ) -> Option<(Ballot, Grounds)> {
        self.awaited.clear();
        let (cap, is_new) = (self.counter_cap(), |ballot: &Ballot| {
            self.would_report(*ballot)
        });
        for ballot in self.tally.ballots_up_to(cap, is_new) {
            let votes = |said: &BallotStatement| said.votes_prepare(ballot);
            let is_early_vote = self.tally.has_early_vote(ballot);
            // All that counts toward confirming counts here too. Otherwise a quorum that does not block us could make us
            // confirm a ballot that we have not accepted, while we still hold a lock that it aborts.
            let implies_vote = |said: &BallotStatement| {
                votes(said)
                    || said.implies_prepared(ballot)
                    || is_early_vote && said.abandons_first_counter()
            };
            let Some(grounds) = self
                .tally
                .grounds(trust, implies_vote, |s| s.implies_prepared(ballot))
                .or(self
                    .is_lock_credible(trust, ballot)
                    .then_some(Grounds::BlockingSet))
            else {
                continue;
            };
            // What is only implied holds of any value. To accept one that a liar made up would let it be confirmed.
            let is_stated = self
                .tally
                .grounds(trust, votes, |s| s.accepts_prepare(ballot))
                .is_some_and(|stated| stated == Grounds::Quorum || !self.doubts_blocking_sets);
            if is_stated || validated.contains(&ballot.value) {
                if !is_stated && is_early_vote && grounds == Grounds::Quorum {
                    self.paths.insert(Path::EarlyVotePrepared);
                }
                return Some((ballot, grounds));
            }
            self.awaited.push(ballot.value);
        }
        None
    }

    /// The highest counter at which we accept a ballot as prepared. That aborts all other values below it, so a
    /// doubtful word is taken only as far as the round that we are in, and a later round can always get past it.
    fn counter_cap(&self) -> u32 {
        if self.doubts_blocking_sets {
            self.counter().max(self.lowest_open_counter).max(1)
        } else {
            INFINITY
        }
    }

    /// Whether the word of those who vote to commit `ballot` does for a blocking set's. Their lock may rest on statements
    /// that are lost for good, and the rest of us would then never learn of it.
    fn is_lock_credible(&self, trust: &Trust, ballot: Ballot) -> bool {
        let is_earlier = ballot.counter < self.counter();
        if !is_earlier && ballot.counter != INFINITY {
            return false;
        }
        let counters = ballot.counter..=ballot.counter;
        let locked = self
            .tally
            .who(|said| said.votes_commit(ballot.value, &counters));
        let may_rest_on_us = self.may_have_forgotten && self.lock().is_none() && is_earlier;
        !locked.is_empty()
            && (may_rest_on_us || ballot.counter > 1 && self.are_all_that_is_left(trust, locked))
    }

    /// Whether `nodes` make a quorum with those who have dropped out of the slot, while the rest make one of ours. The two
    /// share nobody else. So `nodes` cannot all be lying, or they could fork the network anyway.
    pub fn are_all_that_is_left(&self, trust: &Trust, nodes: NodeSet) -> bool {
        let led_rounds = self.led_rounds();
        if led_rounds == 0 || self.counter() <= led_rounds {
            return false;
        }
        let active = self
            .tally
            .who(|said| said.ballot().counter >= self.counter());
        // A liar that needs nobody is a quorum by itself, and shows nothing by that.
        let others_quorum = trust.greatest_quorum(&((trust.counted - active) | nodes));
        trust.is_quorum(&active, &NodeSet::EMPTY) && !(others_quorum - nodes).is_empty()
    }

    pub(super) fn accept_prepared(
        &mut self,
        trust: &Trust,
        validated: &BTreeSet<Value>,
    ) -> Option<BallotStatement> {
        let (accepted, grounds) = self.next_to_accept(trust, validated)?;
        if grounds == Grounds::BlockingSet {
            self.paths.insert(Path::PrepareAcceptedByBlockingSet);
        }
        // Without a ballot we could not tell anyone, and others may need to hear. Any value will do for safety.
        let mut next = self.own.unwrap_or(opening(accepted.value));
        if let Confirm {
            prepared_counter, ..
        } = &mut next
        {
            *prepared_counter = accepted.counter;
        }
        if let Prepare {
            ballot,
            prepared,
            prepared_prime,
            commit_counter,
            high_counter,
        } = &mut next
        {
            let lower = (*prepared).min(Some(accepted));
            *prepared = (*prepared).max(Some(accepted));
            if lower
                .zip(*prepared)
                .is_some_and(|(lower, higher)| higher.outranks(lower))
            {
                *prepared_prime = lower;
                self.paths.insert(Path::PreparedPrimeSet);
            }
            if *commit_counter != 0
                && accepted.aborts(Ballot {
                    counter: (*high_counter).max(1),
                    ..*ballot
                })
            {
                *commit_counter = 0;
                self.paths.insert(Path::CommitVoteWithdrawn);
            }
        }
        Some(next)
    }

    /// Whether accepting `candidate` as prepared would show in our statement.
    fn would_report(&self, candidate: Ballot) -> bool {
        match self.own {
            None => true,
            Some(own @ Prepare { prepared_prime, .. }) => {
                !own.accepts_prepare(candidate)
                    && prepared_prime.is_none_or(|prime| !prime.outranks(candidate))
            }
            Some(own @ Confirm { ballot, .. }) => {
                candidate.value == ballot.value && !own.accepts_prepare(candidate)
            }
            Some(Externalize { .. }) => false,
        }
    }

    fn raise_confirmed_prepared(&mut self, trust: &Trust, validated: &BTreeSet<Value>) {
        // What a quorum has accepted, we have accepted by now, so nothing higher can pass.
        let accepted = self.highest_accepted();
        let higher = self
            .tally
            .ballots(|ballot| self.confirmed_prepared < Some(*ballot) && Some(*ballot) <= accepted);
        for ballot in higher {
            if !self
                .tally
                .quorum_says(trust, |s| s.implies_prepared(ballot))
            {
                continue;
            }
            // What is only implied holds of any value, also of one that a liar made up.
            if validated.contains(&ballot.value)
                || self.tally.quorum_says(trust, |s| s.accepts_prepare(ballot))
            {
                self.confirmed_prepared = Some(ballot);
                return;
            }
            self.awaited.push(ballot.value);
        }
    }

    /// Confirms the highest ballot that a quorum has prepared, moves up to it, and votes to commit it if we may.
    pub(super) fn confirm_prepared(
        &mut self,
        trust: &Trust,
        validated: &BTreeSet<Value>,
    ) -> Option<BallotStatement> {
        let own @ Prepare {
            ballot: old,
            prepared,
            prepared_prime,
            mut commit_counter,
            mut high_counter,
        } = self.own?
        else {
            return None;
        };
        self.raise_confirmed_prepared(trust, validated);
        let high = self.confirmed_prepared?;

        // We stand on one value at counter 1, and have voted to abort all others there.
        let ballot = if high.counter > 1 { old.max(high) } else { old };
        // If the values differ, what we last confirmed for our own still stands. Dropping it would look like old news.
        // While we vote to commit, raising `high_counter` is one more such vote.
        let is_open = high.counter >= self.lowest_open_counter;
        if ballot.value == high.value && (commit_counter == 0 || is_open) {
            high_counter = high.counter;
        }
        // Voting to prepare our own ballot was a vote to abort those below it, so commit can start no lower.
        let may_commit = high.covers(old) && !own.prepared().any(|prepared| prepared.aborts(high));
        if commit_counter == 0 && may_commit && is_open {
            if validated.contains(&high.value) {
                commit_counter = old.counter;
            } else {
                self.paths.insert(Path::CommitVoteAwaitedBody);
            }
        }
        Some(Prepare {
            ballot,
            prepared,
            prepared_prime,
            commit_counter,
            high_counter,
        })
        .filter(|next| *next != own)
    }
}
