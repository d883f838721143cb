//! Half a database must never pass for books. A row that is missing would count as "there is none", and its key would pay again.
//!
//! So the books are used only while their database is **admitted.** It stops being so when its files or tables are replaced, and
//! is admitted again once every table matches its tally.

use super::{erasures, untallied};
use crate::database::schema::{self, Contents};
use crate::database::{Database, DatabaseError, Result, Session, tallies};

/// The migration that makes that table.
const ERASED_DETAILS: i64 = 1095;

/// It excludes other gateways that are starting, before there is a row to lock.
pub async fn setup_transaction(database: &Database) -> Result<Session> {
    let mut session = database.unguarded().transaction().await?;
    let lock = session.either("SELECT 1 FROM pg_advisory_xact_lock(5526092)", "SELECT 1");
    session.execute(lock, vec![]).await?;
    Ok(session)
}

/// The same, in a database that is whole or has no tables. It is up to date and admitted once this is committed.
pub async fn admit(database: &Database) -> Result<Session> {
    let mut session = setup_transaction(database).await?.without_haste().await?;
    if !is_admitted(database, &mut session).await? {
        inspect(database, &mut session).await?;
        renew(database, &mut session).await?;
    }
    Ok(session)
}

pub(super) async fn is_admitted(database: &Database, session: &mut Session) -> Result<bool> {
    Ok(database.place().is_admitted(session).await? && session.is_up_to_date().await?)
}

pub(super) async fn inspect(database: &Database, session: &mut Session) -> Result<Contents> {
    let inspected = match schema::inspect(session).await {
        Ok(Contents::Untallied) => untallied::check(session).await.map(|()| Contents::Whole),
        inspected => inspected,
    };
    match inspected {
        // Nothing loads a file bit by bit, so there is nothing to wait for.
        Err(DatabaseError::NotWhole(why)) if !database.is_postgres() => {
            Err(DatabaseError::DamagedFile(why))
        }
        inspected => inspected,
    }
}

pub(super) async fn renew(database: &Database, session: &mut Session) -> Result<()> {
    let notes_erasures = session.has_migration(ERASED_DETAILS).await?;
    session.migrate().await?;
    if !notes_erasures {
        erasures::note_earlier_erasures(session).await?;
    }
    database.place().admit(session).await
}

/// For the transaction that empties books which were not whole. What is left of the other tables, and in spare copies, counts as all that there is.
pub async fn salvage(database: &Database, session: &mut Session) -> Result<()> {
    schema::inspect_schema(session).await?;
    for table in ["posted_bases", "webhook_cursor"] {
        if !session.has_rows(table).await? {
            return schema::lacks(format!("the table {table} is empty"));
        }
    }
    session.migrate().await?;
    session.make_lost_functions().await?;
    // Nothing says which rows of the spare copies are among those that are missing.
    session
        .script("DELETE FROM spare_marks; DELETE FROM spare_receipts")
        .await?;
    tallies::gather(session).await?;
    for table in tallies::tables(session, i64::MAX) {
        table.begin(session).await?;
    }
    database.place().admit(session).await
}
