//! Moving the books from SQLite to PostgreSQL. An empty database would get every decision from the ledger, but not personal
//! details, the audit log, or history from before an upgrade.

use crate::SetupError;
use crate::books::{admit, copy_owed_blocks, setup_transaction};
use crate::config::Config;
use crate::database::{Database, DatabaseError, Result, Session, WholeTable, tallies};

/// The database at `url` must have no books.
pub async fn move_books(config: &Config, url: &str) -> std::result::Result<(), SetupError> {
    let (file, server) = (Database::new(&config.database)?, Database::postgres(url)?);
    let refuse = |why: &str| Err(SetupError::Config(why.into()));
    if file.is_postgres() {
        return refuse("books can move only from an SQLite file to a postgres:// URL");
    }
    refuse_moved_books(&file).await?;
    let mut target = setup_transaction(&server).await?.without_haste().await?;
    if target.has_table("_sqlx_migrations").await? {
        return refuse("that database holds books already; give an empty one");
    }
    target.migrate().await?;
    // It excludes all writers meanwhile.
    let mut source = admit(&file).await?;
    copy(&mut source, &mut target).await?;
    copy_owed_blocks(&file, &mut target).await?;
    target.commit().await?;
    // A gateway that is left running on the file can then neither read, post, nor add to the audit log.
    source
        .execute("ALTER TABLE audit RENAME TO moved_audit", vec![])
        .await?;
    source
        .execute("ALTER TABLE posted_head RENAME TO moved", vec![])
        .await?;
    Ok(source.commit().await?)
}

pub async fn refuse_moved_books(database: &Database) -> Result<()> {
    match !database.is_postgres() && database.read().await?.has_table("moved").await? {
        true => Err(DatabaseError::Moved),
        false => Ok(()),
    }
}

async fn copy(source: &mut Session, target: &mut Session) -> Result<()> {
    for tallies::Tallied(table) in tallies::tables(source, i64::MAX) {
        let write = format!(
            "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1::json)"
        );
        // The schema gives some tables a first row.
        target
            .execute(&format!("DELETE FROM {table}"), vec![])
            .await?;
        let mut whole = WholeTable::open(source, table).await?;
        while let Some(json) = whole.next_page(source).await? {
            target.execute(&write, vec![json.as_str().into()]).await?;
        }
    }
    Ok(())
}
