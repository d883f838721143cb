//! Keeps transactions out of a database that is not **admitted.**
//!
//! Books that have been found whole get a mark that no restore carries along. Each transaction looks for it first.

use std::sync::Arc;

use tokio::sync::watch;

use super::error::{DatabaseError, Result};
use super::session::Session;
use super::sqlite_file::SqliteFile;

/// Where the mark is. For PostgreSQL, see the migration that makes `admission`.
#[derive(Clone)]
pub enum Place {
    Server,
    File(Arc<SqliteFile>),
}

impl Place {
    pub async fn is_admitted(&self, session: &mut Session) -> Result<bool> {
        let exists = "SELECT 1 WHERE to_regproc('books_are_admitted') IS NOT NULL";
        let fits = "SELECT 1 WHERE books_are_admitted()";
        Ok(session.has_table("admission").await?
            && match self {
                Place::File(file) => file.has_its_mark(session).await?,
                Place::Server => session.finds(exists).await? && session.finds(fits).await?,
            })
    }

    pub async fn admit(&self, session: &mut Session) -> Result<()> {
        let sql = "DELETE FROM admission;
            INSERT INTO admission SELECT name, pg_relation_filenode(tgrelid), made.xmin, pg_current_xact_id()::xid
            FROM (SELECT name FROM tallies UNION SELECT 'tallies') AS tables
            JOIN pg_trigger AS made ON tgrelid = to_regclass(name) AND tgname = 'tally_insert'";
        match self {
            Place::File(file) => file.mark(session).await,
            Place::Server => session.script(sql).await.map(drop),
        }
    }
}

/// Why the books are in doubt, while they are. No transaction begins meanwhile, so none gets in a restore's way.
#[derive(Default)]
pub struct Guard(watch::Sender<Option<String>>);

impl Guard {
    pub fn check(&self) -> Result<()> {
        match &*self.0.borrow() {
            Some(why) => Err(DatabaseError::NotWhole(why.clone())),
            None => Ok(()),
        }
    }

    /// Returns the error for the transaction that missed the mark.
    pub fn miss(&self) -> DatabaseError {
        let why = "its tables have been replaced, and are being checked";
        self.0.send_modify(|it| _ = it.get_or_insert(why.into()));
        DatabaseError::NotWhole(why.into())
    }

    /// Returns whether that is news.
    pub fn note(&self, doubt: Option<String>) -> bool {
        self.0.send_replace(doubt.clone()) != doubt
    }

    pub async fn until_in_doubt(&self) {
        let _ = self.0.subscribe().wait_for(Option::is_some).await;
    }
}
