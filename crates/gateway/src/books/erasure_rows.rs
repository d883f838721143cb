//! What erasures do to rows that are put back from a spare copy, before or after restored books have posted them.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;

use serde_json::json;

use super::details_row::ErasedRow;
use super::erased_numbers;
use crate::database::spare::Erasure;
use crate::database::{Result, Session};

/// Entries of the audit log with those phone `numbers` have been `added` from a copy in which some erasures are `scrubbed`. All others must go through them.
/// Those need not, and would take the details of a customer who has come back since.
pub async fn note_entries(
    session: &mut Session,
    scrubbed: HashSet<Erasure>,
    added: RangeInclusive<u64>,
    numbers: BTreeSet<String>,
) -> Result<()> {
    lock(session).await?;
    let (before, last) = (added.start() - 1, added.end());
    let sql = "SELECT customer, ledger FROM erasures UNION SELECT customer, ledger FROM finished_erasures";
    let posted = HashSet::from_iter(session.query(sql, vec![]).await?);
    let sql = format!(
        "INSERT INTO erasures SELECT customer, ledger, phones, {before}, {last}, '' FROM given WHERE true
         ON CONFLICT (customer, ledger) DO UPDATE SET last_entry = {last}, phones = trim(erasures.phones || ' ' || excluded.phones)"
    );
    let mut missed = Vec::new();
    for Erasure { customer, ledger } in posted.difference(&scrubbed) {
        let phones = erased_numbers::among(session, customer, &numbers).await?;
        missed.push(json!({ "customer": customer, "ledger": ledger, "phones": phones }));
    }
    session.execute_given("erasures", &missed, &sql).await?;

    let bounded = HashSet::from_iter(
        session
            .query("SELECT * FROM erasure_bounds", vec![])
            .await?,
    );
    let bound = |it: &Erasure, last| json!({ "customer": it.customer, "ledger": it.ledger, "last_entry": last });
    let new = (scrubbed.difference(&posted)).filter(|it| !bounded.contains(*it));
    let raised = bounded.difference(&scrubbed).map(|it| bound(it, *last));
    let bounds = Vec::from_iter(new.map(|it| bound(it, before)).chain(raised));
    let again = "ON CONFLICT (customer, ledger) DO UPDATE SET last_entry = excluded.last_entry";
    session.upsert("erasure_bounds", &bounds, again).await
}

/// The last entry that an erasure which is being posted must go through.
pub async fn take_bound(session: &mut Session, customer: &str, ledger: u64) -> Result<i64> {
    let sql = "DELETE FROM erasure_bounds WHERE customer = $1 AND ledger = $2 RETURNING last_entry";
    let (last,) = match session
        .first(sql, vec![customer.into(), ledger.into()])
        .await?
    {
        Some(bound) => bound,
        None => {
            session
                .one("SELECT COALESCE(MAX(sequence), 0) FROM audit", vec![])
                .await?
        }
    };
    Ok(last)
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
