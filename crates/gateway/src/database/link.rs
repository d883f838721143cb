//! A pool of connections, and an end to every wait on one.
//!
//! After a failover, old connections may stay open and get no answer, or lead to what is now a standby. The pool of sqlx knows
//! one host, and waits on such connections for ever. This one tries all hosts, and drops a connection that misses a limit.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use parking_lot::Mutex;
use sqlx::{AssertSqlSafe, Connection, PgConnection, Row, SqliteConnection};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::error::{DatabaseError, Result};

/// How long a request waits for a connection. It is longer than the five seconds for which SQLite waits for a lock.
const WAIT_TIME: Duration = Duration::from_secs(6);
/// The host that was the primary last has this long before the others are tried too.
const HEAD_START: Duration = Duration::from_millis(250);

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

    /// Runs several statements in one round trip. Returns the text in the last row that any gave.
    fn script(&mut self, sql: &str) -> impl Future<Output = sqlx::Result<Option<String>>> + Send;
}

macro_rules! driver {
    ($connection:ty, $begin_time:expr) => {
        impl Driver for $connection {
            const BEGIN_TIME: Duration = $begin_time;

            async fn script(&mut self, sql: &str) -> sqlx::Result<Option<String>> {
                let rows =
                    sqlx::Executor::fetch_all(self, sqlx::raw_sql(AssertSqlSafe(sql))).await?;
                rows.last().map(|row| row.try_get(0)).transpose()
            }
        }
    };
}
driver!(PgConnection, Duration::from_secs(2));
driver!(SqliteConnection, WAIT_TIME);

/// The hosts of one database, which all of its pools share.
pub struct Hosts<C: Driver> {
    options: Vec<C::Options>,
    /// Sets up a new connection. It gives a name for this run of the server, or no row if the server cannot be written to.
    greeting: String,
    /// The place and the name of the one that took the last connection.
    primary: watch::Sender<(usize, String)>,
}

impl<C: Driver> Hosts<C> {
    pub fn new(options: Vec<C::Options>, greeting: &str) -> Arc<Hosts<C>> {
        let (greeting, primary) = (greeting.into(), watch::Sender::default());
        Arc::new(Hosts {
            options,
            greeting,
            primary,
        })
    }

    async fn connect(&self) -> Result<(C, String)> {
        let last = self.primary.borrow().0;
        let attempt = |place: usize| async move {
            if place != last {
                sleep(HEAD_START).await;
            }
            let mut connection = C::connect_with(&self.options[place]).await?;
            let name = connection.script(&self.greeting).await?;
            Ok::<_, DatabaseError>((connection, (place, name.ok_or(DatabaseError::ReadOnly)?)))
        };
        let attempts =
            (0..self.options.len()).map(|place| Box::pin(in_time(C::BEGIN_TIME, attempt(place))));
        let ((connection, found), _) = select_ok(Vec::from_iter(attempts)).await?;
        self.primary.send_replace(found.clone());
        Ok((connection, found.1))
    }
}

pub struct Pool<C: Driver> {
    hosts: Arc<Hosts<C>>,
    places: Arc<Semaphore>,
    /// Each with its server's name.
    idle: Mutex<Vec<(C, String)>>,
}

impl<C: Driver> Pool<C> {
    pub fn new(hosts: &Arc<Hosts<C>>, connections: usize) -> Arc<Pool<C>> {
        Arc::new(Pool {
            hosts: hosts.clone(),
            places: Semaphore::new(connections).into(),
            idle: Mutex::default(),
        })
    }

    /// `begin` is a script that begins a transaction. This also returns what it gave.
    pub async fn begin(self: &Arc<Self>, begin: &str) -> Result<(Link<C>, Option<String>)> {
        let place = timeout(WAIT_TIME, self.places.clone().acquire_owned()).await;
        let place = place
            .map_err(|_| DatabaseError::Silent)?
            .expect("it is never closed");
        let link = |(connection, server)| Link {
            pool: self.clone(),
            held: Some((connection, place)),
            server,
            state: State::InTransaction,
        };
        if let Some(mut idle) = self.take_idle() {
            match in_time(C::BEGIN_TIME, idle.0.script(begin)).await {
                Ok(given) => return Ok((link(idle), given)),
                // Whatever has broken it has probably broken the rest.
                Err(_) => self.idle.lock().clear(),
            }
        }
        let mut new = self.hosts.connect().await?;
        let given = in_time(WAIT_TIME, new.0.script(begin)).await?;
        Ok((link(new), given))
    }

    fn take_idle(&self) -> Option<(C, String)> {
        let (mut idle, primary) = (self.idle.lock(), self.hosts.primary.borrow());
        idle.retain(|(_, server)| *server == primary.1);
        idle.pop()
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
    pool: Arc<Pool<C>>,
    held: Option<(C, OwnedSemaphorePermit)>,
    server: String,
    state: State,
}

impl<C: Driver> Link<C> {
    pub fn connection(&mut self) -> &mut C {
        &mut self.held.as_mut().expect("only dropping takes it").0
    }

    /// Ends at the `limit`, or once another server has become the primary.
    pub fn patience(&self, limit: Duration) -> impl Future<Output = ()> + use<C> {
        let (mut primary, server) = (self.pool.hosts.primary.subscribe(), self.server.clone());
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
        let (mut connection, place) = self.held.take().expect("only dropping takes it");
        let (pool, server) = (self.pool.clone(), std::mem::take(&mut self.server));
        match self.state {
            State::Unusable => {}
            State::Idle => pool.idle.lock().push((connection, server)),
            State::InTransaction => drop(tokio::spawn(async move {
                if in_time(C::BEGIN_TIME, connection.script("ROLLBACK"))
                    .await
                    .is_ok()
                {
                    pool.idle.lock().push((connection, server));
                }
                drop(place);
            })),
        }
    }
}
