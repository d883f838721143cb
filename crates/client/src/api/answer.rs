//! Submitting payments, and what a client is told about them.

use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, Payment, Rejection};
use utoipa::ToSchema;

use super::ApiError;

/// A request to take on one payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitOne {
    /// The payment's bytes in base64.
    pub payment: String,
}

/// A request to take on many payments. Each gets an answer of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitMany {
    /// Each payment's bytes in base64.
    #[schema(max_items = 4096)]
    pub payments: Vec<String>,
}

impl From<&Payment> for SubmitOne {
    fn from(payment: &Payment) -> SubmitOne {
        SubmitOne {
            payment: payment.to_base64(),
        }
    }
}

/// What a node says of one payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// The payment's id, which does not depend on its signatures.
    pub id: Hash,
    /// The ledger that the answer reflects. Only `try_later` can be without one.
    pub as_of: Option<u64>,
    /// How the payment stands.
    #[serde(flatten)]
    pub status: PaymentStatus,
}

/// `confirmed`, `rejected` and `expired` are final: no honest node ever contradicts them. After any other, send the
/// same bytes again, here or elsewhere; never sign a replacement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum PaymentStatus {
    /// It is in a ledger that is on disk. Its outputs are numbered on from `first_output`.
    Confirmed {
        /// The sequence of that ledger.
        ledger: u64,
        /// The number of the payment's first output.
        first_output: u64,
    },
    /// No ledger has taken it, and none will.
    Rejected {
        /// The rule that it breaks.
        rejection: Rejection,
        /// The same, for people.
        message: String,
    },
    /// No ledger has taken it, and by the close times it is too late for any to.
    Expired,
    /// This node has taken it on.
    Pending,
    /// This node cannot tell. `watchers` names nodes that keep indexes; it is empty if this node searched its own.
    Unknown {
        /// The names of nodes that may know more.
        watchers: Vec<String>,
    },
    /// This node has not taken it on. Send the same bytes again, here or elsewhere.
    TryLater {
        /// Why not.
        reason: Delay,
        /// The same, for people.
        message: String,
    },
}

/// Why a node does not take a payment on now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Delay {
    /// The node is starting or catching up.
    NotInSync,
    /// More payments are arriving than the node can take on.
    Overloaded,
    /// The node sees no ledgers close, so it may be cut off.
    Stalled,
    /// The node cannot put payments into ledgers itself, and reaches no validator that can.
    NoValidator,
    /// Another payment that spends one of its inputs is pending.
    InputPending,
    /// An input does not exist yet, as far as this node knows.
    UnknownInput,
    /// Its expiry is further ahead than the charter's lifetime.
    TooEarly,
    /// An input's owner is frozen by the asset's issuer. A thaw before the expiry would let the payment through.
    Frozen,
    /// The ledger's rules refuse it now for some other reason, but may not later.
    NotYet,
}

impl PaymentStatus {
    /// Whether it is `confirmed`, `rejected` or `expired`.
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            PaymentStatus::Confirmed { .. }
                | PaymentStatus::Rejected { .. }
                | PaymentStatus::Expired
        )
    }
}

/// One line of the reply to many payments. It has either an `answer` or an `error`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AnswerLine {
    /// The payment's place in the request, from 0.
    pub index: u32,
    /// What the node says of the payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer: Option<Answer>,
    /// Why the node would not look at these bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
}
