//! What a client is told about a payment. A wrong final answer makes someone pay twice.

use trellis_ledger::Rejection;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Final. Its outputs are numbered on from `first_output`.
    Confirmed {
        ledger: u64,
        first_output: u64,
    },
    /// Final: no ledger has taken it, and none will.
    Rejected(Rejection),
    /// Final: no ledger has taken it, and by the close times it is too late for any to.
    Expired,
    /// This node has taken it on.
    Pending,
    /// This node cannot tell. A node that keeps indexes can.
    Unknown,
    TryLater(TryLater),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TryLater {
    #[error("this node is starting or catching up; try another")]
    NotInSync,
    #[error("this node is overloaded; try again shortly")]
    Overloaded,
    #[error("this node seems to be cut off from its quorum; try another")]
    Stalled,
    #[error("this node's disk is slow or has hung; try another")]
    SlowDisk,
    #[error("this node has no lane, and reaches no validator that has; try another")]
    NoValidator,
    #[error(
        "another payment that spends output {input} is pending here; try again after the next ledger"
    )]
    InputPending { input: u64 },
    #[error(
        "this account has as many actions pending here as it may; try again after the next ledger"
    )]
    AccountBusy,
    /// The rules refuse it now, but may not later.
    #[error(transparent)]
    NotYet(Rejection),
}

impl Answer {
    /// Whether it says something about the ledgers so far, and so must wait until they are durable.
    pub fn tells_of_ledgers(&self) -> bool {
        match self {
            Answer::Pending => false,
            Answer::TryLater(why) => matches!(why, TryLater::NotYet(_)),
            _ => true,
        }
    }

    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Answer::Confirmed { .. } | Answer::Rejected(_) | Answer::Expired
        )
    }
}

/// How far an append has come, as a node that was not given it sees that. None of these is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Unseen,
    /// It is in a batch that a ledger could take.
    Batched,
    /// A leader has listed that batch in a slot that is still open, or a ledger has accepted the append.
    Listed,
}
