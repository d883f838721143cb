//! The rows that SQL's views and searches read. The books are never loaded from these.

use std::collections::BTreeMap;

use trellis_books::records::{Answer, Status};
use trellis_books::rows::{Counterparty, Entry, EntryKind};
use trellis_books::{Posted, Tables, Text};

use crate::rows::{Columns, Rows};

pub fn entries(posted: &[Posted], part: u64) -> Rows {
    let mut entries = Vec::from_iter(posted.iter().flat_map(|it| &it.entries));
    // In the order of their largest index, whose pages are then still in the processor's cache.
    entries.sort_by_key(|it| &it.customer);
    Columns::of(&entries)
        .integer("ledger", |it| it.ledger)
        .integer("close_time_ms", |it| it.close_time_ms)
        .integer("part", |_| part)
        .integer("place", |it| it.place.into())
        .integer("asset", |it| it.asset.into())
        .text("customer", |it| it.customer.to_string())
        .amount("amount", |it| it.amount)
        .text("kind", |it| name_of(it.kind))
        .bytes("ledger_payment", |it| it.ledger_payment.0.to_vec())
        .bytes("payment", |it| it.payment.map(|id| id.0.to_vec()))
        .text("counterparty", |it| counterparty(it))
        .text("firm", |it| match &it.counterparty {
            Some(Counterparty::Firm(firm)) => Some(firm.to_string()),
            _ => None,
        })
        .bytes("reference", |it| it.reference.clone())
        .text("review", |it| it.review.as_ref().map(Text::to_string))
        .bytes("details", |it| it.details.map(|hash| hash.0.to_vec()))
        .for_table("filled_entries", "")
}

fn name_of(kind: EntryKind) -> Option<String> {
    serde_json::to_value(kind).ok()?.as_str().map(String::from)
}

fn counterparty(entry: &Entry) -> Option<String> {
    match entry.counterparty.as_ref()? {
        Counterparty::Customer(id) => Some(id.to_string()),
        Counterparty::Address(owner) => Some(owner.address()),
        Counterparty::Firm(_) => None,
    }
}

/// An answer that is no longer pending never changes, and so it comes here once.
pub fn payments(changes: &Tables, part: u64) -> Rows {
    let answers = changes.answers.changes().filter_map(|it| it.row);
    let mut ended = Vec::from_iter(answers.filter_map(|row| {
        let (customer, progress) = match &row.answer {
            Answer::Refused(_) | Answer::Intent(_) => return None,
            Answer::Order(order, progress) => (&order.payer, progress),
            Answer::Keyless(it, progress) => (&it.payer, progress),
            Answer::Trade(trade, progress) => (&trade.customer, progress),
        };
        let status = match progress.status {
            Status::Pending => return None,
            Status::Confirmed { .. } => "confirmed",
            Status::Expired => "expired",
        };
        Some((customer, row.id, progress.created_ms, status))
    }));
    ended.sort_unstable();
    Columns::of(&ended)
        .integer("part", |_| part)
        .text("customer", |(customer, ..)| customer.to_string())
        .bytes("id", |(_, id, ..)| id.0.to_vec())
        .integer("created_ms", |(.., created_ms, _)| *created_ms)
        .text("status", |(.., status)| status.to_string())
        .for_table("filled_payments", "")
}

/// With a `version` they are appended, and otherwise they change in place.
pub fn balances(changes: &Tables, version: Option<u64>) -> Rows {
    let balances = Vec::from_iter(changes.balances.changes());
    let columns = Columns::of(&balances)
        .text("customer", |it| it.key.0.to_string())
        .integer("asset", |it| it.key.1.into())
        .amount("amount", |it| it.row.map_or(0, |row| row.amount))
        .amount("held", |it| it.row.map_or(0, |row| row.held));
    match version {
        Some(version) => (columns.integer("version", |_| version)).for_table("filled_balance_versions", ""),
        None => columns.for_table(
            "filled_balances",
            "ON CONFLICT (customer, asset) DO UPDATE SET amount = excluded.amount, held = excluded.held",
        ),
    }
}

pub fn addresses(changes: &Tables) -> Rows {
    let addresses = Vec::from_iter(changes.addresses.changes().filter_map(|it| it.row));
    Columns::of(&addresses)
        .text("address", |it| it.address.address())
        .text("customer", |it| it.customer.to_string())
        .integer("seed", |it| it.seed.into())
        .for_table(
            "filled_addresses",
            "ON CONFLICT (address) DO UPDATE SET customer = excluded.customer, seed = excluded.seed",
        )
}

pub fn days(posted: &[Posted]) -> Rows {
    let mut days = BTreeMap::new();
    for (day, holdings) in posted.iter().flat_map(|it| &it.days) {
        days.entry(*day).or_insert(*holdings).closing = holdings.closing;
    }
    Columns::of(&Vec::from_iter(days))
        .integer("day", |((day, _), _)| *day)
        .integer("asset", |((_, asset), _)| (*asset).into())
        .amount("opening", |(_, it)| it.opening)
        .amount("closing", |(_, it)| it.closing)
        .for_table(
            "filled_days",
            "ON CONFLICT (day, asset) DO UPDATE SET closing = excluded.closing",
        )
}
