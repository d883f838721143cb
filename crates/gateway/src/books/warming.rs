//! Reading ahead for a large save.
//!
//! Each entry and answer goes into an index by its customer. Once those indexes outgrow the database's memory, each takes a read
//! from the disk, and one transaction makes its reads one at a time. So other connections ask for the same pages meanwhile.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use serde_json::json;
use trellis_books::Text;
use trellis_books::rows::Entry;

use crate::database::{Database, Result};

/// Saves that keep up have fewer: a ledger at 12,000 payments a second has 2,400.
const LEAST_ENTRIES: usize = 4_096;
const CONNECTIONS: usize = 8;

pub async fn read_ahead(database: &Database, entries: &[Entry]) -> Result<()> {
    if !database.is_postgres() || entries.len() < LEAST_ENTRIES {
        return Ok(());
    }
    let payers = entries.iter().filter(|it| it.amount < 0);
    let (payers, all) = (
        payers.map(|it| &it.customer).collect(),
        entries.iter().map(|it| &it.customer).collect(),
    );
    // In the order in which they are saved.
    visit_ends(database, ("posted_answers", "created_ms"), payers).await?;
    visit_ends(database, ("posted_entries", "ledger"), all).await
}

/// Looks past each customer's last row in the index on the customer and that column. It finds none, so it reads only the index.
async fn visit_ends(
    database: &Database,
    (table, column): (&str, &str),
    customers: BTreeSet<&Text>,
) -> Result<()> {
    let sql = &format!(
        "SELECT COUNT((SELECT 1 FROM {table} WHERE (customer, {column}) > (given.customer, {}) AND customer <= given.customer LIMIT 1)) FROM given",
        i64::MAX
    );
    let given = Vec::from_iter(customers.iter().map(|it| json!({ "customer": it })));
    let parts = given
        .chunks(given.len() / CONNECTIONS + 1)
        .map(|part| async move {
            let mut session = database.even_if_behind().read().await?;
            session.execute_given(table, part, sql).await
        });
    try_join_all(Vec::from_iter(parts)).await.map(drop)
}
