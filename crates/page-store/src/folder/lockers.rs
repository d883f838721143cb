//! The folder's keys and phone numbers, which an erasure must take out of its files.

use std::path::Path;

use sqlx::sqlite::{SqliteConnectOptions, SqliteJournalMode, SqlitePoolOptions, SqliteSynchronous};
use sqlx::{QueryBuilder, SqliteConnection, SqlitePool, query, query_as, query_scalar};
use trellis_books::Text;
use trellis_ledger::{Hash, encode};
use trellis_pages::{Epoch, Locker};

use super::step::Step;
use crate::columns::{Bytes, Fallible};

const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS lockers (customer TEXT PRIMARY KEY, body BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS phones (
        phone TEXT NOT NULL, customer TEXT NOT NULL, details BLOB NOT NULL, PRIMARY KEY (phone, customer, details)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS step (id INTEGER PRIMARY KEY CHECK (id = 0), body BLOB NOT NULL);";
/// Well within SQLite's limit of 32,766 parameters.
const ROWS_AT_ONCE: usize = 4_096;
const READERS: u32 = 8;
/// A write changes about two pages for each contact, and must not have to write any out before its commit.
const CACHE_KIB: i64 = 64 << 10;
/// Each write empties the other connections' caches, so they read from the system's.
const MAPPED_BYTES: u64 = 1 << 31;
/// Pages that are written again before a checkpoint reach the file only once.
const CHECKPOINT_PAGES: u32 = 16_384;

#[derive(Clone)]
pub struct Lockers(SqlitePool);

impl Lockers {
    pub async fn open(path: &Path) -> Fallible<Lockers> {
        let options = SqliteConnectOptions::new()
            .filename(path)
            .create_if_missing(true)
            .journal_mode(SqliteJournalMode::Wal)
            .synchronous(SqliteSynchronous::Full)
            .pragma("secure_delete", "ON")
            .pragma("cache_size", (-CACHE_KIB).to_string())
            .pragma("mmap_size", MAPPED_BYTES.to_string())
            .pragma("wal_autocheckpoint", CHECKPOINT_PAGES.to_string())
            .row_buffer_size(ROWS_AT_ONCE);
        let pool = SqlitePoolOptions::new()
            .max_connections(READERS + 1)
            .test_before_acquire(false);
        let lockers = Lockers(pool.connect_with(options).await?);
        sqlx::raw_sql(TABLES).execute(&lockers.0).await?;
        // The last process may have died between an erasure and this.
        lockers.scrub().await?;
        Ok(lockers)
    }

    pub async fn last_step(&self) -> Fallible<Step> {
        last_step(&mut *self.0.acquire().await?).await
    }

    pub async fn read(&self, customers: &[Text]) -> Fallible<Vec<Locker>> {
        read(&mut *self.0.acquire().await?, customers.iter()).await
    }

    pub async fn claims(&self, numbers: &[Text]) -> Fallible<(Vec<Vec<(Text, Hash)>>, Epoch)> {
        let (mut connection, mut claims) =
            (self.0.acquire().await?, vec![Vec::new(); numbers.len()]);
        let sql = "SELECT asked.key, customer, details FROM json_each(?) AS asked CROSS JOIN phones ON phone = asked.value";
        let rows: Vec<(u32, String, Bytes)> = query_as(sql)
            .bind(serde_json::to_string(numbers)?)
            .fetch_all(&mut *connection)
            .await?;
        for (place, customer, details) in rows {
            claims[place as usize].push((Text::new(customer)?, borsh::from_slice(&details)?));
        }
        Ok((claims, last_step(&mut connection).await?.last_ending))
    }

    /// It also brings the step's count of lacking contacts up to date.
    pub async fn write(&self, lockers: &[(Text, Locker)], step: &mut Step) -> Fallible<()> {
        let mut transaction = self.0.begin_with("BEGIN IMMEDIATE").await?;
        let (it, mut new_phones) = (&mut *transaction, Vec::new());
        let olds = read(it, lockers.iter().map(|(customer, _)| customer)).await?;
        for ((customer, new), old) in lockers.iter().zip(olds) {
            step.lacked_contacts = step.lacked_contacts + u64::from(new.lacks_contact())
                - u64::from(old.lacks_contact());
            for (phone, details) in old
                .phones()
                .filter(|it| new.phones().all(|other| other != *it))
            {
                let delete =
                    query("DELETE FROM phones WHERE phone = ? AND customer = ? AND details = ?");
                delete
                    .bind(phone.as_str())
                    .bind(customer.as_str())
                    .bind(&details.0[..])
                    .execute(&mut *it)
                    .await?;
            }
            let added = new
                .phones()
                .filter(|it| old.phones().all(|other| other != *it));
            new_phones.extend(added.map(|(phone, details)| (phone, customer, details)));
        }
        for rows in lockers.chunks(ROWS_AT_ONCE) {
            let mut insert = QueryBuilder::new("INSERT OR REPLACE INTO lockers ");
            insert.push_values(rows, |mut row, (customer, locker)| {
                _ = row.push_bind(customer.as_str()).push_bind(encode(locker))
            });
            insert.build().persistent(false).execute(&mut *it).await?;
        }
        for rows in new_phones.chunks(ROWS_AT_ONCE) {
            let mut insert = QueryBuilder::new("INSERT OR IGNORE INTO phones ");
            insert.push_values(rows, |mut row, (phone, customer, details)| {
                row.push_bind(phone.as_str())
                    .push_bind(customer.as_str())
                    .push_bind(&details.0[..]);
            });
            insert.build().persistent(false).execute(&mut *it).await?;
        }
        query("INSERT OR REPLACE INTO step VALUES (0, ?)")
            .bind(encode(step))
            .execute(it)
            .await?;
        Ok(transaction.commit().await?)
    }

    /// Empties SQLite's own log, which still has the pages as they were.
    pub async fn scrub(&self) -> Fallible<()> {
        match query_scalar("PRAGMA wal_checkpoint(TRUNCATE)")
            .fetch_one(&self.0)
            .await?
        {
            0 => Ok(()),
            _ => Err(
                "another program keeps a read of keys.sqlite open, so an erasure cannot end".into(),
            ),
        }
    }
}

async fn last_step(it: &mut SqliteConnection) -> Fallible<Step> {
    let body: Option<Bytes> = query_scalar("SELECT body FROM step")
        .fetch_optional(it)
        .await?;
    Ok(body.map_or(Ok(Step::default()), |it| borsh::from_slice(&it))?)
}

async fn read(
    it: &mut SqliteConnection,
    customers: impl Iterator<Item = &Text>,
) -> Fallible<Vec<Locker>> {
    let customers = Vec::from_iter(customers);
    let sql = "SELECT asked.key, body FROM json_each(?) AS asked CROSS JOIN lockers ON customer = asked.value";
    let rows: Vec<(u32, Bytes)> = query_as(sql)
        .bind(serde_json::to_string(&customers)?)
        .fetch_all(it)
        .await?;
    let mut lockers = vec![Locker::default(); customers.len()];
    for (place, body) in rows {
        lockers[place as usize] = borsh::from_slice(&body)?;
    }
    Ok(lockers)
}
