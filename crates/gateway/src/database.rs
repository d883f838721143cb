//! One way to run SQL on PostgreSQL and on SQLite.
//!
//! Every column is `BIGINT` or `TEXT`, and rows are serde records. Many rows go to the database as one JSON parameter,
//! which a statement sees as a table called `given`. So a transaction takes the same few round trips for a thousand
//! payments as for one.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde::de::value::MapDeserializer;
use serde_json::Value;
use sqlx::any::{AnyPoolOptions, AnyRow};
use sqlx::pool::PoolConnection;
use sqlx::{
    Any, AnyConnection, AnyPool, AssertSqlSafe, Column, Row, Transaction, TypeInfo, ValueRef,
};

/// How long a request waits for a connection.
const CONNECT_TIME: Duration = Duration::from_secs(5);
/// How long a statement may take, unless it is part of a report.
const STATEMENT_TIME: Duration = Duration::from_secs(30);
const REPORT_TIME: Duration = Duration::from_secs(3_600);
const GENERAL_CONNECTIONS: u32 = 16;
const REPORT_CONNECTIONS: u32 = 2;

/// A commit must be on disk before a payment is sent. A gateway that freezes while it holds a lock must
/// not stop the others. And every statement has an index made for it, which the planner must use even when its
/// statistics date from when a table was small.
const POSTGRES_SETTINGS: &str = "
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off';
    SET default_transaction_isolation = 'read committed';
    SET idle_in_transaction_session_timeout = '5s';
    SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_bitmapscan = off;
    SET plan_cache_mode = force_custom_plan; SET jit = off; SET client_min_messages = warning";
const POSTGRES_REPORT_SETTINGS: &str = "SET default_transaction_isolation = 'repeatable read'";
const SQLITE_SETTINGS: &str =
    "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";

#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    #[error("the database failed: {0}")]
    Driver(#[from] sqlx::Error),
    #[error("the database did not answer in time")]
    Silent,
    #[error("the database holds what this version does not expect: {0}")]
    Unexpected(String),
}

impl From<serde_json::Error> for DatabaseError {
    fn from(error: serde_json::Error) -> DatabaseError {
        DatabaseError::Unexpected(error.to_string())
    }
}

impl DatabaseError {
    pub fn is_duplicate(&self) -> bool {
        matches!(self, Self::Driver(sqlx::Error::Database(error)) if error.is_unique_violation())
    }

    /// Whether it comes of a server that is down, starting or stopping (SQLSTATE class 57).
    pub fn may_pass(&self) -> bool {
        match self {
            Self::Driver(sqlx::Error::Database(error)) => {
                error.code().is_some_and(|code| code.starts_with("57"))
            }
            Self::Driver(sqlx::Error::Io(_) | sqlx::Error::PoolTimedOut) | Self::Silent => true,
            _ => false,
        }
    }
}

pub type Result<T> = std::result::Result<T, DatabaseError>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialect {
    Postgres,
    Sqlite,
}

pub struct Database {
    dialect: Dialect,
    /// For transactions on money, so that they never queue for a connection behind reads.
    writers: AnyPool,
    general: AnyPool,
    reports: AnyPool,
}

impl Database {
    /// `location` is a `postgres://` URL or a file's path. Nothing connects until it is needed.
    pub fn new(location: &str) -> Result<Database> {
        sqlx::any::install_default_drivers();
        let (dialect, url) = if location.starts_with("postgres") && location.contains("://") {
            (Dialect::Postgres, location.to_owned())
        } else {
            let escaped = location
                .replace('%', "%25")
                .replace('?', "%3F")
                .replace('#', "%23");
            (Dialect::Sqlite, format!("sqlite:{escaped}?mode=rwc"))
        };
        let (writers, settings, report_settings) = match dialect {
            // One each for the intake and the follower.
            Dialect::Postgres => (2, POSTGRES_SETTINGS, POSTGRES_REPORT_SETTINGS),
            Dialect::Sqlite => (1, SQLITE_SETTINGS, SQLITE_SETTINGS),
        };
        Ok(Database {
            dialect,
            writers: pool(&url, writers, settings)?,
            general: pool(&url, GENERAL_CONNECTIONS, settings)?,
            reports: pool(&url, REPORT_CONNECTIONS, report_settings)?,
        })
    }

    /// For single statements that only read.
    pub async fn read(&self) -> Result<Session> {
        Ok(self.session(Link::Plain(self.general.acquire().await?), STATEMENT_TIME))
    }

    /// For single statements that write, each of which commits by itself.
    pub async fn write(&self) -> Result<Session> {
        let pool = match self.dialect {
            Dialect::Postgres => &self.general,
            // SQLite has one writer at a time, and a queue here is fairer than its own polling.
            Dialect::Sqlite => &self.writers,
        };
        Ok(self.session(Link::Plain(pool.acquire().await?), STATEMENT_TIME))
    }

    /// Rolls back unless it is committed.
    pub async fn transaction(&self) -> Result<Session> {
        let transaction = match self.dialect {
            Dialect::Postgres => self.writers.begin().await?,
            Dialect::Sqlite => self.writers.begin_with("BEGIN IMMEDIATE").await?,
        };
        Ok(self.session(Link::Transaction(transaction), STATEMENT_TIME))
    }

    /// For long reads, all of which see the database as it was at the first.
    pub async fn snapshot(&self) -> Result<Session> {
        Ok(self.session(Link::Transaction(self.reports.begin().await?), REPORT_TIME))
    }

    fn session(&self, link: Link, time_limit: Duration) -> Session {
        Session {
            dialect: self.dialect,
            link,
            time_limit,
        }
    }
}

fn pool(url: &str, connections: u32, settings: &'static str) -> Result<AnyPool> {
    let options = AnyPoolOptions::new()
        .max_connections(connections)
        .acquire_timeout(CONNECT_TIME)
        .test_before_acquire(false)
        .after_connect(move |connection, _| {
            Box::pin(async move { sqlx::raw_sql(settings).execute(connection).await.map(drop) })
        });
    Ok(options.connect_lazy(url)?)
}

enum Link {
    Plain(PoolConnection<Any>),
    Transaction(Transaction<'static, Any>),
}

pub enum Param {
    Integer(i64),
    Text(String),
}

impl From<u64> for Param {
    fn from(number: u64) -> Param {
        Param::Integer(number.try_into().unwrap_or(i64::MAX))
    }
}

impl From<&str> for Param {
    fn from(text: &str) -> Param {
        Param::Text(text.into())
    }
}

pub struct Session {
    dialect: Dialect,
    link: Link,
    time_limit: Duration,
}

impl Session {
    /// Picks the text for this database.
    pub fn either(&self, postgres: &'static str, sqlite: &'static str) -> &'static str {
        match self.dialect {
            Dialect::Postgres => postgres,
            Dialect::Sqlite => sqlite,
        }
    }

    /// `sql` must be made of this program's own text. Whatever comes from outside goes in `params`.
    pub async fn query<T: DeserializeOwned>(
        &mut self,
        sql: &str,
        params: Vec<Param>,
    ) -> Result<Vec<T>> {
        let query =
            params.into_iter().fold(
                sqlx::query(AssertSqlSafe(sql)),
                |query, param| match param {
                    Param::Integer(number) => query.bind(number),
                    Param::Text(text) => query.bind(text),
                },
            );
        let rows = tokio::time::timeout(self.time_limit, query.fetch_all(self.connection())).await;
        rows.map_err(|_| DatabaseError::Silent)??
            .iter()
            .map(decode)
            .collect()
    }

    pub async fn first<T: DeserializeOwned>(
        &mut self,
        sql: &str,
        params: Vec<Param>,
    ) -> Result<Option<T>> {
        Ok(self.query(sql, params).await?.into_iter().next())
    }

    /// For a row that must be there.
    pub async fn one<T: DeserializeOwned>(&mut self, sql: &str, params: Vec<Param>) -> Result<T> {
        let row = self.first(sql, params).await?;
        row.ok_or_else(|| DatabaseError::Unexpected(format!("no row for {sql}")))
    }

    pub async fn execute(&mut self, sql: &str, params: Vec<Param>) -> Result<()> {
        self.query::<Value>(sql, params).await.map(drop)
    }

    /// Several statements, without parameters.
    pub async fn script(&mut self, sql: &str) -> Result<()> {
        sqlx::raw_sql(AssertSqlSafe(sql))
            .execute(self.connection())
            .await?;
        Ok(())
    }

    /// Runs `sql` with `rows` as the table `given`. Their fields are named after columns of `table`, and have those types.
    /// The other `params` are numbered from `$2`.
    pub async fn query_given<T: DeserializeOwned>(
        &mut self,
        table: &str,
        rows: &[impl Serialize],
        sql: &str,
        mut params: Vec<Param>,
    ) -> Result<Vec<T>> {
        let Some(first) = rows.first() else {
            return Ok(Vec::new());
        };
        let given = match self.dialect {
            Dialect::Postgres => {
                format!("SELECT * FROM json_populate_recordset(NULL::{table}, $1::json)")
            }
            Dialect::Sqlite => {
                let columns = field_names(first)?
                    .into_iter()
                    .map(|name| format!("value->>'{name}' AS {name}"));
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
        self.query_given::<Value>(table, rows, sql, vec![])
            .await
            .map(drop)
    }

    /// Runs `head`, such as `SELECT *`, on the rows of `table` whose `column` is one of `keys`.
    pub async fn query_by<T: DeserializeOwned>(
        &mut self,
        head: &str,
        Key { table, column }: Key,
        keys: Vec<impl Serialize>,
        tail: &str,
    ) -> Result<Vec<T>> {
        let rows = Vec::from_iter(
            keys.into_iter()
                .map(|key| std::collections::BTreeMap::from([(column, key)])),
        );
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
    pub async fn select<T: DeserializeOwned>(
        &mut self,
        key: Key,
        keys: Vec<impl Serialize>,
    ) -> Result<Vec<T>> {
        self.query_by("SELECT *", key, keys, "").await
    }

    /// Deletes the rows with any of `keys`, and returns them.
    pub async fn take<T: DeserializeOwned>(
        &mut self,
        key: Key,
        keys: Vec<impl Serialize>,
    ) -> Result<Vec<T>> {
        self.query_by("DELETE", key, keys, "RETURNING *").await
    }

    pub async fn delete(&mut self, key: Key, keys: Vec<impl Serialize>) -> Result<()> {
        self.query_by::<Value>("DELETE", key, keys, "")
            .await
            .map(drop)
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
    pub async fn commit(self) -> Result<()> {
        if let Link::Transaction(transaction) = self.link {
            let committed = tokio::time::timeout(self.time_limit, transaction.commit()).await;
            committed.map_err(|_| DatabaseError::Silent)??;
        }
        Ok(())
    }

    fn connection(&mut self) -> &mut AnyConnection {
        match &mut self.link {
            Link::Plain(connection) => connection,
            Link::Transaction(transaction) => transaction,
        }
    }
}

/// An indexed column.
#[derive(Clone, Copy)]
pub struct Key {
    pub table: &'static str,
    pub column: &'static str,
}

fn field_names(row: &impl Serialize) -> Result<Vec<String>> {
    let fields: serde_json::Map<String, Value> =
        serde_json::from_value(serde_json::to_value(row)?)?;
    Ok(fields.into_iter().map(|(name, _)| name).collect())
}

fn decode<T: DeserializeOwned>(row: &AnyRow) -> Result<T> {
    let field = |column: &<Any as sqlx::Database>::Column| {
        let raw = row.try_get_raw(column.ordinal())?;
        Ok(if raw.is_null() {
            Value::Null
        } else if raw.type_info().name() == "TEXT" {
            row.try_get::<String, _>(column.ordinal())?.into()
        } else {
            row.try_get::<i64, _>(column.ordinal())?.into()
        })
    };
    let values: Vec<Value> = row.columns().iter().map(field).collect::<Result<_>>()?;
    let names = row.columns().iter().map(Column::name);
    Ok(T::deserialize(
        MapDeserializer::<_, serde_json::Error>::new(names.zip(values)),
    )?)
}
