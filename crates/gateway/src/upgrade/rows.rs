//! The rows of the old tables.

use serde::Serialize;
use trellis_books::{Id, Money, Text};
use trellis_client::api::Address;
use trellis_ledger::{AssetId, Hash};

use crate::database::{Cell, DatabaseError, Result, Row, Session, read_as};
use crate::error::ErrorCode;
use crate::model::{Day, EntryKind, PaymentKind, PaymentStatus, ReviewState};

read_as!(text: Day, ErrorCode, PaymentKind, PaymentStatus);

#[derive(sqlx::FromRow)]
pub struct Holder {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub address: Address,
    #[sqlx(try_from = "Cell")]
    pub seed: u32,
}

#[derive(sqlx::FromRow)]
pub struct Customer {
    #[sqlx(flatten)]
    pub holder: Holder,
    pub phone: Option<String>,
    pub name: Option<String>,
    pub accepts_remittances: i64,
    pub blocked: Option<i64>,
    pub daily_limits: Option<String>,
}

#[derive(Clone, Copy, sqlx::FromRow)]
pub struct Amount {
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: u64,
}

impl From<Amount> for Money {
    fn from(Amount { asset, amount }: Amount) -> Money {
        Money { asset, amount }
    }
}

#[derive(sqlx::FromRow)]
pub struct Output {
    #[sqlx(try_from = "Cell")]
    pub number: u64,
    #[sqlx(try_from = "Cell")]
    pub address: Address,
    #[sqlx(flatten)]
    pub money: Amount,
    pub review: Option<String>,
    /// The pending payment that spends it.
    pub held_by: Option<String>,
}

#[derive(Clone, sqlx::FromRow)]
pub struct Payment {
    pub id: String,
    pub idempotency_key: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub request_hash: Hash,
    #[sqlx(try_from = "Cell")]
    pub kind: PaymentKind,
    #[sqlx(try_from = "Cell")]
    pub status: PaymentStatus,
    pub customer: String,
    #[sqlx(flatten)]
    pub paid: Amount,
    pub payee: String,
    pub firm: Option<String>,
    pub refund_of: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub received_asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub received_amount: u64,
    #[sqlx(try_from = "Cell")]
    pub ledger_payment: Hash,
    #[sqlx(try_from = "Cell")]
    pub created_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub expires_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub ledger: Option<u64>,
    pub particulars: Option<String>,
}

#[derive(sqlx::FromRow)]
pub struct Pending {
    #[sqlx(flatten)]
    pub payment: Payment,
    #[sqlx(try_from = "Cell")]
    pub signed: trellis_ledger::Payment,
    /// It has all its signatures, and the old gateway would have sent it.
    pub is_sendable: bool,
}

#[derive(sqlx::FromRow)]
pub struct Refusal {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub request_hash: Hash,
    #[sqlx(try_from = "Cell")]
    pub code: ErrorCode,
    pub message: String,
}

/// What a partner said that it would pay.
#[derive(Clone, sqlx::FromRow)]
pub struct Announcement {
    pub reference: String,
    pub firm: String,
    #[sqlx(try_from = "Cell")]
    pub payer: Address,
    pub senders_id: Option<String>,
    pub refund_of: Option<String>,
    pub customer: String,
    #[sqlx(flatten)]
    pub money: Amount,
    pub particulars: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub expires_ms: u64,
    /// That of its entry, once it is paid.
    pub review: Option<String>,
}

/// One that the old books had yet to make, as the new table has it.
#[derive(Serialize)]
pub struct Entry {
    pub customer: String,
    pub ledger: u64,
    pub place: u32,
    pub close_time_ms: u64,
    pub asset: AssetId,
    pub amount: i128,
    pub kind: EntryKind,
    pub ledger_payment: Hash,
    pub payment: Option<Id>,
    pub counterparty: Option<String>,
    pub firm: Option<String>,
    pub reference: String,
    pub review: Option<String>,
}

#[derive(sqlx::FromRow)]
pub struct UnknownSpend {
    #[sqlx(try_from = "Cell")]
    pub ledger_payment: Hash,
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: i128,
    #[sqlx(try_from = "Cell")]
    pub close_time_ms: u64,
    pub reference: String,
    pub is_uncounted: bool,
}

impl From<&Entry> for UnknownSpend {
    fn from(entry: &Entry) -> UnknownSpend {
        UnknownSpend {
            ledger_payment: entry.ledger_payment,
            customer: entry.customer.clone(),
            asset: entry.asset,
            amount: entry.amount,
            close_time_ms: entry.close_time_ms,
            reference: entry.reference.clone(),
            is_uncounted: true,
        }
    }
}

#[derive(Clone, sqlx::FromRow)]
pub struct Review {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub state: ReviewState,
    pub reason: String,
    pub proposal: String,
    pub token: Option<String>,
    pub idempotency_key: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub request_hash: Option<Hash>,
    /// 0 for a payment that lost books may have made.
    pub resends: i64,
    #[sqlx(try_from = "Cell")]
    pub opened_ms: u64,
    pub decided_by: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub decided_ms: Option<u64>,
    pub note: Option<String>,
}

#[derive(sqlx::FromRow)]
pub struct Spending {
    pub spender: String,
    #[sqlx(try_from = "Cell")]
    pub day: Day,
    #[sqlx(flatten)]
    pub money: Amount,
}

#[derive(sqlx::FromRow)]
pub struct Frozen {
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub address: Address,
}

/// A row of the table `webhooks`.
#[derive(Serialize)]
pub struct Event {
    pub id: String,
    pub body: String,
    pub attempts: u32,
    pub due_ms: u64,
}

pub async fn all<T: Row>(session: &mut Session, sql: &str) -> Result<Vec<T>> {
    session.query(sql, vec![]).await
}

pub fn unexpected(what: impl ToString) -> DatabaseError {
    DatabaseError::Unexpected(what.to_string())
}

/// From a payment's id, or from a reference. A refund's reference went on with that of its remittance.
pub fn id(text: &str) -> Result<Id> {
    let digits = text.trim_start_matches("pay_").get(..32);
    let bytes = digits.and_then(|it| hex::FromHex::from_hex(it).ok());
    bytes
        .map(Id)
        .ok_or_else(|| unexpected(format!("the id {text:?}")))
}

pub fn text(name: &str) -> Result<Text> {
    Text::new(name).map_err(|_| unexpected(format!("the name {name:?}")))
}

/// For what only labels a record, and the old books may not have kept, such as the token that asked for a payment.
pub fn label(name: Option<&str>) -> Text {
    let kept = name.and_then(|it| Text::new(it).ok());
    kept.unwrap_or_else(|| Text::new("?").expect("it is short and plain"))
}
