//! Recalls, as the API has them.

use serde::{Deserialize, Serialize};
use trellis_books::records::{CaseState, RecallReason, RefusalCode};
use utoipa::ToSchema;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRecall {
    /// `FRAD` for fraud, `DUPL` for a duplicate, `TECH` for a technical problem, `AC03` for a wrong payee, `AM09` for a wrong
    /// amount, or `CUST` for the sender's own request.
    #[schema(value_type = String, pattern = "^(FRAD|DUPL|TECH|AC03|AM09|CUST)$", example = "FRAD")]
    pub reason: RecallReason,
    /// In the asset that the payee got. By default all of that which has not been refunded.
    pub amount: Option<String>,
    /// For your own staff. The other firm is not told.
    pub note: Option<String>,
    /// How long the other firm has to answer. By default, and at most, 604800, which is 7 days.
    pub expires_in_s: Option<u64>,
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecallRefusal {
    /// `AM04` if the money is gone, `AC04` if the account is closed, `ARDT` if it has gone back already, `CUST` if the payee refuses,
    /// `LEGL` for a legal reason, `NOAS` if the payee does not answer, or `NOOR` if it never came.
    #[schema(value_type = String, pattern = "^(AM04|AC04|ARDT|CUST|LEGL|NOAS|NOOR)$", example = "AM04")]
    pub code: RefusalCode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecallDirection {
    /// This firm asks for its customer's money back.
    Sent,
    Received,
}

/// All but the first three are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecallStatus {
    Unsent,
    Open,
    Withdrawing,
    Returned,
    Refused,
    Withdrawn,
    Expired,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Recall {
    /// The same at both firms.
    pub id: String,
    pub direction: RecallDirection,
    pub status: RecallStatus,
    /// The other one.
    pub firm: String,
    /// Who has paid or was paid here.
    pub customer: String,
    /// The account in your core, if `customer` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    /// The remittance's, as in both firms' entries.
    pub reference: String,
    /// The remittance's id at the sender's firm.
    pub payment: String,
    #[schema(value_type = String, example = "FRAD")]
    pub reason: RecallReason,
    /// What is asked for. All amounts are in the asset that the payee got.
    pub amount: String,
    pub asset: String,
    /// The sender's firm is never told, and has null.
    pub locked_amount: Option<String>,
    /// The credit is under review. The lock gets its money if that allows it.
    pub lock_awaits_review: bool,
    /// By the returns and refunds that were confirmed while it was open.
    pub returned_amount: String,
    /// The id of this firm's confirmed return.
    pub return_payment: Option<String>,
    /// Why it was refused.
    #[schema(value_type = Option<String>, example = "AM04")]
    pub code: Option<RefusalCode>,
    pub created_ms: u64,
    pub due_ms: u64,
    pub extended: bool,
    /// Null at the payee's firm.
    pub idempotency_key: Option<String>,
    /// Lists and webhooks leave it out. So does an erasure of the customer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    /// What the other firm's gateway has said of it, oldest first. Each is JSON, with that gateway's certificate and signature.
    pub statements: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub struct RecallPage {
    /// Newest first.
    pub recalls: Vec<Recall>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

impl RecallStatus {
    pub const EVENTS: [&str; 5] = [
        "recall.opened",
        "recall.returned",
        "recall.refused",
        "recall.withdrawn",
        "recall.expired",
    ];

    pub fn of(state: CaseState) -> Self {
        match state {
            CaseState::Unsent => Self::Unsent,
            CaseState::Open => Self::Open,
            CaseState::Withdrawing => Self::Withdrawing,
            CaseState::Returned => Self::Returned,
            CaseState::Refused(_) => Self::Refused,
            CaseState::Withdrawn => Self::Withdrawn,
            CaseState::Expired => Self::Expired,
        }
    }

    pub fn event(self) -> &'static str {
        let [opened, returned, refused, withdrawn, expired] = Self::EVENTS;
        match self {
            Self::Unsent | Self::Open | Self::Withdrawing => opened,
            Self::Returned => returned,
            Self::Refused => refused,
            Self::Withdrawn => withdrawn,
            Self::Expired => expired,
        }
    }
}
