//! Writes what posting never reads again: entries, events, alarms and each day's holdings.

use trellis_books::rows::{Counterparty, Entry};
use trellis_books::{Posted, Text};

use super::tables::{Part, ROWS_IN_A_STATEMENT, Write, encode};
use crate::database::Columns;
use crate::model::name_of;

/// Its columns `counterparty` and `firm`.
pub(super) fn other_side(entry: &Entry) -> (Option<String>, Option<&Text>) {
    match &entry.counterparty {
        Some(Counterparty::Customer(id)) => (Some(id.to_string()), None),
        Some(Counterparty::Address(owner)) => (Some(owner.address()), None),
        Some(Counterparty::Firm(firm)) => (None, Some(firm)),
        None => (None, None),
    }
}

fn add_entry(row: &mut Columns, entry: &Entry) {
    let (counterparty, firm) = other_side(entry);
    row.text("customer", &entry.customer.customer)
        .optional_text("account", entry.customer.account())
        .integer("ledger", entry.ledger)
        .integer("place", entry.place)
        .integer("close_time_ms", entry.close_time_ms)
        .integer("asset", entry.asset)
        .amount("amount", entry.amount)
        .text("kind", name_of(entry.kind))
        .text("ledger_payment", entry.ledger_payment)
        .optional_text("payment", entry.payment)
        .optional_text("counterparty", counterparty)
        .optional_text("firm", firm)
        .text("reference", hex::encode(&entry.reference))
        .optional_text("review", entry.review.as_ref())
        .optional_text("details", entry.details);
}

pub fn prepare(posted: &Posted, part: Part, send: &impl Fn(Write)) {
    match part {
        Part::New => prepare_new(posted, send),
        Part::Gone => {}
        Part::Changed => send(days_of(posted)),
    }
}

fn days_of(posted: &Posted) -> Write {
    let mut days = Columns::default();
    for ((day, asset), it) in &posted.days {
        days.row()
            .integer("day", *day)
            .integer("asset", *asset)
            .amount("opening", it.opening)
            .amount("closing", it.closing);
    }
    let later = "ON CONFLICT (day, asset) DO UPDATE SET closing = excluded.closing";
    Write::Insert("posted_days", days, later.into())
}

fn prepare_new(posted: &Posted, send: &impl Fn(Write)) {
    let insert = |table, rows| send(Write::Insert(table, rows, String::new()));
    // In the order of their index, whose pages are then still in the processor's cache.
    let mut by_customer = Vec::from_iter(&posted.entries);
    by_customer.sort_by_key(|it| &it.customer.customer);
    for part in by_customer.chunks(ROWS_IN_A_STATEMENT) {
        let mut entries = Columns::default();
        part.iter().for_each(|it| add_entry(entries.row(), it));
        insert("posted_entries", entries);
    }
    let [mut events, mut alarms] = [(); 2].map(|()| Columns::default());
    for it in &posted.events {
        events
            .row()
            .integer("ledger", it.ledger.sequence)
            .integer("events", it.events.len() as u64)
            .text("body", encode(it));
    }
    for it in &posted.alarms {
        alarms
            .row()
            .integer("ledger", it.ledger)
            .integer("place", it.place)
            .text("body", encode(it));
    }
    insert("posted_events", events);
    insert("posted_alarms", alarms);
}
