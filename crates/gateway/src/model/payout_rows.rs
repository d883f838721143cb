//! A payout's request, and what becomes of its rows.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ivms101::Person;

/// All of a payout's request but its rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayoutTerms {
    pub from: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_account: Option<String>,
    pub asset: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub desk: Option<String>,
    #[serde(default)]
    pub needs_approval: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub originator: Option<Person>,
}

/// One payment of a payout. A CSV file has these for columns.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutItem {
    /// The payee's id or phone number.
    pub to: String,
    /// What the payer pays.
    #[schema(example = "12.50")]
    pub amount: String,
    /// The payee's firm. By default, this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub firm: Option<String>,
    /// What the payee is paid in. By default the payout's asset, which needs no desk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payee_asset: Option<String>,
    /// The row fails if the payee would get less.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_received: Option<String>,
    /// The row fails if the payee has another name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Up to 256 characters. Another firm gets them as the detail `note`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    /// Up to 64 bytes for the payee, which must name no person. Another firm gets them as the detail `reference`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
}

/// A row that is `held` waits for a review. One that is `failed` or `cancelled` has moved no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    Waiting,
    Held,
    Pending,
    Paid,
    Failed,
    Cancelled,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PayoutRow {
    /// It counts from 1.
    pub row: u32,
    pub status: RowStatus,
    pub attempt: u32,
    /// Null if the payout has `details_lost`.
    pub item: Option<PayoutItem>,
    /// The id of its payment, or of its review while it is held.
    pub payment: Option<String>,
    /// What the payee got, once it is paid.
    pub received_amount: Option<String>,
    pub received_asset: Option<String>,
    /// Why it failed: the `code` of an error, or `expired`.
    pub error: Option<String>,
    pub message: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PayoutRowPage {
    /// In the order of the request.
    pub rows: Vec<PayoutRow>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}
