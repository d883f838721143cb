//! One way to run SQL on PostgreSQL and on SQLite.
//!
//! Rows are read into typed records ([`cell`]). Many rows go to the database as one JSON parameter, which a statement
//! sees as a table called `given`. So a transaction takes the same few round trips for a thousand payments as for one.

mod cell;
mod columns;
mod error;
mod freshness;
mod link;
pub mod location;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions, Permissions};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::IgnoredAny;
use sqlx::postgres::PgRow;
use sqlx::sqlite::{SqliteConnectOptions, SqliteRow};
use sqlx::{AssertSqlSafe, Connection, FromRow, PgConnection, SqliteConnection};
use tokio::time::timeout;

pub(crate) use self::cell::read_as;
pub use self::cell::{Cell, WrongCell};
pub use self::columns::Columns;
pub use self::error::{DatabaseError, Result};
pub use self::freshness::{Freshness, Needed, Patience};
use self::link::{Driver, Hosts, Link, in_time};

/// How long a statement may take, unless it is part of a report.
const STATEMENT_TIME: Duration = Duration::from_secs(30);
const REPORT_TIME: Duration = Duration::from_secs(3_600);
const GENERAL_CONNECTIONS: usize = 16;
const REPORT_CONNECTIONS: usize = 2;
/// For the writer, the follower, and those who look rows up.
const ROW_CONNECTIONS: usize = 8;

/// A pooler may give each transaction another connection, so all settings are local to one.
///
/// Every statement has an index made for it, which the planner must use even when its statistics date from when a table was small.
const BY_INDEX: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
    SET LOCAL enable_bitmapscan = off; SET LOCAL jit = off";
/// Personal details must be on disk before a record names them. And a gateway that freezes or vanishes while it holds a lock
/// must not stop the others.
const FOR_WRITING: &str = "SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off';
    SET LOCAL idle_in_transaction_session_timeout = '5s'; SET LOCAL tcp_user_timeout = '10s'; SET LOCAL client_min_messages = warning";
const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
const POSTGRES_GREETING: &str = "SELECT extract(epoch FROM pg_postmaster_start_time())::text WHERE current_setting('transaction_read_only') = 'off'";
const SQLITE_GREETING: &str = "PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA cache_size = -65536; PRAGMA journal_mode = WAL";
/// SQLite has one writer for a file, and deciding must not wait for posting. So appends in flight have a file of their own,
/// which may be deleted.
const SQLITE_FLIGHTS_GREETING: &str =
    "PRAGMA synchronous = NORMAL; PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY;
    CREATE TABLE IF NOT EXISTS flights (id TEXT PRIMARY KEY, ended INTEGER, body TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS turn (id INTEGER PRIMARY KEY, seen INTEGER NOT NULL)";
/// Nor may a promise wait for a save or a turn. Its file may be deleted while no gateway runs.
const SQLITE_PROMISE_GREETING: &str = "PRAGMA promise.synchronous = NORMAL; PRAGMA promise.journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS promise.promise (id INTEGER PRIMARY KEY, ledger INTEGER NOT NULL, close_time_ms INTEGER NOT NULL)";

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

type Pool = Either<Arc<link::Pool<PgConnection>>, Arc<link::Pool<SqliteConnection>>>;

/// Each kind of work has its own connections, so that payments never queue for one behind reports.
#[derive(Clone)]
pub struct Database {
    writers: Pool,
    turns: Pool,
    promises: Pool,
    rows: Pool,
    general: Pool,
    reports: Pool,
    freshness: Arc<Freshness>,
    keeps_promises: bool,
}

impl Database {
    /// `location` is a `postgres://` URL or a file's path. Nothing connects until it is needed.
    pub fn new(location: &str) -> Result<Database> {
        if location::is_url(location) {
            return Database::postgres(location);
        }
        let file = |path: &str, greeting: &str| {
            keep_private(path).map_err(|error| match error.kind() {
                std::io::ErrorKind::StorageFull => sqlx::Error::Io(error),
                _ => sqlx::Error::Configuration(error.into()),
            })?;
            Ok::<_, DatabaseError>(Hosts::new(
                vec![SqliteConnectOptions::new().filename(path)],
                greeting,
            ))
        };
        let books = file(location, SQLITE_GREETING)?;
        let flights = file(&format!("{location}-flights"), SQLITE_FLIGHTS_GREETING)?;
        let promise = format!("{location}-promise");
        file(&promise, "")?;
        let attach = format!("ATTACH '{}' AS promise", promise.replace('\'', "''"));
        let readers = file(
            location,
            &format!("{attach}; {SQLITE_PROMISE_GREETING}; {SQLITE_GREETING}"),
        )?;
        let open = |hosts, size| Either::Sqlite(link::Pool::new(hosts, size));
        Ok(Database {
            writers: open(&books, 1),
            turns: open(&flights, 1),
            promises: open(&readers, 1),
            rows: open(&readers, ROW_CONNECTIONS),
            general: open(&readers, GENERAL_CONNECTIONS),
            reports: open(&readers, REPORT_CONNECTIONS),
            freshness: Arc::default(),
            keeps_promises: true,
        })
    }

    pub fn postgres(url: &str) -> Result<Database> {
        let hosts = Hosts::new(location::servers(url)?, POSTGRES_GREETING);
        let open = |size| Either::Postgres(link::Pool::new(&hosts, size));
        Ok(Database {
            writers: open(4),
            turns: open(1),
            promises: open(1),
            rows: open(ROW_CONNECTIONS),
            general: open(GENERAL_CONNECTIONS),
            reports: open(REPORT_CONNECTIONS),
            freshness: Arc::default(),
            keeps_promises: true,
        })
    }

    pub fn is_postgres(&self) -> bool {
        matches!(self.general, Either::Postgres(_))
    }

    pub fn freshness(&self) -> &Freshness {
        &self.freshness
    }

    /// The same database, whose reads never wait or fail with [`DatabaseError::Behind`]. Tell no customer what they find.
    pub fn even_if_behind(&self) -> Database {
        Database {
            freshness: Arc::default(),
            ..self.clone()
        }
    }

    /// The same database, whose reads do not wait until all that was answered from is saved. It is still never one that has
    /// gone back.
    pub fn as_saved(&self) -> Database {
        Database {
            keeps_promises: false,
            ..self.clone()
        }
    }

    /// For short reads, all of which see the database as it was at the first.
    pub async fn read(&self) -> Result<Session> {
        self.begin_patiently(&self.general, BY_INDEX, STATEMENT_TIME)
            .await
    }

    /// The same, for the rows that payments wait for.
    pub async fn rows(&self) -> Result<Session> {
        self.begin_patiently(&self.rows, BY_INDEX, STATEMENT_TIME)
            .await
    }

    /// It does not wait for books that are behind, or for promises.
    pub async fn rows_at_once(&self) -> Result<Session> {
        Ok(self
            .begin_fresh(&self.rows, BY_INDEX, STATEMENT_TIME)
            .await?
            .0)
    }

    /// For long reads.
    pub async fn snapshot(&self) -> Result<Session> {
        self.begin_patiently(&self.reports, "SET LOCAL jit = off", REPORT_TIME)
            .await
    }

    /// From now on, no gateway on this database answers from before that ledger.
    pub async fn promise(&self, ledger: u64, close_time_ms: u64) -> Result<()> {
        // `BEGIN IMMEDIATE` would lock SQLite's books too.
        let begin = if self.is_postgres() {
            self.writers_begin()
        } else {
            "BEGIN".into()
        };
        let sql = format!(
            "{begin}; INSERT INTO promise VALUES (0, {ledger}, {close_time_ms})
             ON CONFLICT (id) DO UPDATE SET ledger = excluded.ledger, close_time_ms = excluded.close_time_ms
             WHERE (promise.close_time_ms, promise.ledger) < (excluded.close_time_ms, excluded.ledger)"
        );
        let (session, _) = Session::open(&self.promises, &sql, STATEMENT_TIME).await?;
        session.commit().await?;
        self.freshness.note_promise(ledger);
        Ok(())
    }

    /// For a command that follows no ledgers. It fails if the gateway that promised has stopped before it saved.
    pub async fn await_promise(&self) -> Result<()> {
        let (patience, mut promised) = (Patience::new(), None);
        let sql = "SELECT ledger, COALESCE((SELECT ledger FROM promise), 0) FROM posted_head";
        loop {
            let (saved, newest): (i64, i64) = self.read().await?.one(sql, vec![]).await?;
            if saved >= *promised.get_or_insert(newest) {
                return Ok(());
            }
            tokio::time::sleep(patience.next_pause()?).await;
        }
    }

    /// For single statements that write, each of which commits by itself.
    pub async fn write(&self) -> Result<Session> {
        // SQLite has one writer at a time, and a queue here is fairer than its own polling.
        let pool = if self.is_postgres() {
            &self.general
        } else {
            &self.writers
        };
        let mut session = self.begin_writing(pool).await?;
        session.begin_again = Some(self.writers_begin());
        Ok(session)
    }

    /// Rolls back unless it is committed.
    pub async fn transaction(&self) -> Result<Session> {
        self.begin_writing(&self.writers).await
    }

    /// A transaction on the tables `turn` and `flights`.
    pub async fn turn(&self) -> Result<Session> {
        self.begin_writing(&self.turns).await
    }

    fn writers_begin(&self) -> String {
        match self.is_postgres() {
            true => format!("BEGIN ISOLATION LEVEL READ COMMITTED; {BY_INDEX}; {FOR_WRITING}"),
            false => "BEGIN IMMEDIATE".into(),
        }
    }

    async fn begin_writing(&self, pool: &Pool) -> Result<Session> {
        Ok(Session::open(pool, &self.writers_begin(), STATEMENT_TIME)
            .await?
            .0)
    }

    async fn begin_patiently(
        &self,
        pool: &Pool,
        settings: &str,
        time_limit: Duration,
    ) -> Result<Session> {
        let (patience, mut saves, mut promised) = (Patience::new(), self.freshness.saves(), None);
        loop {
            saves.mark_unchanged();
            match self.begin_fresh(pool, settings, time_limit).await {
                Err(DatabaseError::Behind) => {}
                begun => {
                    // Only what was promised when the read came, since busy books always have more.
                    let promised = *promised.get_or_insert(self.freshness.promised());
                    let (session, ledger) = begun?;
                    if !self.keeps_promises || ledger.is_none_or(|it| it >= promised) {
                        return Ok(session);
                    }
                }
            }
            let saved = async {
                while saves.changed().await.is_ok() && Some(*saves.borrow()) < promised {}
            };
            let _ = timeout(patience.next_pause()?, saved).await;
        }
    }

    /// The snapshot itself says how far it has come, so no failover can come between that check and a read.
    async fn begin_fresh(
        &self,
        pool: &Pool,
        settings: &str,
        time_limit: Duration,
    ) -> Result<(Session, Option<u64>)> {
        let begin = match self.is_postgres() {
            true => format!("{BEGIN_SNAPSHOT}; {settings}"),
            false => "BEGIN".into(),
        };
        let since_ms = self.freshness.close_time_ms();
        let needed = match self.freshness.needed() {
            Needed::Nothing => return Ok((Session::open(pool, &begin, time_limit).await?.0, None)),
            Needed::Unknown => return Err(DatabaseError::Behind),
            Needed::Ledger(needed) => needed,
        };
        // An older promise has been kept, or is from a chain that was given up.
        let begin = format!(
            "{begin}; SELECT ledger || ' ' || COALESCE((SELECT ledger FROM promise WHERE close_time_ms >= {since_ms}), 0) FROM posted_head"
        );
        let (session, found) = Session::open(pool, &begin, time_limit).await?;
        let read = |found: String| {
            let (ledger, promised) = found.split_once(' ')?;
            ledger.parse().ok().zip(promised.parse().ok())
        };
        let found = found.and_then(read).filter(|(ledger, _)| *ledger >= needed);
        let (ledger, promised) = found.ok_or(DatabaseError::Behind)?;
        self.freshness.note_ledger(ledger);
        self.freshness.note_promise(promised);
        Ok((session, Some(ledger)))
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
    link: Either<Link<PgConnection>, Link<SqliteConnection>>,
    time_limit: Duration,
    /// If each statement commits by itself, what begins the next one's transaction.
    begin_again: Option<String>,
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
    async fn open(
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

    /// SQL for the exact sum of `amount` over the rows that meet `condition`, however large. It is read as an `i128`.
    pub fn sum(&self, condition: &str) -> String {
        let sum = |column| format!("COALESCE(SUM({column}) FILTER (WHERE {condition}), 0)");
        // SQLite has an amount as text, and its integers end at 2^63.
        let billions = sum("CAST(substr(amount, 1, max(length(amount) - 9, 0)) AS INTEGER)");
        let rest = sum("abs(CAST(substr(amount, -9) AS INTEGER)) * iif(amount GLOB '-*', -1, 1)");
        let in_parts = format!("{billions} || ' billion and ' || {rest}");
        self.either(sum("amount"), in_parts)
    }

    pub async fn has_table(&mut self, name: &str) -> Result<bool> {
        let sql = self.either(
            "SELECT 1 WHERE to_regclass($1) IS NOT NULL",
            "SELECT 1 FROM sqlite_schema WHERE name = $1",
        );
        Ok(self.first::<()>(sql, vec![name.into()]).await?.is_some())
    }

    /// For a transaction that goes through whole tables, or waits for something else meanwhile.
    pub async fn without_haste(mut self) -> Result<Session> {
        let sql =
            "SELECT set_config(name, reset_val, true) FROM pg_settings WHERE name LIKE 'enable_%'
            UNION SELECT set_config('idle_in_transaction_session_timeout', '1h', true)";
        self.execute(self.either(sql, "SELECT 1"), vec![]).await?;
        Ok(self.unhurried())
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
        let migrations = self.either(
            sqlx::migrate!("migrations/postgres"),
            sqlx::migrate!("migrations/sqlite"),
        );
        self.apply(migrations).await
    }

    pub async fn apply(&mut self, mut migrations: sqlx::migrate::Migrator) -> Result<()> {
        migrations.set_ignore_missing(true).set_locking(false);
        // sqlx names the statements that it prepares for this, and behind a pooler those names outlast a gateway.
        if let Either::Postgres(link) = &mut self.link {
            in_time(STATEMENT_TIME, link.connection().clear_cached_statements()).await?;
            self.execute("DEALLOCATE ALL", vec![]).await?;
        }
        on_either!(&mut self.link, link => {
            in_time(STATEMENT_TIME, link.declare_transaction()).await?;
            in_time(REPORT_TIME, migrations.run_direct(None, link.connection(), false)).await
        })
    }

    /// `sql` must be made of this program's own text. Whatever comes from outside goes in `params`.
    pub async fn query<T: Row>(&mut self, sql: &str, params: Vec<Param>) -> Result<Vec<T>> {
        let is_kept = self.keeps_statements();
        on_either!(&mut self.link, link => {
            let mut query = sqlx::query_as(AssertSqlSafe(sql)).persistent(is_kept);
            for param in params {
                query = match param {
                    Param::Integer(number) => query.bind(signed(number)?),
                    Param::Text(text) => query.bind(text),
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

    /// The same as [`Session::upsert`], in a transaction, at half the cost.
    pub async fn upsert_columns(
        &mut self,
        table: &str,
        rows: Columns,
        conflict: &str,
    ) -> Result<()> {
        let insert = format!("INSERT INTO {table} ({})", rows.names());
        let is_kept = self.keeps_statements();
        macro_rules! send {
            ($link:ident, $sources:expr) => {
                for (source, arguments) in $sources.map_err(sqlx::Error::Encode)? {
                    let sql = AssertSqlSafe(format!("{insert} {source} {conflict}"));
                    let query = sqlx::query_with(sql, arguments).persistent(is_kept);
                    guarded!($link, self.time_limit, query.execute($link.connection()))?;
                }
            };
        }
        match &mut self.link {
            Either::Postgres(link) => send!(link, rows.for_postgres()),
            Either::Sqlite(link) => send!(link, rows.for_sqlite()),
        }
        Ok(())
    }

    /// A pooler would not keep a prepared statement from one transaction to the next.
    fn keeps_statements(&self) -> bool {
        self.either(false, true)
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
