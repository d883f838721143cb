//! A pool of connections, and an end to every wait on one.
//!
//! After a failover, old connections may stay open and get no answer, or lead to what is now a standby. The pool of sqlx knows
//! one host, and waits on such connections for ever. This one tries all hosts, and drops a connection that misses a limit.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use sqlx::{AssertSqlSafe, Connection, PgConnection, Row, SqliteConnection};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use super::error::{DatabaseError, Result};

/// How long a request waits for a connection. It is longer than the five seconds for which SQLite waits for a lock.
const WAIT_TIME: Duration = Duration::from_secs(6);
/// The host that was the primary last has this long before the others are tried too.
const HEAD_START: Duration = Duration::from_millis(250);
/// A login may take this long. Only the first is waited for, so that a host that hangs hides no new primary.
const LOGIN_TIME: Duration = Duration::from_secs(15);
/// How many logins go on after their requests have given up.
const LATE_LOGINS: usize = 8;
/// While the server takes no more connections, a request waits this long for one of the gateway's own before it asks again.
const FULL_SERVER_PAUSE: Duration = Duration::from_secs(1);
/// PostgreSQL looks twice in this time whether the gateway has closed a connection whose statement is still under way.
const NOTICING_TIME: Duration = Duration::from_millis(200);

pub async fn in_time<T, E>(
    limit: Duration,
    step: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T>
where
    DatabaseError: From<E>,
{
    match timeout(limit, step).await {
        Ok(done) => Ok(done?),
        Err(_) => Err(DatabaseError::Silent),
    }
}

pub trait Driver: Connection + 'static {
    /// How long a connection that was idle has to begin a transaction, before a new one is made.
    const BEGIN_TIME: Duration;
    /// Gives a row if all transactions of a connection have the same session, so that prepared statements last.
    const HAS_OWN_SESSION: &str;
    /// For such a session. It has the server end a statement once its connection is closed.
    const WATCH_CLIENT: &str;

    /// Runs several statements in one round trip. Returns the text in the last row that any gave.
    fn script(&mut self, sql: &str) -> impl Future<Output = sqlx::Result<Option<String>>> + Send;
}

macro_rules! driver {
    ($connection:ty, $begin_time:expr, $has_own_session:expr, $watch_client:expr) => {
        impl Driver for $connection {
            const BEGIN_TIME: Duration = $begin_time;
            const HAS_OWN_SESSION: &str = $has_own_session;
            const WATCH_CLIENT: &str = $watch_client;

            async fn script(&mut self, sql: &str) -> sqlx::Result<Option<String>> {
                let rows =
                    sqlx::Executor::fetch_all(self, sqlx::raw_sql(AssertSqlSafe(sql))).await?;
                rows.last().map(|row| row.try_get(0)).transpose()
            }
        }
    };
}
driver!(
    PgConnection,
    Duration::from_secs(2),
    LOGIN_WAS_OURS,
    CHECK_CONNECTION
);
driver!(SqliteConnection, WAIT_TIME, "SELECT ''", "SELECT ''");

/// sqlx sends these settings with its login. A pooler logs in by itself, and then sets them or passes over them.
const LOGIN_WAS_OURS: &str = "SELECT '' FROM pg_settings
    WHERE name IN ('DateStyle', 'TimeZone', 'extra_float_digits') AND source = 'client' HAVING COUNT(*) = 3";
/// Servers before version 14 lack that setting, and those on Windows refuse it.
const CHECK_CONNECTION: &str = "DO $$ BEGIN
    SET client_connection_check_interval = '100ms'; EXCEPTION WHEN undefined_object OR invalid_parameter_value THEN END $$";

struct Named<C> {
    connection: C,
    server: String,
    has_own_session: bool,
}

/// The hosts of one database, and the connections that are idle. All of its pools share those, so that none keeps a connection
/// that another needs.
pub struct Hosts<C: Driver> {
    options: Vec<C::Options>,
    /// Sets up a new connection. It gives a name for this run of the server, or no row if the server cannot be written to.
    greeting: String,
    /// The place and the name of the one that took the last connection.
    primary: watch::Sender<(usize, String)>,
    idle: Mutex<Vec<Named<C>>>,
    given_back: Notify,
    late_logins: Arc<Semaphore>,
}

impl<C: Driver> Hosts<C> {
    pub fn new(options: Vec<C::Options>, greeting: &str) -> Arc<Hosts<C>> {
        Arc::new(Hosts {
            options,
            greeting: greeting.into(),
            primary: watch::Sender::default(),
            idle: Mutex::default(),
            given_back: Notify::new(),
            late_logins: Semaphore::new(LATE_LOGINS).into(),
        })
    }

    async fn connect(self: &Arc<Self>) -> Result<Named<C>> {
        let last = self.primary.borrow().clone();
        let attempts = (0..self.options.len()).map(|place| self.attempt(place, &last));
        let (mut attempts, mut failure) = (
            FuturesUnordered::from_iter(attempts),
            DatabaseError::ReadOnly,
        );
        while let Some(attempt) = attempts.next().await {
            match attempt {
                Ok((place, named)) => {
                    self.primary.send_replace((place, named.server.clone()));
                    return Ok(named);
                }
                // That says nothing of why the primary has failed.
                Err(DatabaseError::ReadOnly) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// A login that is too slow for this request serves a later one.
    async fn attempt(
        self: &Arc<Self>,
        place: usize,
        last: &(usize, String),
    ) -> Result<(usize, Named<C>)> {
        if place != last.0 {
            sleep(HEAD_START).await;
        }
        let mut login = Box::pin(in_time(LOGIN_TIME, self.clone().log_in(place)));
        let patience = if last.1.is_empty() {
            LOGIN_TIME
        } else {
            C::BEGIN_TIME
        };
        if let Ok(named) = timeout(patience, &mut login).await {
            return Ok((place, named?));
        }
        if let Ok(permit) = self.late_logins.clone().try_acquire_owned() {
            let (hosts, last) = (self.clone(), last.clone());
            tokio::spawn(async move {
                let (Ok(named), _permit) = (login.await, permit) else {
                    return;
                };
                // Unless another primary has been found meanwhile.
                hosts.primary.send_modify(|primary| {
                    if *primary == last {
                        *primary = (place, named.server.clone());
                    }
                });
                hosts.give_back(named);
            });
        }
        Err(DatabaseError::Silent)
    }

    async fn log_in(self: Arc<Self>, place: usize) -> Result<Named<C>> {
        let mut connection = C::connect_with(&self.options[place]).await?;
        let server = connection.script(&self.greeting).await?;
        let server = server.ok_or(DatabaseError::ReadOnly)?;
        let has_own_session = connection.script(C::HAS_OWN_SESSION).await?.is_some();
        if has_own_session {
            connection.script(C::WATCH_CLIENT).await?;
        }
        Ok(Named {
            server,
            has_own_session,
            connection,
        })
    }

    /// A new connection, or one that has become idle if the server has no room for that.
    async fn connect_or_share(self: &Arc<Self>) -> Result<Named<C>> {
        let deadline = Instant::now() + WAIT_TIME;
        loop {
            let error = match self.connect().await {
                Err(error) => error,
                named => return named,
            };
            let is_full = error.is_too_many_connections() && Instant::now() < deadline;
            let pause = if is_full {
                FULL_SERVER_PAUSE
            } else {
                Duration::ZERO
            };
            match timeout(pause, self.next_idle()).await {
                Ok(named) => return Ok(named),
                Err(_) if is_full => {}
                Err(_) => return Err(error),
            }
        }
    }

    async fn next_idle(&self) -> Named<C> {
        loop {
            if let Some(named) = self.take_idle() {
                return named;
            }
            self.given_back.notified().await;
        }
    }

    fn take_idle(&self) -> Option<Named<C>> {
        let (mut idle, primary) = (self.idle.lock(), self.primary.borrow());
        idle.retain(|it| it.server == primary.1);
        idle.pop()
    }

    fn give_back(&self, named: Named<C>) {
        self.idle.lock().push(named);
        self.given_back.notify_one();
    }
}

pub struct Pool<C: Driver> {
    hosts: Arc<Hosts<C>>,
    places: Arc<Semaphore>,
}

impl<C: Driver> Pool<C> {
    pub fn new(hosts: &Arc<Hosts<C>>, connections: usize) -> Arc<Pool<C>> {
        Arc::new(Pool {
            hosts: hosts.clone(),
            places: Semaphore::new(connections).into(),
        })
    }

    /// `begin` is a script that begins a transaction. This also returns what it gave.
    pub async fn begin(self: &Arc<Self>, begin: &str) -> Result<(Link<C>, Option<String>)> {
        let place = timeout(WAIT_TIME, self.places.clone().acquire_owned()).await;
        let place = place
            .map_err(|_| DatabaseError::Silent)?
            .expect("it is never closed");
        let link = |named| Link {
            hosts: self.hosts.clone(),
            held: Some((named, place)),
            state: State::InTransaction,
        };
        if let Some(mut idle) = self.hosts.take_idle() {
            match in_time(C::BEGIN_TIME, idle.connection.script(begin)).await {
                Ok(given) => return Ok((link(idle), given)),
                // Whatever has broken it has probably broken the rest.
                Err(_) => self.hosts.idle.lock().clear(),
            }
        }
        let mut new = self.hosts.connect_or_share().await?;
        let given = in_time(WAIT_TIME, new.connection.script(begin)).await?;
        Ok((link(new), given))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Idle,
    InTransaction,
    Unusable,
}

/// A connection from a pool. A transaction that is open when it is dropped is rolled back.
pub struct Link<C: Driver> {
    hosts: Arc<Hosts<C>>,
    held: Option<(Named<C>, OwnedSemaphorePermit)>,
    state: State,
}

impl<C: Driver> Link<C> {
    pub fn connection(&mut self) -> &mut C {
        let (named, _) = self.held.as_mut().expect("only dropping takes it");
        &mut named.connection
    }

    fn named(&self) -> &Named<C> {
        &self.held.as_ref().expect("only dropping takes it").0
    }

    pub fn has_own_session(&self) -> bool {
        self.named().has_own_session
    }

    /// Ends at the `limit`, or once another server has become the primary.
    pub fn patience(&self, limit: Duration) -> impl Future<Output = ()> + use<C> {
        let (mut primary, server) = (self.hosts.primary.subscribe(), self.named().server.clone());
        async move { _ = timeout(limit, primary.wait_for(|it| it.1 != server)).await }
    }

    /// Keeps the connection from being used again, if the fault may be its server's.
    pub fn note_failure(&mut self, error: &DatabaseError) {
        if error.may_pass() {
            self.state = State::Unusable;
        }
    }

    /// Begins another transaction, unless one is open.
    pub async fn resume(&mut self, begin: &str) -> Result<()> {
        if self.state == State::Idle {
            self.state = State::InTransaction;
            in_time(WAIT_TIME, self.connection().script(begin)).await?;
        }
        Ok(())
    }

    /// Tells sqlx that a transaction is open, so that its own become savepoints in it.
    pub async fn declare_transaction(&mut self) -> sqlx::Result<()> {
        if !self.connection().is_in_transaction() {
            std::mem::forget(
                self.connection()
                    .begin_with(sqlx::SqlStr::from_static("SELECT 1"))
                    .await?,
            );
        }
        Ok(())
    }

    pub fn note_commit(&mut self) {
        self.state = State::Idle;
    }

    pub async fn commit(&mut self) -> sqlx::Result<()> {
        if self.state != State::Idle {
            self.connection().script("COMMIT").await?;
            self.state = State::Idle;
        }
        Ok(())
    }
}

impl<C: Driver> Drop for Link<C> {
    fn drop(&mut self) {
        let (mut named, place) = self.held.take().expect("only dropping takes it");
        let hosts = self.hosts.clone();
        match self.state {
            State::Unusable => {}
            State::Idle => hosts.give_back(named),
            State::InTransaction => drop(tokio::spawn(async move {
                match in_time(C::BEGIN_TIME, named.connection.script("ROLLBACK")).await {
                    Ok(_) => hosts.give_back(named),
                    // Its statement goes on, and the server counts the connection until it notices.
                    Err(DatabaseError::Silent) => {
                        drop(named);
                        sleep(NOTICING_TIME).await;
                    }
                    Err(_) => {}
                }
                drop(place);
            })),
        }
    }
}
