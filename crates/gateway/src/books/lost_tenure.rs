//! Since when a customer has had a phone number, if its firm sends that again because a restore has lost it.
//!
//! That alone is no change of hands. But the lost details may have been one, and the number may be another than they had.
//! So the books note when lost details were recorded, and when numbers are given up while any are lost.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use sha2::{Digest, Sha256};
use trellis_books::rows::Customer;
use trellis_books::{Table, Text};
use trellis_ledger::Hash;

use super::contact::Contact;
use super::details::DETAILS_ID;
use crate::database::{Result, Session};

/// Hundreds of the world's numbers share each, so it does not give away one that was erased.
fn bucket_of(phone: &str) -> u64 {
    let digest = Sha256::digest(phone);
    u32::from_be_bytes([0, digest[0], digest[1], digest[2]]).into()
}

/// Of the numbers in the details that a posting has replaced. Call it while those are still there.
pub async fn released(session: &mut Session, customers: &Table<Customer>) -> Result<BTreeSet<u64>> {
    let replaced = customers.changes().filter_map(|it| {
        let [before, after] = [it.before, it.row].map(|it| it?.profile.details);
        before.filter(|_| before != after)
    });
    let phones = session.query_by::<(String,)>(
        "SELECT phone",
        DETAILS_ID,
        replaced.collect(),
        "AND phone IS NOT NULL",
    );
    Ok(phones.await?.iter().map(|it| bucket_of(&it.0)).collect())
}

/// Call it once `lost_details` is up to date. `recorded_ms` has the time of each of the customers' new details.
pub async fn note(
    session: &mut Session,
    recorded_ms: &BTreeMap<Hash, u64>,
    released: BTreeSet<u64>,
    now_ms: u64,
) -> Result<()> {
    if recorded_ms.is_empty() && released.is_empty() {
        return Ok(());
    } else if !session.has_rows("lost_details").await? {
        return session
            .execute("DELETE FROM released_numbers WHERE true", vec![])
            .await;
    }
    let changes = recorded_ms
        .iter()
        .filter(|it| !Contact::was_sent_again(*it.0));
    let rows = Vec::from_iter(changes.map(|(id, ms)| json!({ "id": id, "since_ms": ms })));
    let sql = "UPDATE lost_details SET since_ms = given.since_ms FROM given WHERE lost_details.id = given.id";
    session.execute_given("lost_details", &rows, sql).await?;
    let rows = Vec::from_iter(
        released
            .iter()
            .map(|it| json!({ "bucket": it, "released_ms": now_ms })),
    );
    let again = "ON CONFLICT (bucket) DO UPDATE SET released_ms = excluded.released_ms";
    session.upsert("released_numbers", &rows, again).await
}

/// When the customer's lost details were recorded, and when somebody last gave up `phone`. Either is 0 if it is not known.
pub async fn times(session: &mut Session, customer: &Text, phone: &str) -> Result<(u64, u64)> {
    let sql = "SELECT COALESCE((SELECT since_ms FROM lost_details WHERE customer = $1), 0),
        COALESCE((SELECT released_ms FROM released_numbers WHERE bucket = $2), 0)";
    let params = vec![customer.as_str().into(), bucket_of(phone).into()];
    let (recorded, released): (i64, i64) = session.one(sql, params).await?;
    Ok((recorded.unsigned_abs(), released.unsigned_abs()))
}
