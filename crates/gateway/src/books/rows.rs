//! The rows of `schema.sql`, and how the API shows them.

use serde::{Deserialize, Serialize};
use trellis_client::api::Address;
use trellis_ledger::{AssetId, Hash, Header};

use crate::database::Key;
use crate::error::ErrorCode;
use crate::model::{self, Day, Details, EntryKind, PaymentKind, PaymentStatus};
use crate::money::{Assets, RATE_DECIMALS};

pub const CUSTOMER_ID: Key = Key {
    table: "customers",
    column: "id",
};
pub const CUSTOMER_PHONE: Key = Key {
    table: "customers",
    column: "phone",
};
pub const CUSTOMER_ADDRESS: Key = Key {
    table: "customers",
    column: "address",
};
pub const OUTPUT_NUMBER: Key = Key {
    table: "outputs",
    column: "number",
};
pub const OVERSIZED_NUMBER: Key = Key {
    table: "oversized_outputs",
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

/// The `held_until_ms` of an output that a signed payment spends.
pub const FOR_EVER: u64 = i64::MAX as u64;

/// The last ledger that was posted to the books.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub ledger: u64,
    /// Unknown until the first ledger has been posted.
    pub hash: Option<Hash>,
    pub close_time_ms: u64,
    pub output_count: u64,
}

impl Progress {
    pub fn at(header: &Header) -> Progress {
        Progress {
            ledger: header.sequence,
            hash: Some(header.hash()),
            close_time_ms: header.close_time_ms,
            output_count: header.output_count,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CustomerRow {
    pub id: String,
    pub address: Address,
    pub phone: Option<String>,
    pub name: Option<String>,
    pub accepts_remittances: u8,
}

/// A customer, without the details.
#[derive(Deserialize)]
pub struct Holder {
    pub id: String,
    pub address: Address,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputRow {
    pub number: u64,
    pub customer: String,
    pub asset: AssetId,
    pub amount: u64,
    pub held_by: Option<String>,
    pub held_until_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OversizedRow {
    pub number: u64,
    pub customer: String,
    pub asset: AssetId,
    pub amount: trellis_client::api::Amount,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PaymentRow {
    pub id: String,
    pub idempotency_key: Option<String>,
    pub request_hash: Hash,
    pub kind: PaymentKind,
    pub status: PaymentStatus,
    pub customer: String,
    pub asset: AssetId,
    pub amount: u64,
    pub payee: String,
    pub firm: Option<String>,
    pub received_asset: AssetId,
    pub received_amount: u64,
    pub ledger_payment: Hash,
    pub created_ms: u64,
    pub expires_ms: u64,
    pub ledger: Option<u64>,
}

impl PaymentRow {
    pub fn show(&self, assets: &Assets) -> model::Payment {
        model::Payment {
            id: self.id.clone(),
            idempotency_key: self.idempotency_key.clone(),
            kind: self.kind,
            status: self.status,
            from: self.customer.clone(),
            to: self.payee.clone(),
            firm: self.firm.clone(),
            amount: assets.format(self.asset, self.amount),
            asset: assets.code(self.asset),
            received_amount: assets.format(self.received_asset, self.received_amount),
            received_asset: assets.code(self.received_asset),
            ledger_payment: self.ledger_payment,
            ledger: self.ledger,
            created_ms: self.created_ms,
            expires_ms: self.expires_ms,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusalRow {
    pub id: String,
    pub request_hash: Hash,
    pub code: ErrorCode,
    pub message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutboxRow {
    pub id: String,
    pub signed: trellis_ledger::Payment,
    pub quote: Option<String>,
    pub created_ms: u64,
    pub expires_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnouncementRow {
    /// In hexadecimal.
    pub reference: String,
    pub firm: String,
    pub customer: String,
    pub asset: AssetId,
    pub amount: u64,
    /// In JSON.
    pub details: String,
    pub expires_ms: u64,
    pub ledger: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryRow {
    pub customer: String,
    pub ledger: u64,
    /// The payment's place among those that the ledger applied.
    pub place: u64,
    pub asset: AssetId,
    pub amount: i64,
    pub kind: EntryKind,
    pub day: Day,
    pub close_time_ms: u64,
    pub ledger_payment: Hash,
    pub payment: Option<String>,
    pub counterparty: Option<String>,
    pub firm: Option<String>,
    pub reference: String,
}

impl EntryRow {
    pub fn cursor(&self) -> String {
        format!("{}-{}-{}", self.ledger, self.place, self.asset)
    }

    pub fn show(&self, assets: &Assets, announcement: Option<&AnnouncementRow>) -> model::Entry {
        let announcement = announcement.filter(|_| self.kind == EntryKind::RemittanceReceived);
        let details =
            announcement.and_then(|row| serde_json::from_str::<Details>(&row.details).ok());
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
            details: details.unwrap_or_default(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventRow {
    pub id: String,
    pub body: String,
    pub attempts: u32,
    pub due_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RateRow {
    pub buys: AssetId,
    pub sells: AssetId,
    pub rate: u64,
}

impl RateRow {
    pub fn show(self, assets: &Assets) -> model::Rate {
        let rate = trellis_client::wallet::format_amount(self.rate, RATE_DECIMALS);
        model::Rate {
            buys: assets.code(self.buys),
            sells: assets.code(self.sells),
            rate: rate.trim_end_matches('0').trim_end_matches('.').into(),
        }
    }
}
