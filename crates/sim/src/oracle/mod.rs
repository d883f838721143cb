//! The promises, checked against everything that a node does. Only intertwined nodes are held to them.

mod accounts;
mod answers;
mod chain;
mod listing;
mod maps;
mod steps;
mod votes;

use std::fmt;

pub use accounts::{AccountModel, Fact, Obstacle, facts_of, growth_of, transfer_as_payment};
pub use answers::Answers;
pub use chain::ChainModel;
pub use listing::Listings;
pub use maps::{MOST_EDITED_NODES, Maps};
pub use steps::{Rules, Steps};
pub use votes::Votes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// No two nodes close different ledgers at one sequence.
    Agreement,
    /// What a node has confirmed, sealed or stated survives any crash.
    Durability,
    /// A ledger applies the payments that the rules allow and no others, so each output is spent once at most. A transfer
    /// settles whole, once, and only by its parties' consent, and each of them gets one result.
    Money,
    /// Ledgers are served in order, and a node never goes backward.
    Order,
    /// No ledger closes without a quorum behind it.
    Quorum,
    /// Final answers and reads are true.
    Answer,
    /// An honest node signs only what the rules allow. So it never contradicts itself, and is never accused of it.
    Consistency,
    /// The trust map changes only by an edit that its firm signed and a quorum endorsed, and keeps its margins.
    Trust,
    /// An honest leader lists only what a quorum has acknowledged, and no lane's behaviour gets it passed over.
    Listing,
    /// Nothing but its own disk stops a node, and nothing makes it spin or send without bound.
    Survival,
    /// Once a quorum is whole again, it confirms payments.
    Progress,
    /// No firm waits for what others send, and no payment is refused while there is room for it.
    Fairness,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broken {
    pub promise: Promise,
    pub what: String,
}

pub type Verdict = Result<(), Broken>;

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

macro_rules! ensure {
    ($holds:expr, $promise:ident, $($what:tt)+) => {
        if !$holds {
            let promise = $crate::Promise::$promise;
            return Err($crate::Broken { promise, what: format!($($what)+) });
        }
    };
}

pub(crate) use ensure;
