//! The latest ballot statement of each node (M).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use trellis_quorum::{NodeId, NodeSet};

use crate::trust::{Grounds, Trust};
use crate::{Ballot, BallotStatement, INFINITY, Value};

/// Nodes are grouped by what they say. They mostly say the same few things, so a question about all of them costs a
/// few set unions.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    senders: BTreeMap<BallotStatement, NodeSet>,
    externalized: NodeSet,
}

impl Tally {
    /// Returns whether the statement was news.
    pub fn record(&mut self, from: NodeId, statement: BallotStatement) -> bool {
        if let Some((&held, senders)) = self
            .senders
            .iter_mut()
            .find(|(_, senders)| senders.contains(from))
        {
            if !statement.supersedes(&held) {
                return false;
            }
            senders.remove(from);
            if senders.is_empty() {
                self.senders.remove(&held);
            }
        }
        self.senders.entry(statement).or_default().insert(from);
        if matches!(statement, BallotStatement::Externalize { .. }) {
            self.externalized.insert(from);
        }
        true
    }

    pub fn externalized(&self) -> NodeSet {
        self.externalized
    }

    pub fn who(&self, says: impl Fn(&BallotStatement) -> bool) -> NodeSet {
        let agreeing = self.senders.iter().filter(|(statement, _)| says(statement));
        agreeing.fold(NodeSet::EMPTY, |all, (_, senders)| all | *senders)
    }

    pub fn quorum_says(&self, trust: &Trust, says: impl Fn(&BallotStatement) -> bool) -> bool {
        trust.is_quorum(&self.who(says), &self.externalized)
    }

    pub fn grounds(
        &self,
        trust: &Trust,
        votes: impl Fn(&BallotStatement) -> bool,
        accepts: impl Fn(&BallotStatement) -> bool,
    ) -> Option<Grounds> {
        trust.grounds(&self.who(votes), &self.who(accepts), &self.externalized)
    }

    /// The ballots that someone is preparing or has prepared (K) and that are of `interest`, highest first.
    pub fn ballots(&self, interest: impl Fn(&Ballot) -> bool) -> Vec<Ballot> {
        self.ballots_up_to(INFINITY, interest)
    }

    /// The same, with each counter lowered to `cap`. To prepare a ballot is to prepare its value at all lower counters.
    pub fn ballots_up_to(&self, cap: u32, interest: impl Fn(&Ballot) -> bool) -> Vec<Ballot> {
        let named = self.senders.keys().flat_map(|statement| {
            statement
                .prepared()
                .chain([statement.preparing()])
                .chain(statement.confirmed_prepared())
                .chain(statement.early_vote())
        });
        let lowered = |ballot: Ballot| Ballot {
            counter: ballot.counter.min(cap),
            ..ballot
        };
        descending(named.map(lowered).filter(interest))
    }

    pub fn has_early_vote(&self, ballot: Ballot) -> bool {
        let mut statements = self.senders.keys();
        statements.any(|statement| statement.early_vote() == Some(ballot))
    }

    /// The values that someone would commit, highest first.
    pub fn commit_values(&self) -> Vec<Value> {
        let committing = self
            .senders
            .keys()
            .filter(|statement| statement.commit_boundaries().next().is_some());
        descending(committing.map(|statement| statement.ballot().value))
    }

    /// The counters above `counter` that nodes stand on, highest first.
    pub fn counters_above(&self, counter: u32) -> Vec<u32> {
        descending(
            self.senders
                .keys()
                .map(|statement| statement.ballot().counter)
                .filter(|other| *other > counter),
        )
    }

    /// The highest range of counters that `passes` for `value`, stretched down as far as it goes. Only the counters
    /// that statements name are tried: a range may be four billion long.
    pub fn top_range(
        &self,
        value: Value,
        passes: impl Fn(&RangeInclusive<u32>) -> bool,
    ) -> Option<RangeInclusive<u32>> {
        let about_value = self
            .senders
            .keys()
            .filter(|statement| statement.ballot().value == value);
        let mut boundaries =
            descending(about_value.flat_map(BallotStatement::commit_boundaries)).into_iter();
        let high = boundaries.find(|high| passes(&(*high..=*high)))?;
        let low = boundaries
            .take_while(|low| passes(&(*low..=high)))
            .last()
            .unwrap_or(high);
        Some(low..=high)
    }
}

fn descending<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items: Vec<T> = items.collect();
    items.sort_unstable_by(|a, b| b.cmp(a));
    items.dedup();
    items
}
