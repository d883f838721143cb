//! What a dispatcher asks its caller to do, and what comes of that.

use trellis_ledger::{Hash, Payment};

/// A request to make. Nodes go by their places in the caller's list. Each must be answered, if only with a failure.
#[derive(Clone, Debug)]
pub enum Errand {
    /// Submit the append, and call `on_offer`.
    Offer {
        /// Where to.
        node: usize,
        /// The append's id.
        id: Hash,
        /// The append.
        payment: Payment,
        /// Which copy it is.
        why: Why,
    },
    /// Ask for the appends' progress, and call `on_progress`.
    Ask {
        /// The lookout.
        node: usize,
        /// The appends' ids.
        ids: Vec<Hash>,
    },
}

/// Why an append is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Why {
    /// No node has taken it on yet.
    First,
    /// No lookout has seen its packer pass it on in time.
    Second,
    /// No ledger has taken it in twice the time that the last one took.
    Again,
}

/// What came of an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered {
    /// The node says that it has it.
    Taken,
    /// The node said no, or could not be reached.
    Refused,
    /// It may only be slow, so its lookout decides.
    Unanswered,
}
