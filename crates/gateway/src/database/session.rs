//! A transaction, and the statements in it.
//!
//! Rows are read into typed records ([`cell`]). Many rows go to the database as one JSON parameter, which a statement
//! sees as a table called `given`. So a transaction takes the same few round trips for a thousand payments as for one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use sqlx::postgres::PgRow;
use sqlx::sqlite::SqliteRow;
use sqlx::{AssertSqlSafe, Connection, FromRow, PgConnection, SqliteConnection};

use super::columns::Columns;
use super::error::{DatabaseError, Result};
use super::link::{self, Driver, Link, in_time};

/// How long a statement may take, unless it is part of a report.
pub const STATEMENT_TIME: Duration = Duration::from_secs(30);
pub const REPORT_TIME: Duration = Duration::from_secs(3_600);
/// A condition for PostgreSQL, which fails its statement unless it holds.
pub const MUST_BE_ADMITTED: &str = "books_must_be_admitted()";

/// A record that can be read from both databases, as `#[derive(sqlx::FromRow)]` makes it.
pub trait Row: for<'r> FromRow<'r, PgRow> + for<'r> FromRow<'r, SqliteRow> + Send + Unpin {}
impl<T: for<'r> FromRow<'r, PgRow> + for<'r> FromRow<'r, SqliteRow> + Send + Unpin> Row for T {}

#[derive(Clone)]
pub enum Either<P, S> {
    Postgres(P),
    Sqlite(S),
}

/// The same code for both databases, whose types differ.
macro_rules! on_either {
    ($either:expr, $inner:ident => $body:expr) => {
        match $either {
            Either::Postgres($inner) => $body,
            Either::Sqlite($inner) => $body,
        }
    };
}

pub type Pool = Either<Arc<link::Pool<PgConnection>>, Arc<link::Pool<SqliteConnection>>>;

pub enum Param {
    Integer(u64),
    Text(String),
    /// These two are for [`Session::is_among`].
    Integers(Vec<i64>),
    Texts(Vec<String>),
}

impl From<u64> for Param {
    fn from(number: u64) -> Param {
        Param::Integer(number)
    }
}

impl From<&str> for Param {
    fn from(text: &str) -> Param {
        Param::Text(text.into())
    }
}

pub struct Session {
    link: Either<Link<PgConnection>, Link<SqliteConnection>>,
    time_limit: Duration,
    /// If each statement commits by itself, what begins the next one's transaction.
    pub(super) begin_again: Option<String>,
    pub(super) is_guarded: bool,
}

impl Link<PgConnection> {
    fn list<T>(&self, values: Vec<T>) -> Vec<T> {
        values
    }
}

impl Link<SqliteConnection> {
    fn list(&self, values: Vec<impl Into<Value>>) -> String {
        Value::from(values).to_string()
    }
}

/// Awaits `$step` on `$link` for as long as its server may still answer.
macro_rules! guarded {
    ($link:ident, $limit:expr, $step:expr) => {{
        let patience = $link.patience($limit);
        let done = tokio::select! {
            biased;
            done = $step => done.map_err(DatabaseError::from),
            () = patience => Err(DatabaseError::Silent),
        };
        done.inspect_err(|error| $link.note_failure(error))
    }};
}

impl Session {
    /// Also returns what the script `begin` gave.
    pub(super) async fn open(
        pool: &Pool,
        begin: &str,
        time_limit: Duration,
    ) -> Result<(Session, Option<String>)> {
        let (link, given) = match pool {
            Either::Postgres(pool) => pool
                .begin(begin)
                .await
                .map(|(link, given)| (Either::Postgres(link), given))?,
            Either::Sqlite(pool) => pool
                .begin(begin)
                .await
                .map(|(link, given)| (Either::Sqlite(link), given))?,
        };
        Ok((
            Session {
                link,
                time_limit,
                begin_again: None,
                is_guarded: false,
            },
            given,
        ))
    }

    /// Gives each statement as long as one of a report.
    pub fn unhurried(self) -> Session {
        Session {
            time_limit: REPORT_TIME,
            ..self
        }
    }

    /// Picks the text for this database.
    pub fn either<T>(&self, postgres: T, sqlite: T) -> T {
        match self.link {
            Either::Postgres(_) => postgres,
            Either::Sqlite(_) => sqlite,
        }
    }

    /// SQL that follows a column, for whether it is in the list that is the parameter with that `number`.
    pub fn is_among(&self, number: usize) -> String {
        // The subquery hides the list from the planner, which would weigh each value, or make a join of it.
        self.either(
            format!("= ANY (COALESCE((SELECT ${number})))"),
            format!("IN (SELECT value FROM json_each(${number}))"),
        )
    }

    /// SQL for the exact sum of `amount` over the rows that meet `condition`, however large. It is read as an `i128`.
    pub fn sum(&self, condition: &str) -> String {
        let sum = |column| format!("COALESCE(SUM({column}) FILTER (WHERE {condition}), 0)");
        // SQLite has an amount as text, and its integers end at 2^63.
        let billions = sum("CAST(substr(amount, 1, max(length(amount) - 9, 0)) AS INTEGER)");
        let rest = sum("abs(CAST(substr(amount, -9) AS INTEGER)) * iif(amount GLOB '-*', -1, 1)");
        let in_parts = format!("{billions} || ' billion and ' || {rest}");
        self.either(sum("amount"), in_parts)
    }

    /// In the schema in which tables are made. A later one in PostgreSQL's search path may have other books.
    pub async fn has_table(&mut self, name: &str) -> Result<bool> {
        let sql = self.either(
            "SELECT 1 WHERE to_regclass(quote_ident(current_schema()) || '.' || $1) IS NOT NULL",
            "SELECT 1 FROM sqlite_schema WHERE name = $1",
        );
        Ok(self.first::<()>(sql, vec![name.into()]).await?.is_some())
    }

    pub async fn finds(&mut self, sql: &str) -> Result<bool> {
        Ok(self.first::<()>(sql, vec![]).await?.is_some())
    }

    /// `rows` is a table, which a `WHERE` may follow.
    pub async fn has_rows(&mut self, rows: &str) -> Result<bool> {
        self.finds(&format!("SELECT 1 FROM {rows} LIMIT 1")).await
    }

    /// A condition that fails its statement if a table has been replaced since the transaction began. No snapshot of
    /// PostgreSQL hides that: the table would just seem empty.
    pub fn is_still_admitted(&self) -> &'static str {
        match self.is_guarded {
            true => self.either(MUST_BE_ADMITTED, "true"),
            false => "true",
        }
    }

    /// For a transaction that goes through whole tables, or waits for something else meanwhile.
    pub async fn without_haste(mut self) -> Result<Session> {
        let sql =
            "SELECT set_config(name, reset_val, true) FROM pg_settings WHERE name LIKE 'enable_%'
            UNION SELECT set_config('idle_in_transaction_session_timeout', '1h', true)
            UNION SELECT set_config('statement_timeout', '1h', true)";
        self.execute(self.either(sql, "SELECT 1"), vec![]).await?;
        Ok(self.unhurried())
    }

    pub async fn apply(&mut self, mut migrations: sqlx::migrate::Migrator) -> Result<()> {
        migrations.set_ignore_missing(true).set_locking(false);
        // sqlx names the statements that it prepares for this, and behind a pooler those names outlast a gateway.
        if let Either::Postgres(link) = &mut self.link {
            in_time(STATEMENT_TIME, link.connection().clear_cached_statements()).await?;
            self.execute("DEALLOCATE ALL", vec![]).await?;
            // Or else `DROP TABLE IF EXISTS` would find the table of other books, in a later schema.
            let sql = "SELECT set_config('search_path', quote_ident(current_schema()), true)";
            self.execute(sql, vec![]).await?;
        }
        on_either!(&mut self.link, link => {
            in_time(STATEMENT_TIME, link.declare_transaction()).await?;
            in_time(REPORT_TIME, migrations.run_direct(None, link.connection(), false)).await
        })
    }

    /// `sql` must be made of this program's own text. Whatever comes from outside goes in `params`.
    pub async fn query<T: Row>(&mut self, sql: &str, params: Vec<Param>) -> Result<Vec<T>> {
        // The best plan for a search depends on what is sought. The planner sees nothing of a list.
        let is_single = |it: &Param| matches!(it, Param::Integer(_) | Param::Text(_));
        let is_search = sql.starts_with("SELECT") && params.iter().any(is_single);
        let is_kept = self.keeps_statements() && self.either(!is_search, true);
        on_either!(&mut self.link, link => {
            let mut query = sqlx::query_as(AssertSqlSafe(sql)).persistent(is_kept);
            for param in params {
                query = match param {
                    Param::Integer(number) => query.bind(signed(number)?),
                    Param::Text(text) => query.bind(text),
                    Param::Integers(list) => query.bind(link.list(list)),
                    Param::Texts(list) => query.bind(link.list(list)),
                };
            }
            if let Some(begin) = &self.begin_again {
                link.resume(begin).await?;
            }
            let rows = guarded!(link, self.time_limit, query.fetch_all(link.connection()))?;
            if self.begin_again.is_some() {
                guarded!(link, self.time_limit, link.commit())?;
            }
            Ok(rows)
        })
    }

    /// Runs several statements of a transaction in one round trip. Returns the text in the last row that any gave.
    pub async fn script(&mut self, sql: &str) -> Result<Option<String>> {
        on_either!(&mut self.link, link => guarded!(link, self.time_limit, link.connection().script(sql)))
    }

    pub async fn first<T: Row>(&mut self, sql: &str, params: Vec<Param>) -> Result<Option<T>> {
        Ok(self.query(sql, params).await?.into_iter().next())
    }

    /// For a row that must be there.
    pub async fn one<T: Row>(&mut self, sql: &str, params: Vec<Param>) -> Result<T> {
        let row = self.first(sql, params).await?;
        row.ok_or_else(|| DatabaseError::Unexpected(format!("no row for {sql}")))
    }

    pub async fn execute(&mut self, sql: &str, params: Vec<Param>) -> Result<()> {
        self.query::<()>(sql, params).await.map(drop)
    }

    /// Runs `sql` with `rows` as the table `given`. Their fields are named after columns of `table`, and have those types.
    /// The other `params` are numbered from `$2`.
    pub async fn query_given<T: Row>(
        &mut self,
        table: &str,
        rows: &[impl Serialize],
        sql: &str,
        mut params: Vec<Param>,
    ) -> Result<Vec<T>> {
        let Some(first) = rows.first() else {
            return Ok(Vec::new());
        };
        let given = match self.link {
            Either::Postgres(_) => {
                format!("SELECT * FROM json_populate_recordset(NULL::{table}, $1::json)")
            }
            Either::Sqlite(_) => {
                // An integer that is too large for SQLite is taken as its digits, which `->>` would round.
                let columns = field_names(first)?
                    .into_iter()
                    .map(|name| format!("iif(typeof(value->>'{name}') = 'real', value->'{name}', value->>'{name}') AS {name}"));
                format!(
                    "SELECT {} FROM json_each($1)",
                    Vec::from_iter(columns).join(", ")
                )
            }
        };
        params.insert(0, Param::Text(serde_json::to_string(rows)?));
        self.query(
            &format!("WITH given AS MATERIALIZED ({given}) {sql}"),
            params,
        )
        .await
    }

    pub async fn execute_given(
        &mut self,
        table: &str,
        rows: &[impl Serialize],
        sql: &str,
    ) -> Result<()> {
        self.query_given::<()>(table, rows, sql, vec![])
            .await
            .map(drop)
    }

    /// Runs `head`, such as `SELECT *`, on the rows of `table` whose `column` is one of `keys`.
    pub async fn query_by<T: Row>(
        &mut self,
        head: &str,
        Key { table, column }: Key,
        keys: Vec<impl Serialize>,
        tail: &str,
    ) -> Result<Vec<T>> {
        let keys = match serde_json::to_value(keys)? {
            keys if keys[0].is_number() => Param::Integers(serde_json::from_value(keys)?),
            keys if keys.get(0).is_some() => Param::Texts(serde_json::from_value(keys)?),
            _ => return Ok(Vec::new()),
        };
        let is_given = self.is_among(1);
        let sql = format!("{head} FROM {table} WHERE {column} {is_given} {tail}");
        self.query(&sql, vec![keys]).await
    }

    /// The rows with any of `keys`.
    pub async fn select<T: Row>(&mut self, key: Key, keys: Vec<impl Serialize>) -> Result<Vec<T>> {
        self.query_by("SELECT *", key, keys, "").await
    }

    /// Deletes the rows with any of `keys`, and returns them.
    pub async fn take<T: Row>(&mut self, key: Key, keys: Vec<impl Serialize>) -> Result<Vec<T>> {
        self.query_by("DELETE", key, keys, "RETURNING *").await
    }

    pub async fn delete(&mut self, key: Key, keys: Vec<impl Serialize>) -> Result<()> {
        self.query_by::<()>("DELETE", key, keys, "").await.map(drop)
    }

    pub async fn insert(&mut self, table: &str, rows: &[impl Serialize]) -> Result<()> {
        self.upsert(table, rows, "").await
    }

    /// `conflict` is an `ON CONFLICT` clause.
    pub async fn upsert(
        &mut self,
        table: &str,
        rows: &[impl Serialize],
        conflict: &str,
    ) -> Result<()> {
        let Some(first) = rows.first() else {
            return Ok(());
        };
        let columns = field_names(first)?.join(", ");
        // Without a WHERE, SQLite would read the ON of the conflict clause as that of a join.
        let sql = format!(
            "INSERT INTO {table} ({columns}) SELECT {columns} FROM given WHERE true {conflict}"
        );
        self.execute_given(table, rows, &sql).await
    }

    /// The same as [`Session::upsert`], in a transaction, at half the cost.
    pub async fn upsert_columns(
        &mut self,
        table: &str,
        rows: Columns,
        conflict: &str,
    ) -> Result<()> {
        self.count_upserted(table, rows, conflict).await.map(drop)
    }

    /// The same, which returns how many rows it has written.
    pub async fn count_upserted(
        &mut self,
        table: &str,
        rows: Columns,
        conflict: &str,
    ) -> Result<u64> {
        let insert = format!("INSERT INTO {table} ({})", rows.names());
        let (is_kept, mut written) = (self.keeps_statements(), 0);
        macro_rules! send {
            ($link:ident, $sources:expr) => {
                for (source, arguments) in $sources.map_err(sqlx::Error::Encode)? {
                    let sql = AssertSqlSafe(format!("{insert} {source} {conflict}"));
                    let query = sqlx::query_with(sql, arguments).persistent(is_kept);
                    let done = guarded!($link, self.time_limit, query.execute($link.connection()))?;
                    written += done.rows_affected();
                }
            };
        }
        match &mut self.link {
            Either::Postgres(link) => send!(link, rows.for_postgres()),
            Either::Sqlite(link) => send!(link, rows.for_sqlite()),
        }
        Ok(written)
    }

    /// The same as [`Session::query_given`], in a transaction, at half the cost. SQLite runs `sql` for a part of the rows at a time.
    pub async fn query_columns<T: Row>(&mut self, rows: Columns, sql: &str) -> Result<Vec<T>> {
        let with = format!("WITH given ({}) AS MATERIALIZED", rows.names());
        let (is_kept, mut found) = (self.keeps_statements(), Vec::new());
        macro_rules! send {
            ($link:ident, $sources:expr) => {
                for (source, arguments) in $sources.map_err(sqlx::Error::Encode)? {
                    let sql = AssertSqlSafe(format!("{with} ({source}) {sql}"));
                    let query = sqlx::query_as_with(sql, arguments).persistent(is_kept);
                    let rows: Vec<T> =
                        guarded!($link, self.time_limit, query.fetch_all($link.connection()))?;
                    found.extend(rows);
                }
            };
        }
        match &mut self.link {
            Either::Postgres(link) => send!(link, rows.for_postgres()),
            Either::Sqlite(link) => send!(link, rows.for_sqlite()),
        }
        Ok(found)
    }

    /// Commits, empties SQLite's log, and begins again. Returns false if a reader still needs the log. Writers wait meanwhile, so
    /// it soon gives up.
    pub(super) async fn empty_log(&mut self) -> Result<bool> {
        self.execute("COMMIT; PRAGMA busy_timeout = 100", vec![])
            .await?;
        let sql = "PRAGMA wal_checkpoint(TRUNCATE); PRAGMA busy_timeout = 5000; BEGIN";
        Ok(self.one::<(i64,)>(sql, vec![]).await? == (0,))
    }

    /// A pooler would not keep a prepared statement from one transaction to the next. And reports are planned by other settings.
    fn keeps_statements(&self) -> bool {
        match &self.link {
            Either::Postgres(link) => link.has_own_session() && self.time_limit < REPORT_TIME,
            Either::Sqlite(_) => true,
        }
    }

    /// For one whose script has ended its transaction.
    pub(super) fn note_commit(mut self) {
        on_either!(&mut self.link, link => link.note_commit())
    }

    /// After an error here, the transaction may or may not have been committed.
    pub async fn commit(mut self) -> Result<()> {
        on_either!(&mut self.link, link => guarded!(link, self.time_limit, link.commit()))
    }
}

/// An indexed column.
#[derive(Clone, Copy)]
pub struct Key {
    pub table: &'static str,
    pub column: &'static str,
}

fn signed(number: u64) -> Result<i64> {
    i64::try_from(number).map_err(|_| DatabaseError::TooLarge(number))
}

fn field_names(row: &impl Serialize) -> Result<Vec<String>> {
    let fields: BTreeMap<String, IgnoredAny> = serde_json::from_str(&serde_json::to_string(row)?)?;
    Ok(fields.into_keys().collect())
}
