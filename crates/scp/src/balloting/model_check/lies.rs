//! All that a liar can say.

use crate::{Ballot, BallotStatement, Value};

pub const VALUES: [Value; 2] = [Value([1; 32]), Value([2; 32])];

/// Every sane statement over the two values, with these counters.
pub fn all(counters: Vec<u32>) -> Vec<BallotStatement> {
    let ballots: Vec<Ballot> = pairs(&counters, &VALUES)
        .map(|(counter, value)| Ballot { counter, value })
        .collect();
    let optional: Vec<Option<Ballot>> = ballots.iter().copied().map(Some).chain([None]).collect();
    let mut lies = Vec::new();
    for (ballot, high_counter) in pairs(&ballots, &counters) {
        lies.push(BallotStatement::Externalize {
            commit: ballot,
            high_counter,
        });
        for &commit_counter in &counters {
            for &prepared_counter in &counters {
                lies.push(BallotStatement::Confirm {
                    ballot,
                    prepared_counter,
                    commit_counter,
                    high_counter,
                });
            }
            for (prepared, prepared_prime) in pairs(&optional, &optional) {
                lies.push(BallotStatement::Prepare {
                    ballot,
                    prepared,
                    prepared_prime,
                    commit_counter,
                    high_counter,
                });
            }
        }
    }
    lies.retain(|lie| lie.check().is_ok());
    lies
}

pub fn pairs<A: Copy, B: Copy>(firsts: &[A], seconds: &[B]) -> impl Iterator<Item = (A, B)> {
    firsts
        .iter()
        .flat_map(move |first| seconds.iter().map(move |second| (*first, *second)))
}
