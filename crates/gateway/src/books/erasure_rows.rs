//! Which entries of the audit log an erasure must go through, and what it does to rows that are put back after it.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use serde_json::json;

use super::audit_chain::{has, last_entry};
use super::details_row::ErasedRow;
use crate::database::spare::Spare;
use crate::database::{Result, Session};

/// Restored books have entries from after an erasure by the time that they post it. Those may be about a customer who came back.
pub async fn last_to_redact(
    session: &mut Session,
    spare: &Spare,
    customer: &str,
    ledger: u64,
) -> Result<u64> {
    match spare.find_scrubbed(customer, ledger).await {
        Ok(Some(it)) if has(session, (it.entry, it.hash)).await? => Ok(it.entry),
        _ => Ok(last_entry(session).await?.0),
    }
}

/// Has each erasure that the `spare` copy has missed go through the entries that were `added` from it.
pub async fn extend(
    session: &mut Session,
    spare: &Spare,
    added: RangeInclusive<u64>,
) -> Result<()> {
    let scrubbed = spare.scrubbed().await.unwrap_or_default().into_iter();
    let scrubbed = HashSet::<_>::from_iter(scrubbed.map(|it| (it.customer, it.ledger as i64)));
    let sql = "SELECT customer, ledger FROM erasures UNION SELECT customer, ledger FROM finished_erasures";
    let posted: Vec<(String, i64)> = session.query(sql, vec![]).await?;
    let missed = posted.iter().filter(|it| !scrubbed.contains(it));
    let rows = Vec::from_iter(missed.map(|it| json!({ "customer": it.0, "ledger": it.1 })));
    if rows.is_empty() {
        return Ok(());
    }
    lock(session).await?;
    let sql = format!(
        "INSERT INTO erasures SELECT customer, ledger, '', {}, {}, '' FROM given WHERE true
         ON CONFLICT (customer, ledger) DO UPDATE SET last_entry = excluded.last_entry",
        added.start() - 1,
        added.end()
    );
    session.execute_given("erasures", &rows, &sql).await
}

/// Excludes other transactions that move erasures on.
pub async fn lock(session: &mut Session) -> Result<()> {
    let lock = session.either("SELECT 1 FROM pg_advisory_xact_lock(5526094)", "SELECT 1");
    session.execute(lock, vec![]).await
}

/// Leaves out a `rest` whose customer has been erased too.
pub async fn put_back(session: &mut Session, rows: &[ErasedRow]) -> Result<()> {
    let is_later = "AS it WHERE it.customer = given.customer AND it.ledger > given.ledger";
    let sql = format!(
        "INSERT INTO erased_details (id, customer, rest, ledger) SELECT id, customer, CASE
            WHEN NOT EXISTS (SELECT 1 FROM erasures {is_later} UNION ALL SELECT 1 FROM finished_erasures {is_later}) THEN rest
         END, ledger FROM given WHERE true ON CONFLICT DO NOTHING"
    );
    session.execute_given("erased_details", rows, &sql).await
}
