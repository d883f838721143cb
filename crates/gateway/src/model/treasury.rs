//! Funding and redemption orders, and thresholds on balances, as the API has them.

use serde::{Deserialize, Serialize};
use trellis_books::Text;
use trellis_books::records::{self, TreasuryState};
use trellis_ledger::MAX_REFERENCE_BYTES;
use utoipa::ToSchema;

use crate::error::{ErrorCode, Reply};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TreasuryKind {
    /// The firm has paid the issuer by bank, and the issuer pays it on the ledger.
    Funding,
    /// The firm pays the issuer on the ledger, and the issuer pays it by bank.
    Redemption,
}

/// All but the first three are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TreasuryStatus {
    Placed,
    Paying,
    AwaitingIssuer,
    Completed,
    Rejected,
    Cancelled,
    Expired,
    Failed,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTreasuryOrder {
    pub kind: TreasuryKind,
    /// A partner that keeps a reserve.
    pub issuer: String,
    /// The id of the customer whom a funding credits, or who pays a redemption.
    pub customer: String,
    #[schema(example = "250000.00")]
    pub amount: String,
    #[schema(example = "USD")]
    pub asset: String,
    /// Up to 64 bytes, which the bank transfer carries.
    pub bank_reference: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct TreasuryOrder {
    /// The firm and the issuer each have their own.
    pub id: String,
    /// Null at the issuer.
    pub idempotency_key: Option<String>,
    pub kind: TreasuryKind,
    pub status: TreasuryStatus,
    /// Who has placed it.
    pub firm: String,
    pub issuer: String,
    /// Who pays or is paid here. At the issuer, that is its reserve.
    pub customer: String,
    pub amount: String,
    pub asset: String,
    pub bank_reference: String,
    /// The issuer's own bank reference, or why it rejects the order.
    pub issuer_note: Option<String>,
    /// Why it has failed, or why the issuer's last payment for it was refused.
    pub problem: Option<ErrorCode>,
    /// The id of this gateway's confirmed payment for it.
    pub payment: Option<String>,
    /// The id of the payment request by which a funding is paid.
    pub payment_request: Option<String>,
    pub created_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct TreasuryOrderPage {
    /// Newest first.
    pub orders: Vec<TreasuryOrder>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IssuersDecision {
    /// Up to 64 bytes: the bank's id of the transfer, or why the order is rejected.
    pub note: String,
}

#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ThresholdRequest {
    /// `0` ends the watch.
    #[schema(example = "50000.00")]
    pub below: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Threshold {
    pub customer: String,
    pub asset: String,
    pub below: String,
    pub balance: String,
    pub low: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Thresholds {
    pub thresholds: Vec<Threshold>,
}

/// For a text that goes in a record for good.
pub fn short_text(field: &str, text: &str) -> Reply<Text> {
    let fits = text.len() <= MAX_REFERENCE_BYTES && text.trim() == text;
    Text::new(text).ok().filter(|_| fits).ok_or_else(|| {
        ErrorCode::BadRequest.because(format!(
            "{field} must have 1 to {MAX_REFERENCE_BYTES} bytes, no control characters, and no space at either end"
        ))
    })
}

impl From<TreasuryKind> for records::TreasuryKind {
    fn from(kind: TreasuryKind) -> Self {
        match kind {
            TreasuryKind::Funding => Self::Funding,
            TreasuryKind::Redemption => Self::Redemption,
        }
    }
}

impl From<records::TreasuryKind> for TreasuryKind {
    fn from(kind: records::TreasuryKind) -> Self {
        match kind {
            records::TreasuryKind::Funding => Self::Funding,
            records::TreasuryKind::Redemption => Self::Redemption,
        }
    }
}

impl TreasuryStatus {
    /// The types of their webhooks, in the same order.
    pub const EVENTS: [&str; 8] = [
        "treasury_order.placed",
        "treasury_order.paying",
        "treasury_order.awaiting_issuer",
        "treasury_order.completed",
        "treasury_order.rejected",
        "treasury_order.cancelled",
        "treasury_order.expired",
        "treasury_order.failed",
    ];

    pub fn of(state: &TreasuryState) -> Self {
        match state {
            TreasuryState::Placed => Self::Placed,
            TreasuryState::Paying { .. } => Self::Paying,
            TreasuryState::AwaitingIssuer => Self::AwaitingIssuer,
            TreasuryState::Completed => Self::Completed,
            TreasuryState::Rejected => Self::Rejected,
            TreasuryState::Cancelled => Self::Cancelled,
            TreasuryState::Expired => Self::Expired,
            TreasuryState::Failed => Self::Failed,
        }
    }

    pub fn event(self) -> &'static str {
        Self::EVENTS[self as usize]
    }
}
