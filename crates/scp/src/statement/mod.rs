//! What nodes say to each other, what it implies, and which of two sayings is the later.

mod ballot;
mod nomination;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

pub use ballot::{Ballot, BallotStatement, INFINITY};
pub use nomination::{MAX_NOMINATED, Nomination};

/// The hash of a proposal. Of several candidates, the greatest goes on the ballot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Value(pub [u8; 32]);

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..4]
            .iter()
            .try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// A node's whole position in a slot. Its parts travel together, so that they need only one signature.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub nomination: Option<Nomination>,
    pub ballot: Option<BallotStatement>,
    /// The highest round that the sender has requested, having given up on those before. It is 0 until it gives up on
    /// the first.
    pub round: u32,
}

/// Why no honest node can have made a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Insane {
    #[error("the statement's sender is not in the trust map")]
    UnknownSender,
    #[error("the statement, or its nomination, says nothing")]
    Empty,
    #[error("the nomination lists more than {MAX_NOMINATED} values")]
    TooManyValues,
    #[error("the nomination lists a value twice")]
    RepeatedValue,
    #[error("a ballot has counter 0")]
    ZeroCounter,
    #[error("the second prepared ballot is not below the first with another value")]
    PreparedPrime,
    #[error("the commit, high, prepared and ballot counters are out of order")]
    CounterOrder,
}

impl Statement {
    /// What a node's seal on a ledger says about that ledger's slot. Its real EXTERNALIZE takes precedence.
    pub fn externalized(value: Value) -> Statement {
        let commit = Ballot {
            counter: INFINITY,
            value,
        };
        Statement {
            nomination: None,
            ballot: Some(BallotStatement::Externalize {
                commit,
                high_counter: INFINITY,
            }),
            round: 0,
        }
    }

    pub fn check(&self) -> Result<(), Insane> {
        if self.nomination.is_none() && self.ballot.is_none() && self.round < 2 {
            return Err(Insane::Empty);
        }
        self.nomination.iter().try_for_each(Nomination::check)?;
        self.ballot.iter().try_for_each(BallotStatement::check)
    }

    /// Every value named, some perhaps more than once.
    pub fn values(&self) -> impl Iterator<Item = Value> {
        let nominated = self
            .nomination
            .iter()
            .flat_map(|nomination| nomination.voted.iter().chain(&nomination.accepted));
        nominated.copied().chain(
            self.ballot
                .iter()
                .flat_map(BallotStatement::ballots)
                .map(|ballot| ballot.value),
        )
    }

    pub fn accepted_commit(&self) -> Option<Value> {
        self.ballot.as_ref()?.accepted_commit()
    }

    /// Whether no honest node could have made both statements in one slot, in either order.
    pub fn contradicts(&self, other: &Statement) -> bool {
        !self.may_precede(other) && !other.may_precede(self)
    }

    /// A missing stream tells nothing, since a statement made from a seal has no nomination.
    fn may_precede(&self, later: &Statement) -> bool {
        let nominations = self.nomination.as_ref().zip(later.nomination.as_ref());
        let ballots = self.ballot.as_ref().zip(later.ballot.as_ref());
        nominations.is_none_or(|(earlier, later)| later.extends(earlier))
            && ballots.is_none_or(|(earlier, later)| earlier.may_precede(later))
    }
}
