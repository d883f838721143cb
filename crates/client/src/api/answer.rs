//! Submitting payments, and what a client is told about them.

use serde::{Deserialize, Serialize};
use trellis_ledger::{Hash, Payment, Rejection};
use utoipa::ToSchema;

use super::ApiError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitOne {
    /// The payment's bytes in base64.
    pub payment: String,
}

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    pub id: Hash,
    /// The ledger that the answer reflects. Only `try_later` can be without one.
    pub as_of: Option<u64>,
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
        ledger: u64,
        first_output: u64,
    },
    /// No ledger has taken it, and none will.
    Rejected {
        rejection: Rejection,
        message: String,
    },
    /// No ledger has taken it, and by the close times it is too late for any to.
    Expired,
    /// This node has taken it on.
    Pending,
    /// This node cannot tell. `watchers` names nodes that keep indexes; it is empty if this node searched its own.
    Unknown {
        watchers: Vec<String>,
    },
    TryLater {
        reason: Delay,
        message: String,
    },
}

/// Why a node does not take a payment on now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Delay {
    NotInSync,
    Overloaded,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer: Option<Answer>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
}
