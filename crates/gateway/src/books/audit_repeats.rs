//! A request that is sent again has the names that it had at first. If its customer has been erased since, the audit log must not
//! get them back.

use std::collections::HashSet;

use serde_json::Value;
use trellis_books::records::Answer;
use trellis_books::rows::Answered;
use trellis_books::{Id, Party, Text};

use super::tables::find;
use crate::database::{Database, Key, Result};
use crate::model::AuditEntry;

pub const ERASED: &str = "(erased)";
const ERASED_CUSTOMER: Key = Key {
    table: "erasure_times",
    column: "customer",
};

/// Each entry comes with the id of its request's idempotency key, if it has that request's body.
pub async fn withhold_erased(
    database: &Database,
    entries: Vec<(AuditEntry, Option<Id>)>,
) -> Result<Vec<AuditEntry>> {
    let erased = of_erased_customers(
        database,
        Vec::from_iter(entries.iter().filter_map(|it| it.1)),
    )
    .await?;
    let withhold = |(mut entry, key): (AuditEntry, Option<Id>)| {
        if key.is_some_and(|it| erased.contains(&it)) {
            let mut detail: Value = serde_json::from_str(&entry.detail)?;
            detail["body"] = ERASED.into();
            entry.detail = detail.to_string();
        }
        Ok(entry)
    };
    entries.into_iter().map(withhold).collect()
}

async fn of_erased_customers(database: &Database, keys: Vec<Id>) -> Result<HashSet<Id>> {
    if keys.is_empty() {
        return Ok(HashSet::new());
    }
    let mut session = database.even_if_behind().read().await?;
    let answers: Vec<Answered> = find(&mut session, &keys).await?;
    let customers = answers.iter().flat_map(parties).collect();
    let erased: Vec<(String,)> =
        (session.query_by("SELECT customer", ERASED_CUSTOMER, customers, "")).await?;
    let is_erased = |id: &Text| erased.iter().any(|it| it.0 == id.as_str());
    let of_erased = answers.iter().filter(|it| parties(it).any(is_erased));
    Ok(of_erased.map(|it| it.id).collect())
}

fn parties(answered: &Answered) -> impl Iterator<Item = &Text> {
    let both = match &answered.answer {
        Answer::Order(order, _) => [Some(&order.payer), order.payee()],
        Answer::Refused(it) => [it.attempt.as_ref().map(|it| &it.customer), None],
        Answer::Intent(_) | Answer::Keyless(..) | Answer::Trade(..) => [None, None],
    };
    both.into_iter().flatten().map(Party::key)
}
