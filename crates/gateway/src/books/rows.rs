//! The rows of the tables in `migrations/`, and how the API shows them.

use serde::{Deserialize, Serialize};
use trellis_client::api::Address;
use trellis_ledger::{AssetId, Hash, Header, Output};

use crate::announcement::Accepted;
use crate::clock::now_ms;
use crate::database::{self, Cell, Key, Session, read_as};
use crate::error::ErrorCode;
use crate::ivms101::Ivms101;
use crate::model::{self, Day, Details, EntryKind, PaymentKind, PaymentStatus};
use crate::money::{Assets, format_rate};

pub const CUSTOMER_ID: Key = Key {
    table: "customers",
    column: "id",
};
pub const CUSTOMER_PHONE: Key = Key {
    table: "customers",
    column: "phone",
};
/// Present and former ones.
pub const ADDRESS: Key = Key {
    table: "addresses",
    column: "address",
};
pub const OUTPUT_NUMBER: Key = Key {
    table: "outputs",
    column: "number",
};
pub const PAYMENT_ID: Key = Key {
    table: "payments",
    column: "id",
};
pub const REFUSAL_ID: Key = Key {
    table: "refusals",
    column: "id",
};
pub const OUTBOX_ID: Key = Key {
    table: "outbox",
    column: "id",
};
pub const LEASE_ID: Key = Key {
    table: "leases",
    column: "id",
};
pub const EVENT_ID: Key = Key {
    table: "events",
    column: "id",
};
pub const ANNOUNCEMENT_REFERENCE: Key = Key {
    table: "announcements",
    column: "reference",
};
pub const LEDGER_DAY: Key = Key {
    table: "ledger_days",
    column: "day",
};

read_as!(text: Day, EntryKind, ErrorCode, PaymentKind, PaymentStatus);

/// The `held_until_ms` of an output that a signed payment spends.
pub const FOR_EVER: u64 = i64::MAX as u64;

/// The last ledger that was posted to the books.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, sqlx::FromRow)]
pub struct Progress {
    #[sqlx(try_from = "Cell")]
    pub ledger: u64,
    /// Unknown until the first ledger has been posted.
    #[sqlx(try_from = "Cell")]
    pub hash: Option<Hash>,
    /// The hash of a rulebook whose assets the books have.
    #[sqlx(try_from = "Cell")]
    pub rulebook: Hash,
    #[sqlx(try_from = "Cell")]
    pub close_time_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub output_count: u64,
}

impl Progress {
    pub fn at(header: &Header) -> Progress {
        Progress {
            ledger: header.sequence,
            hash: Some(header.hash()),
            rulebook: header.rulebook,
            close_time_ms: header.close_time_ms,
            output_count: header.output_count,
        }
    }
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct CustomerRow {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub address: Address,
    pub phone: Option<String>,
    pub name: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub accepts_remittances: u8,
    /// The one that its address comes from.
    #[sqlx(try_from = "Cell")]
    pub seed: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, sqlx::FromRow)]
pub struct Account {
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
}

impl Account {
    pub fn new(customer: &str, asset: AssetId) -> Account {
        let customer = customer.into();
        Account { customer, asset }
    }
}

/// A customer, and its address under one seed.
#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct Holder {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub address: Address,
    #[sqlx(try_from = "Cell")]
    pub seed: u32,
}

impl From<CustomerRow> for model::Customer {
    fn from(row: CustomerRow) -> model::Customer {
        model::Customer {
            id: row.id,
            address: row.address,
            phone: row.phone,
            name: row.name,
            accepts_remittances: row.accepts_remittances != 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct OutputRow {
    #[sqlx(try_from = "Cell")]
    pub number: u64,
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: u64,
    pub held_by: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub held_until_ms: u64,
    /// While there is one, it is not among the customer's free outputs.
    pub review: Option<String>,
    /// The one that its owner's key comes from.
    #[sqlx(try_from = "Cell")]
    pub seed: u32,
}

impl OutputRow {
    pub fn free(number: u64, (customer, seed): (String, u32), output: Output) -> OutputRow {
        OutputRow {
            number,
            customer,
            asset: output.asset,
            amount: output.amount,
            held_by: None,
            held_until_ms: 0,
            review: None,
            seed,
        }
    }
}

/// What a firm keeps of a remittance, beyond what the ledger shows. A row has it in JSON.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Particulars {
    pub details: Details,
    pub ivms101: Option<Ivms101>,
    /// The desk's, which only the sender's firm learns.
    pub fee: Option<u64>,
    /// What the sender's firm announced, without the details, so that it can say it again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub announced: Option<Accepted>,
}

impl Particulars {
    pub fn encode(&self) -> String {
        serde_json::json!(self).to_string()
    }

    pub(super) fn decode(text: Option<&str>) -> Particulars {
        text.and_then(|text| serde_json::from_str(text).ok())
            .unwrap_or_default()
    }
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct PaymentRow {
    pub id: String,
    pub idempotency_key: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub request_hash: Hash,
    #[sqlx(try_from = "Cell")]
    pub kind: PaymentKind,
    #[sqlx(try_from = "Cell")]
    pub status: PaymentStatus,
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: u64,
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

impl PaymentRow {
    pub fn show(&self, assets: &Assets) -> model::Payment {
        let particulars = Particulars::decode(self.particulars.as_deref());
        model::Payment {
            id: self.id.clone(),
            idempotency_key: self.idempotency_key.clone(),
            kind: self.kind,
            status: self.status,
            from: self.customer.clone(),
            to: self.payee.clone(),
            firm: self.firm.clone(),
            refund_of: self.refund_of.clone(),
            amount: assets.format(self.asset, self.amount),
            asset: assets.code(self.asset),
            received_amount: assets.format(self.received_asset, self.received_amount),
            received_asset: assets.code(self.received_asset),
            ledger_payment: self.ledger_payment,
            ledger: self.ledger,
            created_ms: self.created_ms,
            expires_ms: self.expires_ms,
            fee: particulars.fee.map(|fee| assets.format(self.asset, fee)),
            details: particulars.details,
            ivms101: particulars.ivms101,
        }
    }
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct RefusalRow {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub request_hash: Hash,
    #[sqlx(try_from = "Cell")]
    pub code: ErrorCode,
    pub message: String,
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct OutboxRow {
    pub id: String,
    #[sqlx(try_from = "Cell")]
    pub signed: trellis_ledger::Payment,
    pub quote: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub created_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub expires_ms: u64,
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct AnnouncementRow {
    /// In hexadecimal.
    pub reference: String,
    pub firm: String,
    #[sqlx(try_from = "Cell")]
    pub payer: Address,
    /// The id that the payment has at that firm.
    pub senders_id: Option<String>,
    /// The id of this firm's remittance that it returns.
    pub refund_of: Option<String>,
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: u64,
    /// They have a table of their own, and are empty in a row that has been read: see `books::particulars`.
    #[serde(skip)]
    #[sqlx(skip)]
    pub particulars: String,
    #[sqlx(try_from = "Cell")]
    pub expires_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub ledger: Option<u64>,
}

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct EntryRow {
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub ledger: u64,
    /// The payment's place among those that the ledger applied.
    #[sqlx(try_from = "Cell")]
    pub place: u64,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: i128,
    #[sqlx(try_from = "Cell")]
    pub kind: EntryKind,
    #[sqlx(try_from = "Cell")]
    pub day: Day,
    #[sqlx(try_from = "Cell")]
    pub close_time_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub ledger_payment: Hash,
    pub payment: Option<String>,
    pub review: Option<String>,
    pub counterparty: Option<String>,
    pub firm: Option<String>,
    pub reference: String,
    #[sqlx(try_from = "Cell")]
    pub may_be_remittance: u8,
}

impl EntryRow {
    pub fn was_announced(&self) -> bool {
        matches!(
            self.kind,
            EntryKind::RemittanceReceived | EntryKind::RefundReceived
        )
    }

    pub fn cursor(&self) -> String {
        format!("{}-{}-{}", self.ledger, self.place, self.asset)
    }

    pub fn show(&self, assets: &Assets, announcement: Option<&AnnouncementRow>) -> model::Entry {
        let announcement = announcement.filter(|_| self.was_announced());
        let particulars = Particulars::decode(announcement.map(|row| &*row.particulars));
        model::Entry {
            cursor: self.cursor(),
            customer: self.customer.clone(),
            kind: self.kind,
            asset: assets.code(self.asset),
            amount: assets.format(self.asset, self.amount),
            ledger: self.ledger,
            close_time_ms: self.close_time_ms,
            ledger_payment: self.ledger_payment,
            payment: self.payment.clone(),
            counterparty: self.counterparty.clone(),
            firm: self.firm.clone(),
            reference: self.reference.clone(),
            refund_of: announcement.and_then(|row| row.refund_of.clone()),
            review: self.review.clone(),
            part: None,
            may_be_remittance: (self.may_be_remittance != 0).then_some(true),
            details: particulars.details,
            ivms101: particulars.ivms101,
        }
    }
}

pub(super) const MOVED: &str = "The books have moved to PostgreSQL. Set `database` to its URL, and resume here only if the move failed.";

/// The `due_ms` of an event that waits until the books are in doubt no more: see `posting::parts`.
pub const WITHHELD: u64 = i64::MAX as u64;

#[derive(Clone, Debug, Serialize, sqlx::FromRow)]
pub struct EventRow {
    pub id: String,
    pub body: String,
    #[sqlx(try_from = "Cell")]
    pub attempts: u32,
    #[sqlx(try_from = "Cell")]
    pub due_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, sqlx::FromRow)]
pub struct RateRow {
    #[sqlx(try_from = "Cell")]
    pub buys: AssetId,
    #[sqlx(try_from = "Cell")]
    pub sells: AssetId,
    #[sqlx(try_from = "Cell")]
    pub rate: u64,
    #[sqlx(try_from = "Cell")]
    pub fee: u64,
}

impl RateRow {
    pub fn show(self, assets: &Assets) -> model::Rate {
        model::Rate {
            buys: assets.code(self.buys),
            sells: assets.code(self.sells),
            rate: format_rate(self.rate),
            fee: assets.format(self.buys, self.fee),
        }
    }
}

#[derive(Serialize, sqlx::FromRow)]
pub struct AlarmRow {
    pub what: String,
}

/// Stops payments until an operator has seen these alarms.
pub async fn raise(session: &mut Session, alarms: Vec<String>) -> database::Result<()> {
    for what in &alarms {
        tracing::error!(
            what,
            "payments stop until an operator has run `trellis gateway resume`"
        );
    }
    let rows = Vec::from_iter(alarms.into_iter().map(|what| AlarmRow { what }));
    session
        .upsert("alarms", &rows, "ON CONFLICT DO NOTHING")
        .await
}

/// Raises an alarm for each of the `signs` that the books are a backup from their present ledger. Others may then have
/// been in use until now.
pub async fn suspect_restore(session: &mut Session, signs: Vec<String>) -> database::Result<()> {
    if !signs.is_empty() {
        (session.execute("UPDATE progress SET has_lost = 1", vec![])).await?;
    }
    cast_doubt(session, signs).await
}

/// The same for `signs` that books which have lost nothing can have too.
pub async fn cast_doubt(session: &mut Session, signs: Vec<String>) -> database::Result<()> {
    if !signs.is_empty() {
        let sql = "UPDATE progress SET doubted_ms = $1, doubted_ledger = COALESCE(doubted_ledger, ledger)";
        session.execute(sql, vec![now_ms().into()]).await?;
    }
    raise(session, signs).await
}

/// For payments that no ledger can apply any more. A partner may have named inputs beyond `output_count`.
pub async fn free_inputs(
    session: &mut Session,
    failed: &[OutboxRow],
    output_count: u64,
) -> database::Result<()> {
    let mut holds = Vec::new();
    for row in failed {
        let inputs = row
            .signed
            .view()
            .inputs()
            .filter(|number| *number < output_count);
        holds.extend(
            inputs.map(|number| serde_json::json!({ "number": number, "held_by": row.id })),
        );
    }
    let release = "UPDATE outputs SET held_by = NULL, held_until_ms = 0
        FROM given WHERE outputs.number = given.number AND outputs.held_by = given.held_by";
    session.execute_given("outputs", &holds, release).await
}
