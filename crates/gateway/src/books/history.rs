//! Writes what posting never reads again: entries, events, alarms and each day's holdings.

use serde::Serialize;
use serde_json::json;
use trellis_books::rows::{Counterparty, Entry, EntryKind};
use trellis_books::{Id, Posted, Text};
use trellis_ledger::{AssetId, Hash};

use super::tables::{ROWS_IN_A_STATEMENT, encode};
use crate::database::{Result, Session};

#[derive(Serialize)]
struct EntryRow<'a> {
    customer: &'a Text,
    ledger: u64,
    place: u32,
    close_time_ms: u64,
    asset: AssetId,
    amount: i128,
    kind: EntryKind,
    ledger_payment: Hash,
    payment: Option<Id>,
    counterparty: Option<String>,
    firm: Option<&'a Text>,
    reference: String,
    review: &'a Option<Text>,
    details: Option<Hash>,
}

fn entry_row(entry: &Entry) -> EntryRow<'_> {
    let (counterparty, firm) = match &entry.counterparty {
        Some(Counterparty::Customer(id)) => (Some(id.to_string()), None),
        Some(Counterparty::Address(owner)) => (Some(owner.address()), None),
        Some(Counterparty::Firm(firm)) => (None, Some(firm)),
        None => (None, None),
    };
    EntryRow {
        customer: &entry.customer,
        ledger: entry.ledger,
        place: entry.place,
        close_time_ms: entry.close_time_ms,
        asset: entry.asset,
        amount: entry.amount,
        kind: entry.kind,
        ledger_payment: entry.ledger_payment,
        payment: entry.payment,
        counterparty,
        firm,
        reference: hex::encode(&entry.reference),
        review: &entry.review,
        details: entry.details,
    }
}

pub async fn write(session: &mut Session, posted: &Posted) -> Result<()> {
    for part in posted.entries.chunks(ROWS_IN_A_STATEMENT) {
        session
            .insert(
                "posted_entries",
                &Vec::from_iter(part.iter().map(entry_row)),
            )
            .await?;
    }
    let events = (posted.events.iter()).map(
        |it| json!({ "ledger": it.ledger.sequence, "events": it.events.len(), "body": encode(it) }),
    );
    session
        .insert("posted_events", &Vec::from_iter(events))
        .await?;
    let days = posted.days.iter().map(|((day, asset), it)| {
        json!({ "day": day, "asset": asset, "opening": it.opening.to_string(), "closing": it.closing.to_string() })
    });
    let later = "ON CONFLICT (day, asset) DO UPDATE SET closing = excluded.closing";
    session
        .upsert("posted_days", &Vec::from_iter(days), later)
        .await?;
    let alarms = (posted.alarms.iter())
        .map(|it| json!({ "ledger": it.ledger, "place": it.place, "body": encode(it) }));
    session
        .insert("posted_alarms", &Vec::from_iter(alarms))
        .await
}
