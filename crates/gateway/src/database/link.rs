//! Connections, and an end to every wait on one.
//!
//! After a failover, or when a balancer forgets them, old connections may stay open and get no answer. sqlx by itself
//! waits on those for ever, both to begin a transaction and to take a connection back into its pool. So this module does
//! both under a limit, and drops a connection that misses it.

use std::time::Duration;

use sqlx::pool::{PoolConnection, PoolOptions};
use sqlx::{Connection, Executor, SqlSafeStr};
use sqlx_core::transaction::TransactionManager;
use tokio::time::timeout;

use super::error::{DatabaseError, Result};

/// How long a request waits for a connection, and a pool for one that is given back.
const CONNECT_TIME: Duration = Duration::from_secs(5);
/// It is longer than the five seconds for which SQLite waits for another process's lock.
const BEGIN_TIME: Duration = Duration::from_secs(6);
/// A connection that has been idle for this long is tested before it is used, and has this long to answer.
const TEST_TIME: Duration = Duration::from_secs(1);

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

pub fn pool<D: sqlx::Database>(
    location: <D::Connection as Connection>::Options,
    connections: u32,
    settings: &'static str,
) -> sqlx::Pool<D>
where
    for<'c> &'c mut D::Connection: Executor<'c, Database = D>,
{
    PoolOptions::new()
        .max_connections(connections)
        .acquire_timeout(CONNECT_TIME)
        .test_before_acquire(false)
        .before_acquire(|connection: &mut D::Connection, state| {
            Box::pin(async move {
                if state.idle_for > TEST_TIME {
                    let answer = timeout(TEST_TIME, connection.ping()).await;
                    answer.map_err(|late| sqlx::Error::Io(late.into()))??;
                }
                Ok(true)
            })
        })
        .after_connect(move |connection: &mut D::Connection, _| {
            let done = connection.execute(sqlx::raw_sql(settings));
            Box::pin(async move { done.await.map(drop) })
        })
        .connect_lazy_with(location)
}

/// A connection from a pool. A transaction that is open when it is dropped is rolled back.
pub struct Link<D: sqlx::Database> {
    connection: PoolConnection<D>,
    is_in_transaction: bool,
}

impl<D: sqlx::Database> Link<D> {
    pub async fn open(pool: &sqlx::Pool<D>, begin: Option<&'static str>) -> Result<Link<D>> {
        let mut link = Link {
            connection: pool.acquire().await?,
            is_in_transaction: begin.is_some(),
        };
        if let Some(begin) = begin {
            let begun = D::TransactionManager::begin(link.connection(), Some(begin.into_sql_str()));
            in_time(BEGIN_TIME, begun).await?;
        }
        Ok(link)
    }

    pub fn connection(&mut self) -> &mut D::Connection {
        &mut self.connection
    }

    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction
    }

    pub async fn commit(&mut self) -> sqlx::Result<()> {
        if self.is_in_transaction {
            D::TransactionManager::commit(self.connection()).await?;
            self.is_in_transaction = false;
        }
        Ok(())
    }
}

impl<D: sqlx::Database> Drop for Link<D> {
    fn drop(&mut self) {
        if self.is_in_transaction {
            D::TransactionManager::start_rollback(self.connection());
        }
        // The pool takes it once it has answered. Giving that up closes it, and frees its place.
        tokio::spawn(timeout(CONNECT_TIME, self.connection.return_to_pool()));
    }
}
