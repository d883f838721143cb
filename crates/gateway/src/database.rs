//! One way to run SQL on PostgreSQL and on SQLite: the pools, and how each kind of [`Session`] begins.

mod at_once;
mod cell;
mod columns;
mod error;
mod freshness;
mod guard;
mod link;
pub mod location;
mod own_tables;
pub mod schema;
mod session;
pub mod spare;
mod sqlite_file;
pub mod tallies;
mod tls;
mod whole_table;

use std::fs::{self, OpenOptions, Permissions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use sqlx::sqlite::SqliteConnectOptions;
use tokio::time::timeout;

pub(crate) use self::cell::read_as;
pub use self::cell::{Cell, WrongCell};
pub use self::columns::Columns;
pub use self::error::{DatabaseError, Result};
pub use self::freshness::{Freshness, Needed, Patience};
use self::guard::{Guard, Place};
use self::link::Hosts;
use self::session::{Either, MUST_BE_ADMITTED, Pool, REPORT_TIME, STATEMENT_TIME};
pub use self::session::{Key, Param, Row, Session};
use self::spare::Spare;
use self::sqlite_file::SqliteFile;
pub use self::whole_table::WholeTable;

const GENERAL_CONNECTIONS: usize = 16;
const REPORT_CONNECTIONS: usize = 2;
/// For the writer, the follower, and those who look rows up.
const ROW_CONNECTIONS: usize = 10;

/// A pooler may give each transaction another connection, so all settings are local to one.
///
/// Every statement has an index made for it, which the planner must use even when its statistics date from when a table was small.
const BY_INDEX: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
    SET LOCAL enable_bitmapscan = off; SET LOCAL jit = off";
/// Personal details must be on disk before a record names them. And a gateway that freezes or vanishes while it holds a lock
/// must not stop the others. The last setting tells the triggers that this is no restore.
const FOR_WRITING: &str = "SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off';
    SET LOCAL idle_in_transaction_session_timeout = '5s'; SET LOCAL tcp_user_timeout = '10s'; SET LOCAL client_min_messages = warning;
    SET LOCAL trellis.is_gateway = on";
/// Nor may one that freezes while it reads keep all of a pooler's connections.
const SHORT_READ: &str = "SET LOCAL idle_in_transaction_session_timeout = '5s'; ";
const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
const POSTGRES_GREETING: &str = "SELECT extract(epoch FROM pg_postmaster_start_time())::text WHERE current_setting('transaction_read_only') = 'off'";
const SQLITE_GREETING: &str = "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA foreign_keys = ON; PRAGMA cache_size = -65536; PRAGMA journal_mode = WAL";
/// SQLite has one writer for a file, and deciding must not wait for posting. So appends in flight have a file of their own,
/// with the blocks that wait for a ledger. It may be deleted while none does.
const SQLITE_FLIGHTS_GREETING: &str =
    "PRAGMA synchronous = NORMAL; PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY;
    DROP TABLE IF EXISTS flights; DROP TABLE IF EXISTS turn;
    CREATE TABLE IF NOT EXISTS appends_in_flight (id TEXT PRIMARY KEY, turn INTEGER NOT NULL, token INTEGER NOT NULL, body TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS owed_blocks (id TEXT PRIMARY KEY, body TEXT);
    CREATE INDEX IF NOT EXISTS owed_blocks_unposted ON owed_blocks (id) WHERE body IS NOT NULL;
    CREATE TABLE IF NOT EXISTS last_turn (
        id INTEGER PRIMARY KEY, number INTEGER NOT NULL, token INTEGER NOT NULL, reserved_by INTEGER NOT NULL, reserved_ms INTEGER NOT NULL)";
/// Nor may a promise wait for a save, and every read needs it. Its file may be deleted while no gateway runs.
const SQLITE_PROMISE_GREETING: &str = "PRAGMA promise.synchronous = NORMAL; PRAGMA promise.journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS promise.promise (id INTEGER PRIMARY KEY, ledger INTEGER NOT NULL, close_time_ms INTEGER NOT NULL)";

/// Each kind of work has its own share of the connections, so that payments never queue for one behind reports.
#[derive(Clone)]
pub struct Database {
    writers: Pool,
    turns: Pool,
    rows: Pool,
    general: Pool,
    reports: Pool,
    freshness: Arc<Freshness>,
    keeps_promises: bool,
    place: Place,
    guard: Arc<Guard>,
    spare: Arc<Spare>,
    is_guarded: bool,
    is_salvage: bool,
}

impl Database {
    /// `location` is a `postgres://` URL or a file's path. Nothing connects until it is needed.
    pub fn new(location: &str) -> Result<Database> {
        if location::is_url(location) {
            return Database::postgres(location);
        }
        let unusable = |error: std::io::Error| match error.kind() {
            std::io::ErrorKind::StorageFull => sqlx::Error::Io(error),
            _ => sqlx::Error::Configuration(error.into()),
        };
        let file = |path: &str, greeting: &str| {
            keep_private(path).map_err(unusable)?;
            Ok::<_, DatabaseError>(Hosts::new(
                vec![SqliteConnectOptions::new().filename(path)],
                greeting,
            ))
        };
        let books = file(location, SQLITE_GREETING)?;
        let promise = format!("{location}-promise");
        file(&promise, "")?;
        let attach = format!("ATTACH '{}' AS promise", promise.replace('\'', "''"));
        let flights = file(
            &format!("{location}-flights"),
            &format!("{attach}; {SQLITE_PROMISE_GREETING}; {SQLITE_FLIGHTS_GREETING}"),
        )?;
        let readers = file(
            location,
            &format!("{attach}; {SQLITE_PROMISE_GREETING}; {SQLITE_GREETING}"),
        )?;
        let open = |hosts, size| Either::Sqlite(link::Pool::new(hosts, size));
        Ok(Database {
            writers: open(&books, 1),
            turns: open(&flights, 1),
            rows: open(&readers, ROW_CONNECTIONS),
            general: open(&readers, GENERAL_CONNECTIONS),
            reports: open(&readers, REPORT_CONNECTIONS),
            freshness: Arc::default(),
            keeps_promises: true,
            place: Place::File(SqliteFile::at(location).map_err(unusable)?),
            guard: Arc::default(),
            spare: Spare::at(PathBuf::new()).into(),
            is_salvage: false,
            is_guarded: false,
        })
    }

    pub fn postgres(url: &str) -> Result<Database> {
        let hosts = Hosts::new(location::servers(url)?, POSTGRES_GREETING);
        let open = |size| Either::Postgres(link::Pool::new(&hosts, size));
        Ok(Database {
            writers: open(4),
            turns: open(1),
            rows: open(ROW_CONNECTIONS),
            general: open(GENERAL_CONNECTIONS),
            reports: open(REPORT_CONNECTIONS),
            freshness: Arc::default(),
            keeps_promises: true,
            place: Place::Server,
            guard: Arc::default(),
            spare: Spare::at(PathBuf::new()).into(),
            is_salvage: false,
            is_guarded: false,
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

    /// The same database, which begins no transaction unless it is admitted. The books have no other.
    pub fn guarded(&self) -> Database {
        Database {
            is_guarded: !self.is_salvage,
            ..self.clone()
        }
    }

    /// For a rebuild of books that are not whole. They open as they are, only to be emptied.
    pub(crate) fn for_salvage(self) -> Database {
        Database {
            is_salvage: true,
            ..self
        }
    }

    pub(crate) fn is_salvage(&self) -> bool {
        self.is_salvage
    }

    /// For a gateway that is starting, which opens the database more than once. SQLite's log would be deleted in between, and
    /// all tables then checked again.
    pub(crate) async fn keep_log(&self) -> Result<()> {
        match &self.place {
            Place::File(file) => file.keep_log().await,
            Place::Server => Ok(()),
        }
    }

    /// The same database, with its spare copy in that file.
    pub(crate) fn with_spare(self, file: PathBuf) -> Database {
        Database {
            spare: Spare::at(file).into(),
            ..self
        }
    }

    pub(crate) fn spare(&self) -> &Spare {
        &self.spare
    }

    /// Commits a transaction that has written `items` which no ledger can bring back. They go to both disks at once.
    pub(crate) async fn commit_with_spare(
        &self,
        mut session: Session,
        items: &[impl spare::Item],
    ) -> Result<()> {
        if items.is_empty() {
            return session.commit().await;
        }
        let (receipt, text) = (
            hex::encode(rand::random::<[u8; 16]>()),
            serde_json::to_string(items)?,
        );
        let sql = "INSERT INTO spare_receipts VALUES ($1)";
        session.execute(sql, vec![receipt.as_str().into()]).await?;
        let append = self.spare.append(&receipt, text);
        if self.spare.is_own() {
            let (spared, committed) = tokio::join!(append, session.commit());
            return committed.and(spared).map(drop);
        }
        // A command may have to wait for a gateway's writes to the file.
        let mut session = session.without_haste().await?;
        if !append.await? {
            let ids = items.iter().filter_map(spare::Item::row_id);
            let rows = Vec::from_iter(ids.map(|id| serde_json::json!({ "id": id })));
            session
                .upsert("unspared", &rows, "ON CONFLICT DO NOTHING")
                .await?;
        }
        session.commit().await
    }

    /// For a command that writes details. Books in a `file` show that this is the gateway's machine, and who its user is.
    pub(crate) fn begin_spare(&self, file: &str) {
        let begin = || self.spare.create_for(fs::metadata(file)?.uid());
        if !self.is_postgres()
            && let Err(error) = begin()
        {
            tracing::warn!(%error, "cannot make the spare copy, so the gateway fills it when it starts");
        }
    }

    /// For checking it.
    pub fn unguarded(&self) -> Database {
        Database {
            is_guarded: false,
            ..self.clone()
        }
    }

    pub(crate) fn guard(&self) -> &Guard {
        &self.guard
    }

    pub(crate) fn place(&self) -> &Place {
        &self.place
    }

    /// Commits the transaction that has admitted the database. SQLite's mark protects only what the main file has.
    pub async fn commit_admission(&self, mut session: Session) -> Result<()> {
        if let Place::File(file) = &self.place {
            let checkpoint = "PRAGMA wal_checkpoint";
            session.script("COMMIT").await?;
            session.execute(checkpoint, vec![]).await?;
            session.script(&self.writers_begin()).await?;
            file.count_write(&mut session).await?;
        }
        session.commit().await
    }

    /// Empties SQLite's log, which has pages as they were before rows were deleted. Returns false if a reader still needs those.
    pub async fn scrub(&self) -> Result<bool> {
        if self.is_postgres() {
            return Ok(true);
        }
        self.transaction().await?.empty_log().await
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

    /// For long reads.
    pub async fn snapshot(&self) -> Result<Session> {
        self.begin_patiently(&self.reports, "SET LOCAL jit = off", REPORT_TIME)
            .await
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
        let mut session = self.short_transaction().await?;
        session.begin_again = Some(self.writers_begin());
        Ok(session)
    }

    /// For a few statements that payments wait for.
    pub async fn short_transaction(&self) -> Result<Session> {
        // SQLite has one writer at a time, and a queue here is fairer than its own polling.
        let pool = if self.is_postgres() {
            &self.general
        } else {
            &self.writers
        };
        self.begin_writing(pool).await
    }

    /// Rolls back unless it is committed.
    pub async fn transaction(&self) -> Result<Session> {
        self.begin_writing(&self.writers).await
    }

    /// A transaction on the appends in flight and the owed blocks.
    pub async fn turn(&self) -> Result<Session> {
        let begin = self.writers_begin();
        Ok(self.open(&self.turns, &begin, STATEMENT_TIME).await?.0)
    }

    fn writers_begin(&self) -> String {
        match self.is_postgres() {
            true => format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; {BY_INDEX}; {FOR_WRITING}{}",
                self.condition()
            ),
            false => "BEGIN IMMEDIATE".into(),
        }
    }

    /// It goes in the script that begins a transaction in PostgreSQL, and so takes no round trip.
    fn condition(&self) -> String {
        match self.is_guarded {
            true => format!("; SELECT '' WHERE NOT {MUST_BE_ADMITTED}"),
            false => String::new(),
        }
    }

    async fn open(
        &self,
        pool: &Pool,
        begin: &str,
        time_limit: Duration,
    ) -> Result<(Session, Option<String>)> {
        if self.is_guarded {
            self.guard.check()?;
        }
        let (mut session, given) = match Session::open(pool, begin, time_limit).await {
            Err(error) if self.is_guarded && error.is_unadmitted() => {
                return Err(self.guard.miss());
            }
            opened => opened?,
        };
        session.is_guarded = self.is_guarded;
        Ok((session, given))
    }

    /// The same for a transaction that, in SQLite, uses the main file.
    async fn open_books(
        &self,
        pool: &Pool,
        begin: &str,
        time_limit: Duration,
    ) -> Result<(Session, Option<String>)> {
        let (mut session, given) = self.open(pool, begin, time_limit).await?;
        match self.guarded_file() {
            Some(file) if !file.has_its_mark(&mut session).await? => Err(self.guard.miss()),
            _ => Ok((session, given)),
        }
    }

    fn guarded_file(&self) -> Option<&SqliteFile> {
        match &self.place {
            Place::File(file) if self.is_guarded => Some(file),
            _ => None,
        }
    }

    async fn begin_writing(&self, pool: &Pool) -> Result<Session> {
        let begin = self.writers_begin();
        let (mut session, _) = self.open_books(pool, &begin, STATEMENT_TIME).await?;
        if let Some(file) = self.guarded_file() {
            file.count_write(&mut session).await?;
        }
        Ok(session)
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
            let begun = self.begin_fresh(pool, settings, time_limit, self.keeps_promises);
            match begun.await {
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
        reads_promise: bool,
    ) -> Result<(Session, Option<u64>)> {
        let patience = if time_limit < REPORT_TIME {
            SHORT_READ
        } else {
            ""
        };
        let begin = match self.is_postgres() {
            true => format!("{BEGIN_SNAPSHOT}; {patience}{settings}{}", self.condition()),
            false => "BEGIN".into(),
        };
        let since_ms = self.freshness.close_time_ms();
        let needed = match self.freshness.needed() {
            Needed::Nothing => {
                return Ok((self.open_books(pool, &begin, time_limit).await?.0, None));
            }
            Needed::Unknown => return Err(DatabaseError::Behind),
            Needed::Ledger(needed) => needed,
        };
        // An older promise has been kept, or is from a chain that was given up.
        let promised = match reads_promise {
            true => format!(
                "COALESCE((SELECT ledger FROM promise WHERE close_time_ms >= {since_ms}), 0)"
            ),
            false => "0".into(),
        };
        // With `||`, PostgreSQL would parse a function for each number.
        let begin = format!("{begin}; SELECT concat(ledger, ' ', {promised}) FROM posted_head");
        let (session, found) = self.open_books(pool, &begin, time_limit).await?;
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
