//! Moving the books from SQLite to PostgreSQL, with every key, hold and undelivered event.

use super::alarms::{self, MOVED};
use super::{Books, migrate, setup_transaction};
use crate::SetupError;
use crate::database::{Cell, Database, DatabaseError, Result, Session};

const ROWS_AT_ONCE: u64 = 2_000;

#[derive(sqlx::FromRow)]
struct Page {
    /// A JSON array.
    json: String,
    #[sqlx(try_from = "Cell")]
    last: Option<u64>,
}

impl Books {
    /// Copies the books into `target`, which must have none. These stop paying first, so the two never both do.
    pub async fn move_to(&self, target: &Database) -> std::result::Result<(), SetupError> {
        let refuse = |why: &str| Err(SetupError::Config(why.into()));
        if self.database.is_postgres() || !target.is_postgres() {
            return refuse("books can move only from an SQLite file to a postgres:// URL");
        } else if migrate(target).await?.is_some() {
            return refuse("that database holds books already; give an empty one");
        } else if !self.alarms().await?.0.is_empty() {
            // One of them may say that the books have moved before, and are paying elsewhere.
            return refuse("these books have alarms; run `trellis gateway resume` first");
        }
        let mut source = self.database.transaction().await?;
        alarms::raise(&mut source, vec![MOVED.into()]).await?;
        source.commit().await?;
        let mut session = setup_transaction(target).await?;
        let home = target.identity(&mut session, "progress").await?;
        Ok(copy(self.database.transaction().await?, session, &home).await?)
    }

    /// For changing customers or rates, which the caller then commits. A file that the books have left would lose the change.
    pub(super) async fn begin_change(&self) -> Result<Session> {
        if self.database.is_postgres() {
            return self.database.write().await;
        }
        let mut session = self.database.transaction().await?;
        self.check_not_moved(&mut session).await?;
        Ok(session)
    }

    /// A file that the books have left takes no more ledgers. Otherwise a gateway that was left running would see them
    /// further on than their copy, which would then look like a backup.
    pub(super) async fn check_not_moved(&self, session: &mut Session) -> Result<()> {
        let sql = "SELECT 1 FROM alarms WHERE what = $1";
        if !self.database.is_postgres()
            && session
                .first::<()>(sql, vec![MOVED.into()])
                .await?
                .is_some()
        {
            return Err(DatabaseError::Moved);
        }
        Ok(())
    }
}

/// `source` excludes all writers meanwhile.
async fn copy(mut source: Session, mut target: Session, home: &str) -> Result<()> {
    // Otherwise the server would keep a check for every row in memory until the commit.
    target
        .execute("SET CONSTRAINTS ALL IMMEDIATE", vec![])
        .await?;
    // In the order in which they were made, so each comes after those that it refers to.
    let tables = r#"SELECT name, (SELECT group_concat(printf('%Q, "%w"', name, name)) FROM pragma_table_info(tables.name))
        FROM sqlite_schema AS tables WHERE type = 'table' AND name NOT GLOB '*sql*' ORDER BY rowid"#;
    for (table, fields) in source.query::<(String, String)>(tables, vec![]).await? {
        let read = format!(
            "SELECT json_group_array(json_object({fields})) AS json, MAX(position) AS last
             FROM (SELECT rowid AS position, * FROM {table} WHERE rowid >= $1 ORDER BY rowid LIMIT {ROWS_AT_ONCE})"
        );
        let write = format!(
            "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1::json)"
        );
        let mut next = 0;
        while let Page {
            json,
            last: Some(last),
        } = source.one(&read, vec![next.into()]).await?
        {
            target.execute(&write, vec![json.as_str().into()]).await?;
            next = last + 1;
        }
    }
    target
        .execute("DELETE FROM alarms WHERE what = $1", vec![MOVED.into()])
        .await?;
    target
        .execute("UPDATE progress SET home = $1", vec![home.into()])
        .await?;
    target.commit().await
}
