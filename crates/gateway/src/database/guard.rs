//! Keeps transactions out of a database that is not **admitted.**
//!
//! Books that have been found whole get a mark that no restore carries along. Each transaction looks for it first.
//!
//! In PostgreSQL the mark is what the catalog said of each table, and comparing all that takes 170 µs. So each server process
//! keeps a **digest** of the catalog as a constant in a plan. The plan names every table, and the server discards it when
//! anything about one of them changes. Only if that digest is not the admitted one is each table compared.

use std::sync::Arc;

use tokio::sync::watch;

use super::error::{DatabaseError, Result};
use super::session::Session;
use super::sqlite_file::SqliteFile;
use super::tallies;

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
            WITH found AS (
                SELECT name, tgrelid, made.xmin AS made_by FROM (SELECT name FROM tallies UNION SELECT 'tallies') AS tables
                JOIN pg_trigger AS made ON tgrelid = to_regclass(name) AND tgname = 'tally_insert')
            INSERT INTO admission (name, file_node, trigger_made_by, written_by, in_schema, digest)
            SELECT name, pg_relation_filenode(tgrelid), made_by, pg_current_xact_id()::xid, current_schema(),
                (SELECT books_digest(VARIADIC array_agg(tgrelid::regclass ORDER BY name)) FROM found)
            FROM found";
        match self {
            Place::File(file) => file.mark(session).await,
            Place::Server => session.script(sql).await.map(drop),
        }
    }
}

/// For PostgreSQL, once a migration may have changed which tables there are. No plan is discarded when a table in an earlier
/// schema comes to hide one of them, so it also compares the schema.
pub async fn make_function(session: &mut Session) -> Result<()> {
    let tables = tallies::tables(session, i64::MAX).into_iter();
    let mut names = Vec::from_iter(tables.map(|it| it.0).chain(["tallies"]));
    names.sort_unstable();
    let sql = format!(
        "CREATE OR REPLACE FUNCTION books_must_be_admitted() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
         BEGIN
             PERFORM FROM admission WHERE xmin = written_by AND in_schema = current_schema() AND digest = books_digest('{}') LIMIT 1;
             IF NOT FOUND AND NOT books_are_admitted() THEN
                 RAISE 'the books'' tables have been replaced since they were checked' USING ERRCODE = '55T01';
             END IF;
             RETURN true;
         END $$",
        names.join("', '")
    );
    session.script(&sql).await.map(drop)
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
