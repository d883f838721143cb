//! Payouts, as the API has them.

use serde::{Deserialize, Serialize};
use trellis_books::{records, rows};
use utoipa::ToSchema;

use crate::error::ErrorCode;

/// While it is `pausing` or `cancelling`, no row begins, and those under way may still be paid. It is `completed` once
/// every row is paid or has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PayoutStatus {
    AwaitingApproval,
    Running,
    Pausing,
    Paused,
    Cancelling,
    Cancelled,
    Completed,
}

/// All but `requested` are about the payer, or the token that ordered the payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PauseCause {
    Requested,
    InsufficientFunds,
    OverLimit,
    Blocked,
    Frozen,
    TokenRevoked,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Payout {
    pub id: String,
    pub idempotency_key: String,
    pub status: PayoutStatus,
    /// How often it has been approved, paused, resumed, cancelled or retried.
    pub version: u32,
    /// The id of the customer who pays.
    pub from: String,
    /// The account that pays, if `from` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    /// The total of all rows.
    pub amount: String,
    pub paid_amount: String,
    pub asset: String,
    pub rows: PayoutCounts,
    /// The names of two tokens.
    pub ordered_by: String,
    pub approved_by: Option<String>,
    pub needs_approval: bool,
    pub pause_cause: Option<PauseCause>,
    pub created_ms: u64,
    /// Present only while rows are being sent again and again. Lists and webhooks leave it out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    pub delays: Vec<PayoutDelay>,
    /// Present only if a restore has lost the rows, or the payer was erased. No more are paid. Rows that were lost come back when
    /// the same request is sent again. Webhooks leave it out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub details_lost: bool,
    /// Present only if the payer was erased, so that the rows never come back. Webhooks leave it out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub details_erased: bool,
}

/// How many rows have each status.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub struct PayoutCounts {
    pub total: u32,
    pub waiting: u32,
    pub held: u32,
    pub pending: u32,
    pub paid: u32,
    pub failed: u32,
    pub cancelled: u32,
}

/// Why the rows for one firm are not getting through.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PayoutDelay {
    pub firm: String,
    /// `unauthorized` means that the firm turns this gateway away.
    pub code: ErrorCode,
    /// Present only for the rows that need a desk, which may then be the cause.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub exchange: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PayoutPage {
    /// Newest first.
    pub payouts: Vec<Payout>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

impl PayoutStatus {
    /// The type of the webhook that reports it. None is sent until a pause or a cancellation is complete.
    pub fn event(self) -> &'static str {
        match self {
            Self::AwaitingApproval => "payout.awaiting_approval",
            Self::Running | Self::Pausing | Self::Cancelling => "payout.running",
            Self::Paused => "payout.paused",
            Self::Cancelled => "payout.cancelled",
            Self::Completed => "payout.completed",
        }
    }
}

impl From<rows::PayoutStatus> for PayoutStatus {
    fn from(status: rows::PayoutStatus) -> Self {
        match status {
            rows::PayoutStatus::AwaitingApproval => Self::AwaitingApproval,
            rows::PayoutStatus::Running => Self::Running,
            rows::PayoutStatus::Pausing => Self::Pausing,
            rows::PayoutStatus::Paused => Self::Paused,
            rows::PayoutStatus::Cancelling => Self::Cancelling,
            rows::PayoutStatus::Cancelled => Self::Cancelled,
            rows::PayoutStatus::Completed => Self::Completed,
        }
    }
}

impl From<records::PauseCause> for PauseCause {
    fn from(cause: records::PauseCause) -> Self {
        match cause {
            records::PauseCause::Requested => Self::Requested,
            records::PauseCause::InsufficientFunds => Self::InsufficientFunds,
            records::PauseCause::OverLimit => Self::OverLimit,
            records::PauseCause::Blocked => Self::Blocked,
            records::PauseCause::Frozen => Self::Frozen,
            records::PauseCause::TokenRevoked => Self::TokenRevoked,
        }
    }
}
