//! A transaction in one round trip. The server never waits for the gateway in it, so one that freezes holds no lock.

use super::session::STATEMENT_TIME;
use super::{Database, DatabaseError, Result};

const SAVED: &str = "(SELECT ledger FROM posted_head)";

impl Database {
    /// For the promise, the turns, the appends in flight and the owed blocks. It commits the statements in `writes`, if there are
    /// any. Then it returns the last saved ledger, and the values in the list `read`, one after another.
    pub async fn at_once(&self, writes: &str, read: &str) -> Result<(u64, String)> {
        let begin = match writes {
            "" => format!("SELECT ''{}", self.condition_if_postgres()),
            _ => format!("{}; {writes} COMMIT", self.writers_begin()),
        };
        let saved = match self.is_postgres() {
            true => SAVED.into(),
            // SQLite has the books in another file.
            false => {
                let sql = format!("BEGIN; SELECT concat({SAVED})");
                let (session, saved) = self.open_books(&self.rows, &sql, STATEMENT_TIME).await?;
                session.commit().await?;
                format!("'{}'", saved.unwrap_or_default())
            }
        };
        let sql = format!("{begin}; SELECT concat({saved}, ';', {read})");
        let (session, text) = self.open(&self.turns, &sql, STATEMENT_TIME).await?;
        session.note_commit();
        let parts = text.as_ref().and_then(|it| it.split_once(';'));
        let found = parts.and_then(|(saved, rest)| Some((saved.parse().ok()?, rest.into())));
        found.ok_or_else(|| DatabaseError::Unexpected("no row in posted_head".into()))
    }

    fn condition_if_postgres(&self) -> String {
        if self.is_postgres() {
            self.condition()
        } else {
            String::new()
        }
    }
}
