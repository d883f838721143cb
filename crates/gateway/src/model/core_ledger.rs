//! What a gateway asks the firm's core ledger, and the statement from which that posts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;
use utoipa::ToSchema;

use super::{Details, EntryKind};
use crate::iso_reason::IsoReason;
use crate::ivms101::Person;

pub const CORE_QUESTIONS: &str = "core.questions";

#[derive(Debug, Serialize, ToSchema)]
pub struct CoreQuestion {
    pub kind: CoreQuestionKind,
    /// The partner that asks.
    pub firm: String,
    /// A phone number, or an account's id.
    pub payee: String,
    /// Only in an offer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offer: Option<CoreOffer>,
}

#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CoreQuestionKind {
    /// Who has that number or id?
    LookUp,
    /// The same, and does the account take this payment? A yes credits nothing.
    Offer,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct CoreOffer {
    pub amount: String,
    pub asset: String,
    /// The statement's line will have it, if the sender is at another firm.
    pub reference: String,
    /// It is paid in a ledger that closes by then, or never.
    pub settle_by_ms: u64,
    pub originator: Option<Person>,
    #[schema(value_type = BTreeMap<String, String>)]
    pub details: Details,
    /// The id of the payment request that it pays.
    pub payment_request: Option<String>,
}

#[derive(Debug, Deserialize, ToSchema)]
pub struct CoreAnswers {
    /// One for each question, in order.
    #[schema(value_type = Vec<CoreAnswer>)]
    pub answers: Vec<serde_json::Value>,
}

/// A yes has an `account` and a `name`. A no has a `reason`.
#[derive(Debug, Deserialize, ToSchema)]
pub struct CoreAnswer {
    /// Up to 64 letters, digits and `_.:-`. The ledger keeps it for good, so it must be no phone or bank number.
    pub account: Option<String>,
    /// Of its holder. Up to 100 characters.
    pub name: Option<String>,
    /// Since when that holder has had that number and name. Without it, an order that has waited for approval at the sender's
    /// firm is declined, unless it has a `payee_token`.
    pub since_ms: Option<u64>,
    /// AC01 if there is no such account. An unknown code counts as MS03.
    pub reason: Option<IsoReason>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct StatementPage {
    /// Oldest first.
    pub lines: Vec<StatementLine>,
    /// The `after` of the next page. Store it in the transaction that posts these lines.
    pub next: String,
    /// Whether the next page has lines already.
    pub has_more: bool,
    /// No later page has a line from a ledger that closed before this time.
    pub through_ms: u64,
    /// By asset, what the customer holds after the last line.
    pub balances: BTreeMap<String, String>,
}

/// It has no personal details, so no restore and no erasure changes it.
#[derive(Debug, Serialize, ToSchema)]
pub struct StatementLine {
    /// No other line has it.
    pub id: String,
    pub kind: EntryKind,
    /// Null for the pool's own money, such as a funding.
    pub account: Option<String>,
    pub asset: String,
    /// Negative for a debit.
    pub amount: String,
    /// The running balance of that asset, over all accounts.
    pub balance: String,
    pub ledger: u64,
    pub close_time_ms: u64,
    pub ledger_payment: Hash,
    /// The other firm of a remittance or an exchange.
    pub firm: Option<String>,
    /// In hexadecimal. That of a remittance is the same at both firms.
    pub reference: String,
    /// The payment's id, if it was made at this gateway.
    pub payment: Option<String>,
    /// For a refund received, the id of the payment that it returns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<String>,
    /// Only for the debit of an order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<StatementOrder>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct StatementOrder {
    pub idempotency_key: String,
    /// The id of the payout whose row it is.
    pub payout: Option<String>,
    /// What the payee got.
    pub received_amount: String,
    pub received_asset: String,
    /// The part of the debit that a desk took.
    pub fee: String,
}
