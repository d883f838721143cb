//! One way to run SQL on PostgreSQL and on SQLite.
//!
//! Rows are read into typed records ([`cell`]). Many rows go to the database as one JSON parameter, which a statement
//! sees as a table called `given`. So a transaction takes the same few round trips for a thousand payments as for one.

mod cell;
mod error;
mod link;
pub mod location;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions, Permissions};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::time::Duration;

use serde::Serialize;
use serde::de::IgnoredAny;
use sqlx::postgres::PgRow;
use sqlx::sqlite::{SqliteConnectOptions, SqliteRow};
use sqlx::{AssertSqlSafe, FromRow, Postgres, Sqlite};

pub(crate) use self::cell::read_as;
pub use self::cell::{Cell, WrongCell};
pub use self::error::{DatabaseError, Result};
use self::link::{Link, in_time, pool};

/// How long a statement may take, unless it is part of a report.
const STATEMENT_TIME: Duration = Duration::from_secs(30);
const REPORT_TIME: Duration = Duration::from_secs(3_600);
const GENERAL_CONNECTIONS: u32 = 16;
const REPORT_CONNECTIONS: u32 = 2;

/// A commit must be on disk before a payment is sent. A gateway that freezes or vanishes while it holds a lock must
/// not stop the others. And every statement has an index made for it, which the planner must use even when its
/// statistics date from when a table was small.
const POSTGRES_SETTINGS: &str = "
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off';
    SET default_transaction_isolation = 'read committed';
    SET idle_in_transaction_session_timeout = '5s'; SET tcp_user_timeout = '10s';
    SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_bitmapscan = off;
    SET plan_cache_mode = force_custom_plan; SET jit = off; SET client_min_messages = warning";
const POSTGRES_REPORT_SETTINGS: &str = "SET default_transaction_isolation = 'repeatable read'";
const SQLITE_SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA cache_size = -65536";

/// A record that can be read from both databases, as `#[derive(sqlx::FromRow)]` makes it.
pub trait Row: for<'r> FromRow<'r, PgRow> + for<'r> FromRow<'r, SqliteRow> + Send + Unpin {}
impl<T: for<'r> FromRow<'r, PgRow> + for<'r> FromRow<'r, SqliteRow> + Send + Unpin> Row for T {}

#[derive(Clone)]
enum Either<P, S> {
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

type Pool = Either<sqlx::Pool<Postgres>, sqlx::Pool<Sqlite>>;

#[derive(Clone)]
pub struct Database {
    /// For transactions on money, so that they never queue for a connection behind reads.
    writers: Pool,
    general: Pool,
    reports: Pool,
}

impl Database {
    /// `location` is a `postgres://` URL or a file's path. Nothing connects until it is needed.
    pub fn new(location: &str) -> Result<Database> {
        if location::is_url(location) {
            return Database::postgres(location);
        }
        keep_private(location).map_err(|error| match error.kind() {
            std::io::ErrorKind::StorageFull => sqlx::Error::Io(error),
            _ => sqlx::Error::Configuration(error.into()),
        })?;
        let file = SqliteConnectOptions::new().filename(location);
        let open = |size| Either::Sqlite(pool(file.clone(), size, SQLITE_SETTINGS));
        Ok(Database {
            writers: open(1),
            general: open(GENERAL_CONNECTIONS),
            reports: open(REPORT_CONNECTIONS),
        })
    }

    pub fn postgres(url: &str) -> Result<Database> {
        let server = location::server(url)?;
        let open = |size, settings| Either::Postgres(pool(server.clone(), size, settings));
        Ok(Database {
            // One each for the intake, the follower, deferred deposits, the audit log and reviews.
            writers: open(5, POSTGRES_SETTINGS),
            general: open(GENERAL_CONNECTIONS, POSTGRES_SETTINGS),
            reports: open(REPORT_CONNECTIONS, POSTGRES_REPORT_SETTINGS),
        })
    }

    pub fn is_postgres(&self) -> bool {
        matches!(self.general, Either::Postgres(_))
    }

    /// For single statements that only read.
    pub async fn read(&self) -> Result<Session> {
        Session::open(&self.general, None, STATEMENT_TIME).await
    }

    /// For single statements that write, each of which commits by itself.
    pub async fn write(&self) -> Result<Session> {
        let pool = match self.writers {
            Either::Postgres(_) => &self.general,
            // SQLite has one writer at a time, and a queue here is fairer than its own polling.
            Either::Sqlite(_) => &self.writers,
        };
        Session::open(pool, None, STATEMENT_TIME).await
    }

    /// Rolls back unless it is committed.
    pub async fn transaction(&self) -> Result<Session> {
        let begin = match self.writers {
            Either::Postgres(_) => "BEGIN",
            Either::Sqlite(_) => "BEGIN IMMEDIATE",
        };
        Session::open(&self.writers, Some(begin), STATEMENT_TIME).await
    }

    /// For long reads, all of which see the database as it was at the first.
    pub async fn snapshot(&self) -> Result<Session> {
        Session::open(&self.reports, Some("BEGIN"), REPORT_TIME).await
    }
}

/// The books hold names and phone numbers, so a new file is its owner's alone. One that a restore has left open to
/// everyone is closed to all but its group. SQLite gives its other files the same mode.
fn keep_private(path: &str) -> std::io::Result<()> {
    let Ok(found) = fs::metadata(path) else {
        let mut new = OpenOptions::new();
        return new
            .append(true)
            .create(true)
            .mode(0o600)
            .open(path)
            .map(drop);
    };
    match found.permissions().mode() {
        mode if mode & 0o007 == 0 => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode & 0o770)),
    }
}

pub enum Param {
    Integer(u64),
    Text(String),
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
    link: Either<Link<Postgres>, Link<Sqlite>>,
    time_limit: Duration,
}

impl Session {
    async fn open(
        pool: &Pool,
        begin: Option<&'static str>,
        time_limit: Duration,
    ) -> Result<Session> {
        let link = match pool {
            Either::Postgres(pool) => Either::Postgres(Link::open(pool, begin).await?),
            Either::Sqlite(pool) => Either::Sqlite(Link::open(pool, begin).await?),
        };
        Ok(Session { link, time_limit })
    }

    /// Picks the text for this database.
    pub fn either<T>(&self, postgres: T, sqlite: T) -> T {
        match self.link {
            Either::Postgres(_) => postgres,
            Either::Sqlite(_) => sqlite,
        }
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
        // Never change a file that has been released: sqlx refuses books that were made with another text.
        let mut migrations = self.either(
            sqlx::migrate!("migrations/postgres"),
            sqlx::migrate!("migrations/sqlite"),
        );
        migrations.set_ignore_missing(true).set_locking(false);
        on_either!(&mut self.link, link => in_time(REPORT_TIME, migrations.run(link.connection())).await)
    }

    /// `sql` must be made of this program's own text. Whatever comes from outside goes in `params`.
    pub async fn query<T: Row>(&mut self, sql: &str, params: Vec<Param>) -> Result<Vec<T>> {
        on_either!(&mut self.link, link => {
            let mut query = sqlx::query_as(AssertSqlSafe(sql));
            for param in params {
                query = match param {
                    Param::Integer(number) => query.bind(signed(number)?),
                    Param::Text(text) => query.bind(text),
                };
            }
            in_time(self.time_limit, query.fetch_all(link.connection())).await
        })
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
        let rows = Vec::from_iter(keys.into_iter().map(|key| BTreeMap::from([(column, key)])));
        // As a join, PostgreSQL would read all of a queue for each key, whenever its statistics say that the queue is empty.
        let keys = self.either(
            "= ANY (ARRAY (SELECT * FROM keys))",
            "IN (SELECT * FROM keys)",
        );
        let sql = format!(
            ", keys AS (SELECT {column} FROM given) {head} FROM {table} WHERE {column} {keys} {tail}"
        );
        self.query_given(table, &rows, &sql, vec![]).await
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

    /// After an error here, the transaction may or may not have been committed.
    pub async fn commit(mut self) -> Result<()> {
        // The commit checks the foreign keys, row by row. Under our other settings each check would be planned anew.
        if matches!(&self.link, Either::Postgres(link) if link.is_in_transaction()) {
            self.execute("SET LOCAL plan_cache_mode = force_generic_plan", vec![])
                .await?;
        }
        on_either!(&mut self.link, link => in_time(self.time_limit, link.commit()).await)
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
