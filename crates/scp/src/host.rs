//! What a slot needs from the node that runs it, and what it gives back to be sent.

use trellis_quorum::{NodeId, NodeSet};

use crate::{Certificate, Signature, Signed, Statement, Value};

/// Keys and bodies. Every signature must be bound to the network and the slot.
pub trait Host {
    fn sign(&mut self, statement: Statement) -> Signature;

    /// For each statement, whether its node signed it.
    fn verify(&mut self, statements: &[Signed]) -> Vec<bool>;

    fn validity(&self, value: Value) -> Validity;

    /// Whether the value claims a result that others will need proof of, and we have worked out that result ourselves.
    fn must_attest(&self, value: Value) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Validity {
    /// We lack the value's body, or it breaks a rule.
    Unusable,
    /// The body is valid and on disk, but its close time is ahead of our clock, or we have not found its outcome right. That
    /// bars only a new value. One with a prepare certificate has passed a quorum's checks, and may be the only value that the slot can still decide.
    Early,
    Valid,
}

/// Nothing may be sent until [`Slot::saved`](crate::Slot::saved) is on disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Statement(Audience, Signed),
    Certificate(Audience, Certificate),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    Everyone,
    /// The nodes whose quorums may include us.
    Dependents,
    Only(NodeSet),
}

impl Audience {
    pub(crate) fn one(node: NodeId) -> Audience {
        Audience::Only(NodeSet::EMPTY.with(node))
    }
}
