//! What a validator can sign in a slot.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_quorum::NodeId;

/// The hash of a proposal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Value(pub [u8; 32]);

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = self.0[..4].iter();
        bytes.try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// A value in a round. Rounds count from 1.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Ballot {
    pub round: u32,
    pub value: Value,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Statement {
    /// The signer votes in no round below `round` any more. `locked_in` is the round of its last commit vote, or 0 if it
    /// has cast none.
    Request {
        round: u32,
        locked_in: u32,
    },
    /// From the round's leader, this is also the nomination of the value.
    Prepare(Ballot),
    Commit(Ballot),
    Accept(Value),
    /// The signer has accepted this value, and has itself found that it [leads where it says](crate::Host::must_attest).
    /// No rule of the slot counts these. They are for those who must check its result later.
    Attest(Value),
}

/// Of a node's statements of one kind, only the one with the highest round matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Request,
    Prepare,
    Commit,
    Accept,
    Attest,
}

/// A signature, together with whatever else the [`Host`](crate::Host) needs to check it. This crate never looks inside.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 69]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Signed {
    pub node: NodeId,
    pub statement: Statement,
    pub signature: Signature,
}

impl Statement {
    pub fn kind(&self) -> Kind {
        match self {
            Statement::Request { .. } => Kind::Request,
            Statement::Prepare(_) => Kind::Prepare,
            Statement::Commit(_) => Kind::Commit,
            Statement::Accept(_) => Kind::Accept,
            Statement::Attest(_) => Kind::Attest,
        }
    }

    /// An acceptance or an attestation belongs to no round, and has 0.
    pub fn round(&self) -> u32 {
        match *self {
            Statement::Request { round, .. } => round,
            Statement::Prepare(ballot) | Statement::Commit(ballot) => ballot.round,
            Statement::Accept(_) | Statement::Attest(_) => 0,
        }
    }

    pub fn value(&self) -> Option<Value> {
        match *self {
            Statement::Request { .. } => None,
            Statement::Prepare(ballot) | Statement::Commit(ballot) => Some(ballot.value),
            Statement::Accept(value) | Statement::Attest(value) => Some(value),
        }
    }

    pub fn accepted(&self) -> Option<Value> {
        self.value().filter(|_| self.kind() == Kind::Accept)
    }

    /// Whether an honest node could ever sign it.
    pub fn is_well_formed(&self) -> bool {
        match *self {
            Statement::Request { round, locked_in } => round > 1 && locked_in < round,
            Statement::Prepare(ballot) | Statement::Commit(ballot) => ballot.round > 0,
            Statement::Accept(_) | Statement::Attest(_) => true,
        }
    }

    /// Whether no honest node could have signed both in one slot, in either order.
    pub fn contradicts(&self, other: &Statement) -> bool {
        match (*self.min(other), *self.max(other)) {
            (Statement::Request { round, locked_in }, Statement::Commit(ballot)) => {
                locked_in < ballot.round && ballot.round < round
            }
            (a, b) => a != b && (a.kind(), a.round()) == (b.kind(), b.round()),
        }
    }
}
