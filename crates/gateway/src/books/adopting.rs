//! Adding to the spare copy what commands could write only to the database.
//!
//! A command on an administrator's machine has no spare copy, and must make none, since nothing would erase from it. So its
//! transaction lists its rows in `unspared`, and the first gateway that finds them there **adopts** them.

use super::audit_chain::{ENTRY, lock_end};
use super::details::DETAILS_ID;
use super::details_row::DetailsRow;
use super::spared::Spared;
use crate::database::{Database, Key, Result};

const UNSPARED: Key = Key {
    table: "unspared",
    column: "id",
};
const DETAILS_AT_ONCE: u64 = 2_000;
/// One entry of an import has thousands of customers.
const ENTRIES_AT_ONCE: usize = 8;

#[derive(sqlx::FromRow)]
struct WholeRow {
    #[sqlx(flatten)]
    row: DetailsRow,
    other_customer: Option<String>,
}

pub async fn has_unspared(database: &Database) -> Result<bool> {
    database
        .even_if_behind()
        .read()
        .await?
        .has_rows(UNSPARED.table)
        .await
}

pub async fn adopt(database: &Database) -> Result<()> {
    while has_unspared(database).await? {
        adopt_some(database).await?;
    }
    Ok(())
}

async fn adopt_some(database: &Database) -> Result<()> {
    let mut session = database.transaction().await?;
    // An erasure waits for this lock before it goes through the copy, and so misses no row that was read here.
    lock_end(&mut session).await?;
    let sql = "SELECT id FROM unspared ORDER BY id LIMIT $1";
    let listed: Vec<(String,)> = session.query(sql, vec![DETAILS_AT_ONCE.into()]).await?;
    let mut ids = Vec::from_iter(listed.into_iter().map(|it| it.0));
    let first = ids.iter().take(ENTRIES_AT_ONCE);
    let sequences = Vec::<u64>::from_iter(first.map_while(|it| it.parse().ok()));
    let items: Vec<Spared> = if sequences.is_empty() {
        let whole = |WholeRow {
                         row,
                         other_customer,
                     }| {
            Spared::Details(DetailsRow {
                other_customer,
                ..row
            })
        };
        session
            .select(DETAILS_ID, ids.clone())
            .await?
            .into_iter()
            .map(whole)
            .collect()
    } else {
        ids.truncate(sequences.len());
        session
            .select(ENTRY, sequences)
            .await?
            .into_iter()
            .map(Spared::Audit)
            .collect()
    };
    database.commit_with_spare(session, &items).await?;
    // Only now, since that commit can succeed without the copy.
    database.write().await?.delete(UNSPARED, ids).await
}
