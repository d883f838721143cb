//! Payment requests, holds, incoming payments and refused keys, as the API has them.

use std::fmt;

use serde::{Deserialize, Serialize};
use trellis_books::rows::Incoming;
use trellis_books::{Id, Text};
use utoipa::ToSchema;

use super::{Details, Entry, fields};
use crate::error::{ApiError, ErrorCode};
use crate::ivms101::Person;

const DAY_S: u64 = 86_400;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRequestToPay {
    /// The id or phone number of the customer who is to be paid.
    pub to: String,
    /// The account in your core that is to be paid, if `to` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_account: Option<String>,
    /// What that customer must get, exactly.
    #[schema(example = "12.50")]
    pub amount: String,
    #[schema(example = "USD")]
    pub asset: String,
    /// Up to 64 bytes, such as an invoice's number. Whoever has the `qr` can read it.
    pub reference: Option<String>,
    /// From the close of the ledger that records it. By default a day, and at most 90 days.
    #[serde(default = "seconds::<DAY_S>")]
    pub expires_in_s: u64,
}

/// All but `open` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestToPayStatus {
    Open,
    Paid,
    Cancelled,
    Expired,
}

/// A payment request.
#[derive(Debug, Serialize, ToSchema)]
pub struct RequestToPay {
    pub id: String,
    pub idempotency_key: String,
    /// The text to show as a QR code. It names the firm and the request, and no customer.
    pub qr: String,
    pub status: RequestToPayStatus,
    /// The id of the customer who is to be paid.
    pub to: String,
    /// The account, if `to` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
    pub amount: String,
    pub asset: String,
    pub reference: Option<String>,
    pub created_ms: u64,
    /// No ledger that closes after this pays it.
    pub expires_ms: u64,
    pub payment: Option<PaidBy>,
}

/// The payment that has paid a request, or captured a hold.
#[derive(Debug, Serialize, ToSchema)]
pub struct PaidBy {
    /// Its id among the incoming payments, which a refund names.
    pub id: String,
    /// The payer's firm, for a remittance.
    pub firm: Option<String>,
    pub amount: String,
    pub ledger: u64,
    /// If this is not null, the payee cannot spend the money unless that review has been allowed.
    pub review: Option<String>,
    /// Present only while that review waits, or once it has refused the money. A webhook never has it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub locked: bool,
}

/// What a payer is shown of a payment request.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ScannedRequest {
    pub firm: String,
    /// The payee's, while the request is open.
    pub name: Option<String>,
    pub status: RequestToPayStatus,
    pub amount: String,
    pub asset: String,
    pub reference: Option<String>,
    pub expires_ms: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QrPayment {
    /// A customer's id or phone number.
    pub from: String,
    /// The account in your core that pays, if `from` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_account: Option<String>,
    /// Needed for an account, and only then. No ledger that closes later pays it, and from then on it gets `too_late`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// The text of the payment request's QR code.
    pub qr: String,
    /// What the customer has agreed to pay: the request's amount, or else the quote's.
    pub amount: String,
    pub asset: String,
    /// To pay in another asset, one from `/v1/quotes` whose `received_amount` is the request's amount.
    pub quote: Option<String>,
    /// As for a remittance. A payment within the firm has no use for it, unless it has a quote.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub originator: Option<Person>,
    /// The same.
    #[serde(default, deserialize_with = "fields::each_once")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub details: Details,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewHold {
    /// The id or phone number of the customer whose money is reserved.
    pub from: String,
    /// That of the customer whom a capture pays.
    pub to: String,
    #[schema(example = "200.00")]
    pub amount: String,
    #[schema(example = "USD")]
    pub asset: String,
    /// Up to 64 bytes, which its capture has too.
    pub reference: Option<String>,
    /// From the close of the ledger that records it. By default a week, and at most 90 days.
    #[serde(default = "seconds::<{ 7 * DAY_S }>")]
    pub expires_in_s: u64,
}

/// All but `open` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldStatus {
    Open,
    Captured,
    Voided,
    Expired,
}

/// Money of one customer's that is reserved for another.
#[derive(Debug, Serialize, ToSchema)]
pub struct Hold {
    pub id: String,
    pub idempotency_key: String,
    pub status: HoldStatus,
    pub from: String,
    pub to: String,
    pub amount: String,
    pub asset: String,
    pub reference: Option<String>,
    pub created_ms: u64,
    /// No ledger that closes after this captures it.
    pub expires_ms: u64,
    pub payment: Option<PaidBy>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CaptureRequest {
    /// By default all of the hold. The rest is released.
    pub amount: Option<String>,
}

/// `{}`. A field such as `amount` is refused, since only a whole request or hold can be ended.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EndRequest {}

/// A payment that a customer has received.
#[derive(Debug, Serialize, ToSchema)]
pub struct IncomingPayment {
    /// What a refund names. It is null for a deposit and for a refund, which cannot be refunded.
    pub id: Option<String>,
    /// As text: that of the payment request that it paid, or else its payer's. Other remittances have none.
    pub reference: Option<String>,
    pub payment_request: Option<String>,
    pub hold: Option<String>,
    /// How much of it confirmed refunds have returned.
    pub refunded: String,
    /// How much more they can return.
    pub refundable: String,
    pub entry: Entry,
    /// Of the entry's review, for the back office.
    #[serde(skip)]
    pub review_state: Option<super::ReviewState>,
}

/// An idempotency key that has moved no money, and never will.
#[derive(Debug, Serialize, ToSchema)]
pub struct RefusedKey {
    /// Null, like `refused_ms`, for one from before the firm's upgrade to accounts.
    pub idempotency_key: Option<String>,
    pub code: ErrorCode,
    pub message: String,
    /// The payer, or a payment request's payee. If the firm had no such customer, this and the next three are null.
    pub customer: Option<String>,
    pub amount: Option<String>,
    pub asset: Option<String>,
    pub reference: Option<String>,
    pub refused_ms: Option<u64>,
    /// The account, if `customer` is the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<String>,
}

fn seconds<const SECONDS: u64>() -> u64 {
    SECONDS
}

pub fn lifetime_ms(expires_in_s: u64) -> Result<u64, ApiError> {
    match (1..=90 * DAY_S).contains(&expires_in_s) {
        true => Ok(1_000 * expires_in_s),
        false => Err(ErrorCode::BadRequest
            .because("expires_in_s must be from 1 to 7776000, which is 90 days")),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntentKind {
    Request,
    Hold,
}

impl IntentKind {
    pub fn prefix(self) -> &'static str {
        match self {
            IntentKind::Request => "req_",
            IntentKind::Hold => "hold_",
        }
    }

    pub fn id(self, id: Id) -> String {
        format!("{}{id}", self.prefix())
    }

    pub fn read(self, id: &str) -> Result<Id, ApiError> {
        read_id(self.prefix(), id).ok_or_else(|| self.unknown())
    }

    pub fn unknown(self) -> ApiError {
        ErrorCode::NotFound.because(match self {
            IntentKind::Request => "there is no such payment request",
            IntentKind::Hold => "there is no hold with that id",
        })
    }
}

pub fn read_id(prefix: &str, text: &str) -> Option<Id> {
    hex::FromHex::from_hex(text.strip_prefix(prefix)?)
        .ok()
        .map(Id)
}

pub fn incoming_id(payment: Incoming) -> String {
    match payment {
        Incoming::Order(id) => format!("pay_{id}"),
        Incoming::Remittance(reference) => reference.to_string(),
    }
}

/// What a payment request's QR code says. The id is a hash under the firm's seed, so it tells nothing of the customer.
pub struct Qr {
    pub firm: Text,
    pub request: Id,
}

impl Qr {
    pub fn read(text: &str) -> Result<Qr, ApiError> {
        let read = || {
            let (firm, id) = text.strip_prefix("trellis:")?.rsplit_once('/')?;
            let (firm, request) = (Text::new(firm).ok()?, IntentKind::Request.read(id).ok()?);
            Some(Qr { firm, request })
        };
        read().ok_or_else(|| {
            ErrorCode::BadRequest.because("qr must be a payment request's, which is trellis:FIRM/req_ and 32 hexadecimal digits")
        })
    }
}

impl fmt::Display for Qr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "trellis:{}/{}",
            self.firm,
            IntentKind::Request.id(self.request)
        )
    }
}
