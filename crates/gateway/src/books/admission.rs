//! Half a database must never pass for books. A row that is missing would count as "there is none", and its key would pay again.
//!
//! So the books are used only while their database is **admitted.** It stops being so when its files or tables are replaced, and
//! is admitted again once every table matches its tally.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Books, erasures, untallied};
use crate::database::schema::{self, Contents};
use crate::database::{Database, DatabaseError, Result, Session};

/// A database that has had no tables for this long is not about to be restored.
const EMPTY_TIME: Duration = Duration::from_secs(10);
const PAUSE_BETWEEN_CHECKS: Duration = Duration::from_millis(200);
/// The migration that makes that table.
const ERASED_DETAILS: i64 = 1085;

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

async fn is_admitted(database: &Database, session: &mut Session) -> Result<bool> {
    Ok(database.place().is_admitted(session).await? && session.is_up_to_date().await?)
}

async fn inspect(database: &Database, session: &mut Session) -> Result<Contents> {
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

async fn renew(database: &Database, session: &mut Session) -> Result<()> {
    let notes_erasures = session.has_migration(ERASED_DETAILS).await?;
    session.migrate().await?;
    if !notes_erasures {
        erasures::note_earlier_erasures(session).await?;
    }
    database.place().admit(session).await
}

impl Books {
    /// Checks the database whenever a transaction has found that it is not admitted.
    pub(crate) async fn keep_admitted(&self) -> Infallible {
        let guard = self.database.guard();
        loop {
            guard.until_in_doubt().await;
            let mut empty_since = None;
            loop {
                let began = Instant::now();
                let why = match self.admit_again(&mut empty_since).await {
                    Ok(()) => break,
                    Err(DatabaseError::NotWhole(why)) => why,
                    Err(error) => error.to_string(),
                };
                if guard.note(Some(why.clone())) {
                    tracing::error!(error = %DatabaseError::NotWhole(why), "the books wait");
                }
                sleep(PAUSE_BETWEEN_CHECKS + began.elapsed()).await;
            }
            tracing::info!("the database has been checked, and is whole");
            guard.note(None);
        }
    }

    async fn admit_again(&self, empty_since: &mut Option<Instant>) -> Result<()> {
        let (database, since) = (&self.database, empty_since.take());
        let mut session = setup_transaction(database).await?.without_haste().await?;
        if is_admitted(database, &mut session).await? {
            return Ok(());
        } else if inspect(database, &mut session).await? == Contents::Nothing {
            if empty_since
                .insert(since.unwrap_or_else(Instant::now))
                .elapsed()
                < EMPTY_TIME
            {
                return schema::lacks("it has no tables".into());
            }
            tracing::warn!(
                "the database has been emptied, so the books are rebuilt from the ledger"
            );
        }
        renew(database, &mut session).await?;
        self.found_again(&mut session).await?;
        database.commit_admission(session).await
    }
}
