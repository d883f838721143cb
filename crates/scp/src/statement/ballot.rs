//! The ballot stream.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Insane, Value};

/// The counter of a node that will never change its value again.
pub const INFINITY: u32 = u32::MAX;

/// Ordered by counter, then by value. Counters start at 1.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Ballot {
    pub counter: u32,
    pub value: Value,
}

impl Ballot {
    /// Whether preparing `self` prepares `other` too (the paper's `other ≲ self`).
    pub(crate) fn covers(self, other: Ballot) -> bool {
        self.value == other.value && self.counter >= other.counter
    }

    /// Whether `self` is the higher ballot, and has another value.
    pub(crate) fn outranks(self, other: Ballot) -> bool {
        self.value != other.value && self > other
    }

    /// Whether preparing `self` aborts `other`. At counter 1 the order of values plays no part: each aborts the rest.
    pub(crate) fn aborts(self, other: Ballot) -> bool {
        self.value != other.value && (self > other || other.counter == 1)
    }
}

/// A lone counter goes with the value of `ballot`, and 0 stands for none. The derived order is only for use as a key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum BallotStatement {
    Prepare {
        /// The ballot that the sender votes to prepare (b).
        ballot: Ballot,
        /// The highest ballot accepted as prepared (p).
        prepared: Option<Ballot>,
        /// The highest such ballot with another value than `prepared` (p').
        prepared_prime: Option<Ballot>,
        /// The sender votes to commit from this counter up to `high_counter` (c). An *early* vote is for counter 1
        /// alone, and has a `high_counter` of 0.
        commit_counter: u32,
        /// The highest counter confirmed as prepared (h).
        high_counter: u32,
    },
    /// The sender has accepted commit from `commit_counter` to `high_counter`, and is bound to this value for good.
    Confirm {
        ballot: Ballot,
        prepared_counter: u32,
        commit_counter: u32,
        high_counter: u32,
    },
    /// The sender has confirmed commit from `commit` to `high_counter`.
    Externalize { commit: Ballot, high_counter: u32 },
}

use BallotStatement::{Confirm, Externalize, Prepare};

impl BallotStatement {
    pub(crate) fn check(&self) -> Result<(), Insane> {
        if self.ballots().any(|ballot| ballot.counter == 0) {
            return Err(Insane::ZeroCounter);
        }
        let in_order = match *self {
            Prepare {
                ballot,
                prepared,
                prepared_prime,
                commit_counter,
                high_counter,
            } => {
                if prepared_prime
                    .is_some_and(|prime| !prepared.is_some_and(|prepared| prepared.outranks(prime)))
                {
                    return Err(Insane::PreparedPrime);
                }
                let prepared_counter = prepared.map_or(0, |prepared| prepared.counter);
                match self.early_vote() {
                    Some(first) => self.accepts_prepare(first),
                    None => [
                        commit_counter,
                        high_counter,
                        prepared_counter.min(ballot.counter),
                    ]
                    .is_sorted(),
                }
            }
            Confirm {
                ballot,
                commit_counter,
                high_counter,
                ..
            } => [1, commit_counter, high_counter, ballot.counter].is_sorted(),
            Externalize {
                commit,
                high_counter,
            } => commit.counter <= high_counter,
        };
        if in_order {
            Ok(())
        } else {
            Err(Insane::CounterOrder)
        }
    }

    /// The ballot that the sender stands on.
    pub(crate) fn ballot(&self) -> Ballot {
        match *self {
            Prepare { ballot, .. } | Confirm { ballot, .. } => ballot,
            Externalize { commit, .. } => Ballot {
                counter: INFINITY,
                ..commit
            },
        }
    }

    /// The ballots written out in the statement.
    pub(crate) fn ballots(&self) -> impl Iterator<Item = Ballot> + use<> {
        let ballots = match *self {
            Prepare {
                ballot,
                prepared,
                prepared_prime,
                ..
            } => [Some(ballot), prepared, prepared_prime],
            Confirm { ballot, .. } | Externalize { commit: ballot, .. } => {
                [Some(ballot), None, None]
            }
        };
        ballots.into_iter().flatten()
    }

    pub(crate) fn accepted_commit(&self) -> Option<Value> {
        (!matches!(self, Prepare { .. })).then(|| self.ballot().value)
    }

    /// The highest ballots that the sender has accepted as prepared.
    pub(crate) fn prepared(&self) -> impl Iterator<Item = Ballot> + use<> {
        let ballots = match *self {
            Prepare {
                prepared,
                prepared_prime,
                ..
            } => [prepared, prepared_prime],
            Confirm {
                prepared_counter: 0,
                ..
            } => [None, None],
            Confirm {
                ballot,
                prepared_counter,
                ..
            } => [
                Some(Ballot {
                    counter: prepared_counter,
                    ..ballot
                }),
                None,
            ],
            Externalize { .. } => [Some(self.ballot()), None],
        };
        ballots.into_iter().flatten()
    }

    /// The highest ballot that the sender votes to prepare.
    pub(crate) fn preparing(&self) -> Ballot {
        match *self {
            Prepare { ballot, .. } => ballot,
            _ => Ballot {
                counter: INFINITY,
                ..self.ballot()
            },
        }
    }

    pub(crate) fn accepts_prepare(&self, ballot: Ballot) -> bool {
        self.prepared().any(|prepared| prepared.covers(ballot))
    }

    /// Whether the sender has accepted as aborted all that preparing `ballot` would abort. A statement shows only two
    /// prepared ballots, but those two between them abort everything below the second, whatever its value.
    pub(crate) fn implies_prepared(&self, ballot: Ballot) -> bool {
        self.accepts_prepare(ballot) || self.prepared().nth(1) >= Some(ballot)
    }

    /// The highest ballot that the sender says it has confirmed as prepared, while it is still preparing.
    pub(crate) fn confirmed_prepared(&self) -> Option<Ballot> {
        match *self {
            Prepare {
                ballot,
                high_counter: counter @ 1..,
                ..
            } => Some(Ballot { counter, ..ballot }),
            _ => None,
        }
    }

    /// The ballot at counter 1 that the sender votes to commit without saying that it has confirmed it as prepared.
    pub(crate) fn early_vote(&self) -> Option<Ballot> {
        match *self {
            Prepare {
                ballot,
                commit_counter: 1,
                high_counter: 0,
                ..
            } => Some(Ballot {
                counter: 1,
                ..ballot
            }),
            _ => None,
        }
    }

    /// Whether the sender has left counter 1 and has no commit vote. It will never cast one at that counter, so it
    /// votes to abort all ballots there, which is to prepare any of them.
    pub(crate) fn abandons_first_counter(&self) -> bool {
        matches!(*self, Prepare { ballot, commit_counter: 0, .. } if ballot.counter > 1)
    }

    /// Here and for commit, having accepted counts as a vote.
    pub(crate) fn votes_prepare(&self, ballot: Ballot) -> bool {
        self.preparing().covers(ballot) || self.accepts_prepare(ballot)
    }

    /// A node that is bound to a value has no reason to mind at which counter others commit it.
    pub(crate) fn votes_commit(&self, value: Value, counters: &RangeInclusive<u32>) -> bool {
        match *self {
            _ if self.ballot().value != value => false,
            Prepare {
                commit_counter,
                high_counter,
                ..
            } => spans(commit_counter, high_counter.max(1), counters),
            Confirm { .. } | Externalize { .. } => true,
        }
    }

    /// An EXTERNALIZE holds at every counter, so that a seal, which names none, can stand in for one.
    pub(crate) fn accepts_commit(&self, value: Value, counters: &RangeInclusive<u32>) -> bool {
        match *self {
            _ if self.ballot().value != value => false,
            Prepare { .. } => false,
            Confirm {
                commit_counter,
                high_counter,
                ..
            } => spans(commit_counter, high_counter, counters),
            Externalize { .. } => true,
        }
    }

    /// The counters at which the sender's stand on commit begins or ends.
    pub(crate) fn commit_boundaries(&self) -> impl Iterator<Item = u32> + use<> {
        let boundaries = match *self {
            Prepare {
                commit_counter: 0, ..
            } => [0; 3],
            Prepare {
                commit_counter,
                high_counter,
                ..
            }
            | Confirm {
                commit_counter,
                high_counter,
                ..
            } => [commit_counter, high_counter, 0],
            Externalize {
                commit,
                high_counter,
            } => [commit.counter, high_counter, INFINITY],
        };
        boundaries.into_iter().filter(|counter| *counter != 0)
    }

    /// Whether an honest sender made `self` after `other`.
    pub(crate) fn supersedes(&self, other: &BallotStatement) -> bool {
        match (*self, *other) {
            // Only the stand-in for a seal gives way, to the real thing.
            (Externalize { commit, .. }, Externalize { commit: held, .. }) => {
                held.counter == INFINITY && commit != held && commit.value == held.value
            }
            (Externalize { .. }, _) | (Confirm { .. }, Prepare { .. }) => true,
            (_, Externalize { .. }) | (Prepare { .. }, Confirm { .. }) => false,
            _ => self.progress() > other.progress(),
        }
    }

    /// Rises with every statement within one phase. A commit vote comes after its absence; an accepted range widens.
    fn progress(&self) -> impl Ord + use<> {
        let mut prepared = self.prepared();
        let (high_counter, voted_from, accepted_from) = match *self {
            Prepare {
                commit_counter,
                high_counter,
                ..
            } => (high_counter, commit_counter, 0),
            Confirm {
                commit_counter,
                high_counter,
                ..
            } => (high_counter, 0, commit_counter),
            Externalize { .. } => (INFINITY, 0, 0),
        };
        (
            self.ballot(),
            prepared.next(),
            prepared.next(),
            high_counter,
            voted_from,
            Reverse(accepted_from),
        )
    }

    /// Whether an honest node could go from `self` to `later`. In doubt it could, as a no is held against the sender.
    pub(crate) fn may_precede(&self, later: &BallotStatement) -> bool {
        if self
            .accepted_commit()
            .is_some_and(|value| later.accepted_commit() != Some(value))
        {
            return false;
        }
        match (*self, *later) {
            (
                Prepare {
                    ballot: from,
                    prepared: had,
                    ..
                },
                Prepare {
                    ballot: to,
                    prepared: has,
                    high_counter,
                    ..
                },
            ) => {
                // Within a counter, the value changes only to follow a ballot that is confirmed as prepared.
                let may_move =
                    from == to || from.counter != to.counter || high_counter == to.counter;
                !self.supersedes(later) && had <= has && may_move
            }
            _ => !self.supersedes(later),
        }
    }
}

fn spans(low: u32, high: u32, counters: &RangeInclusive<u32>) -> bool {
    low != 0 && low <= *counters.start() && *counters.end() <= high
}
