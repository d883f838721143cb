//! What a gateway asks its writer for, once it has checked the request's form, screened it, and found its price.

use trellis_ledger::accounts::{Terms, Transfer};

use crate::records::{
    Cancellation, Chunk, Controls, Credit, Hold, Order, Profile, Reason, Refusal, Setting, Trade,
    Verdict,
};
use crate::values::Text;

#[derive(Clone, Debug)]
pub enum Request {
    Base(Chunk),
    /// With the firm's own parts as the desk and as the payee's firm. There are `terms` unless all money stays in the account.
    /// Their expiry is cut to the writer's lifetime, so give one only for a quote.
    Order {
        order: Box<Order>,
        trade: Option<Trade>,
        credit: Option<Credit>,
        terms: Option<Terms>,
    },
    /// A partner's transfer, as that partner describes it, with this firm's parts in it.
    Authorize {
        transfer: Transfer,
        trade: Option<Trade>,
        credit: Option<Credit>,
    },
    Cancel(Cancellation),
    /// For a reason that the books cannot see, such as a desk's price.
    Refuse(Refusal),
    Hold(Hold),
    Verdict(Verdict),
    /// `since` is the books' last ledger when the request came. It is never `Done`: answer it once its append is posted.
    Change {
        change: Change,
        since: u64,
    },
}

/// What has no idempotency key, and replaces what was there.
#[derive(Clone, Debug)]
pub enum Change {
    Customer(Profile),
    Controls(Controls),
    Erasure(Text),
    Setting(Setting),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It is in this append. Ask again once that is posted or given up.
    Recorded,
    /// Ask again after the next posting.
    Wait,
    /// The posted books have its answer.
    Done,
    /// It waits for a review.
    Held,
    /// Its row has changed since it came, so it might undo a change that was answered. Nothing is recorded.
    Overtaken,
    /// It has no idempotency key, so nothing is recorded.
    Declined(Reason),
    /// Its parts do not add up to its transfer's moves, or no ledger could take it.
    Malformed,
}
