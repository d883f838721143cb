//! Personal details. They are written before the record that has their hash is sent, and decide nothing.

use serde_json::json;
use trellis_books::Text;
use trellis_books::records::details_hash;
use trellis_ledger::Hash;

use crate::database::{Key, Result, Session};

const DETAILS_ID: Key = Key {
    table: "personal_details",
    column: "id",
};

/// `ledger` is the books' last.
pub async fn keep(
    session: &mut Session,
    details: &[(Text, String)],
    ledger: u64,
) -> Result<Vec<Hash>> {
    let (mut rows, mut hashes) = (Vec::new(), Vec::new());
    for (customer, details) in details {
        let salt = Hash(rand::random());
        let id = details_hash(&salt, details);
        rows.push(json!({ "id": id, "customer": customer, "ledger": ledger, "salt": salt, "details": details }));
        hashes.push(id);
    }
    session.insert(DETAILS_ID.table, &rows).await?;
    Ok(hashes)
}

pub async fn find(session: &mut Session, hash: Hash) -> Result<Option<String>> {
    let rows: Vec<(String, String)> = session
        .query_by("SELECT salt, details", DETAILS_ID, vec![hash], "")
        .await?;
    let is_true = |(salt, details): &(String, String)| {
        salt.parse()
            .is_ok_and(|salt| details_hash(&salt, details) == hash)
    };
    Ok(rows.into_iter().find(is_true).map(|(_, details)| details))
}

/// What was written since an erasure stays, also if that ledger is posted again.
pub async fn erase(session: &mut Session, erased: &[(Text, u64)]) -> Result<()> {
    let rows = erased
        .iter()
        .map(|(customer, ledger)| json!({ "customer": customer, "ledger": ledger }));
    let sql = "DELETE FROM personal_details WHERE id IN (
        SELECT kept.id FROM given JOIN personal_details AS kept ON kept.customer = given.customer AND kept.ledger < given.ledger)";
    session
        .execute_given(DETAILS_ID.table, &Vec::from_iter(rows), sql)
        .await
}
