//! The webhooks of the ledgers before the base. They have the ids that the old program would give them, since a copy of it may have.

use serde::{Deserialize, Serialize};
use serde_json::json;
use trellis_client::api::Address;
use trellis_ledger::{Freeze, Hash};

use super::rows::{Announcement, Entry, Event, Payment};
use super::tail::Tail;
use crate::clock::timestamp;
use crate::model::{self, EntryKind, FreezeEvent, Particulars, PaymentKind, PaymentStatus};

/// What the old books kept of a remittance.
#[derive(Default, Deserialize)]
pub struct Told {
    #[serde(flatten)]
    pub particulars: Particulars,
    pub fee: Option<u64>,
}

impl Told {
    pub fn read(text: Option<&String>) -> Told {
        text.and_then(|it| serde_json::from_str(it).ok())
            .unwrap_or_default()
    }
}

pub fn subject_of(kind: &str, payment: &Payment) -> String {
    format!("{kind} {} {}", payment.id, payment.ledger_payment)
}

impl Tail<'_> {
    pub fn report(&mut self, kind: &str, subject: &str, time_ms: u64, data: impl Serialize) {
        if self.upgrade.network.config.webhook.is_some() {
            self.added.events.push(Event {
                id: self.event_id(subject),
                body: json!({ "type": kind, "timestamp": timestamp(time_ms), "data": data })
                    .to_string(),
                attempts: 0,
                due_ms: time_ms,
            });
        }
    }

    pub fn event_id(&self, subject: &str) -> String {
        self.upgrade
            .seeds
            .first()
            .id("evt", "event", subject.as_bytes())
    }

    pub fn report_entry(&mut self, entry: &Entry, announced: Option<&Announcement>) {
        let kind = match entry.kind {
            EntryKind::Deposit => "deposit.received",
            EntryKind::TransferReceived => "transfer.received",
            EntryKind::RemittanceReceived => "remittance.received",
            EntryKind::RefundReceived => "refund.received",
            _ => return,
        };
        let shown = self.show_entry(entry, announced);
        let subject = format!("{} {} {}", shown.cursor, entry.customer, entry.amount);
        self.report(kind, &subject, entry.close_time_ms, shown);
    }

    pub fn show_entry(&self, entry: &Entry, announced: Option<&Announcement>) -> model::Entry {
        let told = Told::read(announced.and_then(|it| it.particulars.as_ref())).particulars;
        model::Entry {
            cursor: format!("{}-{}-{}", entry.ledger, entry.place, entry.asset),
            customer: entry.customer.clone(),
            account: None,
            kind: entry.kind,
            asset: self.assets.code(entry.asset),
            amount: self.assets.format(entry.asset, entry.amount),
            ledger: entry.ledger,
            close_time_ms: entry.close_time_ms,
            ledger_payment: entry.ledger_payment,
            payment: entry.payment.map(|id| format!("pay_{id}")),
            counterparty: entry.counterparty.clone(),
            firm: entry.firm.clone(),
            reference: entry.reference.clone(),
            refund_of: announced.and_then(|it| it.refund_of.clone()),
            review: entry.review.clone(),
            part: None,
            may_be_remittance: None,
            details: told.details,
            ivms101: told.ivms101,
            details_lost: announced.is_some_and(|it| it.particulars.is_none()),
        }
    }

    pub fn report_payment(&mut self, row: &Payment) {
        let (kind, time_ms) = match row.status {
            _ if row.kind == PaymentKind::Sweep => return,
            PaymentStatus::Confirmed => ("payment.confirmed", self.close_time_ms),
            _ => ("payment.expired", row.expires_ms.min(self.close_time_ms)),
        };
        let (row, assets) = (row.clone(), &self.assets);
        let (subject, told) = (subject_of(kind, &row), Told::read(row.particulars.as_ref()));
        let shown = model::Payment {
            details_lost: row.payee.is_empty(),
            account: None,
            to_account: None,
            payment_request: None,
            hold: None,
            id: row.id,
            idempotency_key: row.idempotency_key,
            kind: row.kind,
            status: row.status,
            from: row.customer,
            to: row.payee,
            firm: row.firm,
            refund_of: row.refund_of,
            amount: assets.format(row.paid.asset, row.paid.amount),
            asset: assets.code(row.paid.asset),
            received_amount: assets.format(row.received_asset, row.received_amount),
            received_asset: assets.code(row.received_asset),
            ledger_payment: row.ledger_payment,
            ledger: row.ledger,
            created_ms: row.created_ms,
            expires_ms: row.expires_ms,
            fee: told.fee.map(|fee| assets.format(row.paid.asset, fee)),
            details: told.particulars.details,
            ivms101: told.particulars.ivms101,
        };
        self.report(kind, &subject, time_ms, shown);
    }

    pub fn report_freeze(&mut self, payment: Hash, place: usize, order: Freeze) {
        let Some(holder) = self.holders.get(&order.owner) else {
            return;
        };
        let shown = FreezeEvent {
            customer: holder.id.clone(),
            address: Address(order.owner),
            asset: self.assets.code(order.asset),
            ledger: self.ledger,
            ledger_payment: payment,
        };
        let kind = if order.frozen {
            "address.frozen"
        } else {
            "address.thawed"
        };
        self.report(
            kind,
            &format!("freeze {payment} {place}"),
            self.close_time_ms,
            shown,
        );
    }
}
