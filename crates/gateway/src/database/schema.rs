//! The books' tables: bringing them up to date, and finding out whether a database has all of them, with all their rows.

use super::error::{DatabaseError, Result};
use super::session::Session;
use super::tallies::{self, Tallied};
use super::{guard, own_tables};

/// The last migration of the first release with accounts.
const OLDEST_VERSION: i64 = 1060;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contents {
    Nothing,
    /// All tables and keys are there, but the books are from before tallies.
    Untallied,
    Whole,
}

impl Session {
    /// Brings the schema up to date. New books need a database that can hold every name.
    pub async fn migrate(&mut self) -> Result<()> {
        let sql = "SELECT current_setting('server_encoding')
            WHERE current_setting('server_encoding') <> 'UTF8' AND to_regclass('_sqlx_migrations') IS NULL";
        if self.either(true, false)
            && let Some((encoding,)) = self.first::<(String,)>(sql, vec![]).await?
        {
            return Err(DatabaseError::Unfit(format!(
                "its encoding is {encoding}; create it with ENCODING 'UTF8'"
            )));
        }
        if self.is_up_to_date().await? {
            // It still compares the migrations' texts.
            return self.apply(self.migrations()).await;
        }
        let is_postgres = self.either(true, false);
        if is_postgres {
            let done = versions(self).await?.unwrap_or_default();
            own_tables::check(self, &done).await?;
        }
        self.apply(self.migrations()).await?;
        if is_postgres {
            guard::make_function(self).await?;
            own_tables::mark(self).await?;
            own_tables::hand_over(self).await?;
        }
        tallies::begin_missing(self).await
    }

    /// A dump of tables alone, as by `pg_dump -t`, lacks the migrations' functions, and so loses the triggers that call them.
    /// Call it after [`Session::migrate`].
    pub async fn make_lost_functions(&mut self) -> Result<()> {
        let lost = "SELECT 1 WHERE to_regproc('books_tally') IS NULL";
        if self.either(false, true) || !self.finds(lost).await? {
            return Ok(());
        }
        let migrations = self.migrations();
        // In those files, each is a paragraph of its own.
        let paragraphs = (migrations.iter()).flat_map(|it| it.sql.as_str().split("\n\n"));
        let makes_one =
            |it: &&str| it.contains("CREATE OR REPLACE FUNCTION") || it.contains("CREATE TRIGGER");
        let sql = Vec::from_iter(paragraphs.filter(makes_one)).join("\n");
        self.script(&sql).await?;
        guard::make_function(self).await?;
        own_tables::hand_over(self).await?;
        tallies::begin_missing(self).await
    }

    pub async fn has_migration(&mut self, version: i64) -> Result<bool> {
        Ok(versions(self)
            .await?
            .is_some_and(|it| it.contains(&version)))
    }

    pub async fn is_up_to_date(&mut self) -> Result<bool> {
        let done = versions(self).await?.unwrap_or_default();
        Ok(self
            .migrations()
            .iter()
            .all(|it| done.contains(&it.version)))
    }

    /// Never change a file that has been released: sqlx refuses books that were made with another text.
    fn migrations(&self) -> sqlx::migrate::Migrator {
        self.either(
            sqlx::migrate!("migrations/postgres"),
            sqlx::migrate!("migrations/sqlite"),
        )
    }
}

/// The migrations that the database has had.
async fn versions(session: &mut Session) -> Result<Option<Vec<i64>>> {
    if !session.has_table("_sqlx_migrations").await? {
        return Ok(None);
    }
    let sql = "SELECT version FROM _sqlx_migrations";
    let rows: Vec<(i64,)> = session.query(sql, vec![]).await?;
    Ok(Some(rows.into_iter().map(|it| it.0).collect()))
}

/// Reads all tables, and keeps others from changing them until the transaction ends. The cheap checks come first, since a
/// gateway asks again and again during a restore.
pub async fn inspect(session: &mut Session) -> Result<Contents> {
    let Some((version, tables)) = inspect_schema(session).await? else {
        return Ok(Contents::Nothing);
    };
    if version < tallies::FIRST_VERSION {
        return Ok(Contents::Untallied);
    }
    check_key(session, "tallies").await?;
    tallies::gather(session).await?;
    let mut expected = Vec::new();
    for table @ Tallied(name) in tables {
        let Some(noted) = table.noted(session).await? else {
            return lacks(format!("the table {name} has no tally"));
        };
        if !table.is_kept(session).await? {
            return lacks(format!("the table {name} lacks its triggers"));
        } else if noted.row_count > 0 && !session.has_rows(name).await? {
            return lacks(format!("the table {name} is empty"));
        }
        expected.push((table, noted));
    }
    for (table @ Tallied(name), noted) in expected {
        let found = table.count(session).await?;
        let (has, had) = (found.row_count, noted.row_count);
        if has != had {
            return lacks(format!("the table {name} has {has} rows, and not {had}"));
        } else if found != noted {
            return lacks(format!(
                "the table {name} is from another time than the rest"
            ));
        }
    }
    Ok(Contents::Whole)
}

/// The same without the rows. Gives the last migration and the tables, unless the database has none.
pub async fn inspect_schema(session: &mut Session) -> Result<Option<(i64, Vec<Tallied>)>> {
    let restoring = "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore'";
    if session.either(true, false) && session.finds(restoring).await? {
        return lacks("pg_restore is at work in it".into());
    }
    let version = versions(session)
        .await?
        .map(|it| it.into_iter().max().unwrap_or(0));
    let tables = tallies::tables(session, version.unwrap_or(0).max(OLDEST_VERSION));
    let mut missing = Vec::new();
    for Tallied(name) in &tables {
        if !session.has_table(name).await? {
            missing.push(name);
        }
    }
    let version = match (version, missing.first()) {
        (None, _) if missing.len() == tables.len() => return Ok(None),
        (_, Some(name)) => return lacks(format!("the table {name} is missing")),
        (Some(version @ OLDEST_VERSION..), None) => version,
        _ => return lacks("the table _sqlx_migrations lacks rows".into()),
    };
    for Tallied(name) in &tables {
        check_key(session, name).await?;
    }
    match session.either(true, false) {
        true => lock(session, &tables).await?,
        false => check_pages(session).await?,
    }
    Ok(Some((version, tables)))
}

/// A dump makes the keys last, and until then a table would take a row twice.
async fn check_key(session: &mut Session, table: &str) -> Result<()> {
    let sql = session.either(
        "SELECT 1 FROM pg_index WHERE indrelid = to_regclass($1) AND indisunique AND indisvalid",
        "SELECT 1 FROM sqlite_schema WHERE name = $1",
    );
    match session.first::<()>(sql, vec![table.into()]).await? {
        Some(()) => Ok(()),
        None => lacks(format!("the table {table} lacks its key")),
    }
}

/// It gives way before PostgreSQL looks for a deadlock, which it might end by undoing a restore. But autovacuum gives way only
/// to one that has waited longer than that. A user who may not see locks tries again until autovacuum has ended.
async fn lock(session: &mut Session, tables: &[Tallied]) -> Result<()> {
    let sees_locks = "SELECT 1 WHERE has_table_privilege('pg_locks', 'SELECT') AND has_table_privilege('pg_database', 'SELECT')";
    let outwait_autovacuum = match session.finds(sees_locks).await? {
        true => "SELECT set_config('lock_timeout', (setting::int + 2000)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout' AND EXISTS (
            SELECT FROM pg_locks JOIN pg_database ON oid = database WHERE datname = current_database() AND mode = 'ShareUpdateExclusiveLock');",
        false => "",
    };
    // A migration may need a table to itself. A busy twin always has a transaction that has read that table, and waits for one of
    // the locks below. Each reads `admission` first, so there they wait with nothing in hand.
    let will_migrate = !session.is_up_to_date().await? && session.has_table("admission").await?;
    let hold_twins = if will_migrate { "LOCK admission;" } else { "" };
    let names = Vec::from_iter(tables.iter().map(|it| it.0)).join(", ");
    let sql = format!(
        "SET LOCAL lock_timeout = '500ms'; {outwait_autovacuum} {hold_twins}
         LOCK posted_head IN EXCLUSIVE MODE; LOCK {names} IN SHARE ROW EXCLUSIVE MODE"
    );
    session.script(&sql).await.map(drop)
}

/// Pages from two times can leave a table right and its index wrong.
async fn check_pages(session: &mut Session) -> Result<()> {
    match session.script("PRAGMA integrity_check(1)").await? {
        Some(found) if found != "ok" => lacks(format!("SQLite finds {found:?}")),
        _ => Ok(()),
    }
}

pub fn lacks<T>(why: String) -> Result<T> {
    Err(DatabaseError::NotWhole(why))
}
