//! The private log in SQLite. A call is one transaction, so here a frozen process does keep out a twin on the same machine.

use sqlx::{SqliteConnection, SqlitePool, query, query_as, query_scalar};
use trellis_ledger::encode;
use trellis_pages::{
    Answer, Call, Database, Entry, Epoch, Failure, Incarnation, Lineage, PageName, Stored, Tips,
    Twin, Version,
};

use crate::columns::*;

/// A twin's row goes after this long a silence.
const FORGOTTEN_MS: i64 = 60_000;

#[derive(Clone)]
pub struct Sqlite {
    pub pool: SqlitePool,
    /// SQLite cannot tell that its file has been replaced. Whoever opens it must, and must give twins on one file the same.
    pub incarnation: Incarnation,
}

impl Sqlite {
    /// It makes the tables, for a migration to run.
    pub const SCRIPT: &str = include_str!("../sql/sqlite.sql");

    async fn begin(&self, of: Incarnation) -> Fallible<sqlx::Transaction<'static, sqlx::Sqlite>> {
        if of != self.incarnation {
            return Err("the private log has been restored".into());
        }
        Ok(self.pool.begin_with("BEGIN IMMEDIATE").await?)
    }

    async fn try_call(&self, call: &Call) -> Fallible<Answer> {
        let mut transaction = self.begin(self.incarnation).await?;
        let (it, me) = (&mut *transaction, call.process.0.cast_signed());
        let now_ms: i64 = query_scalar("SELECT CAST(unixepoch('subsec') * 1000 AS INTEGER)")
            .fetch_one(&mut *it)
            .await?;
        for id in &call.ended_flights {
            query("DELETE FROM private_flights WHERE id = ?")
                .bind(&id.0[..])
                .execute(&mut *it)
                .await?;
        }
        let raise = query("UPDATE private_turn SET promise = ?1 WHERE promise < ?1");
        raise
            .bind(epoch_bytes(call.promise))
            .execute(&mut *it)
            .await?;
        let reservation_ms = i64::try_from(Call::RESERVATION_MS)?;
        let reserved = query_as(
            "SELECT process, reserved_ms FROM private_twins WHERE reserved_ms > ?1 AND reserved_ms <= ?1 + ?2",
        );
        let reserved: Option<(i64, i64)> = reserved
            .bind(now_ms)
            .bind(reservation_ms)
            .fetch_optional(&mut *it)
            .await?;
        let (may_write, (tips, ..)) = (reserved.is_none_or(|it| it.0 == me), read_turn(it).await?);
        let entry = (call.entry.as_ref()).filter(|it| may_write && it.page.lineage.parents == tips);
        if let Some(entry) = entry {
            insert(it, entry).await?;
        }
        let reserves = call.wants_turn && may_write && entry.is_none();
        query("INSERT OR REPLACE INTO private_twins VALUES (?, ?, ?, ?)")
            .bind(me)
            .bind(now_ms)
            .bind(encode(&call.in_step))
            .bind(if reserves {
                reserved.map_or(now_ms + reservation_ms, |it| it.1)
            } else {
                0
            })
            .execute(&mut *it)
            .await?;
        let newer: Vec<Bytes> =
            query_scalar("SELECT name FROM private_pages WHERE name > ? ORDER BY name LIMIT ?")
                .bind(call.newest.as_ref().map_or_else(Vec::new, name_bytes))
                .bind(if entry.is_some() {
                    0
                } else {
                    i64::try_from(call.most_pages)?
                })
                .fetch_all(&mut *it)
                .await?;
        let flights =
            query_scalar("SELECT body FROM private_flights WHERE ?").bind(call.wants_all_flights);
        let blocks = query_scalar("SELECT body FROM private_blocks WHERE body <> x'' ORDER BY id");
        let (tips, pages, promise) = read_turn(it).await?;
        let answer = Answer {
            version: Version {
                incarnation: self.incarnation,
                pages,
            },
            tips,
            is_inserted: entry.is_some(),
            may_write,
            promise,
            pages: stored(it, &newer).await?,
            flights: read_all(&flights.fetch_all(&mut *it).await?)?,
            blocks: read_all(&blocks.fetch_all(&mut *it).await?)?,
            twins: twins_of(it, me, now_ms).await?,
        };
        transaction.commit().await?;
        Ok(answer)
    }
}

impl Database for Sqlite {
    async fn call(&self, call: &Call) -> Result<Answer, Failure> {
        self.try_call(call).await.map_err(Failure::Database)
    }

    async fn lineages(
        &self,
        of: Incarnation,
        top: PageName,
        most: usize,
    ) -> Result<Vec<Lineage>, Failure> {
        let list = async {
            let highest = query_as(
                "SELECT name, parents FROM private_pages WHERE name <= ? ORDER BY name DESC LIMIT ?",
            );
            let highest = highest.bind(name_bytes(&top)).bind(i64::try_from(most)?);
            let rows: Vec<(Bytes, Bytes)> = highest.fetch_all(&mut *self.begin(of).await?).await?;
            rows.iter()
                .map(|(name, parents)| read_lineage(name, parents))
                .collect::<Fallible<_>>()
        };
        list.await.map_err(Failure::Database)
    }

    async fn pages(&self, of: Incarnation, names: &[PageName]) -> Result<Vec<Stored>, Failure> {
        let names = Vec::from_iter(names.iter().map(name_bytes));
        let read = async { stored(&mut *self.begin(of).await?, &names).await };
        read.await.map_err(Failure::Database)
    }

    async fn put_back(&self, into: Incarnation, entries: &[Entry]) -> Result<(), Failure> {
        let insert_all = async {
            let mut transaction = self.begin(into).await?;
            for entry in entries {
                insert(&mut transaction, entry).await?;
            }
            Ok(transaction.commit().await?)
        };
        insert_all.await.map_err(Failure::Database)
    }
}

/// The tips, the number of pages and the promise.
async fn read_turn(it: &mut SqliteConnection) -> Fallible<(Tips, u64, Epoch)> {
    let (tips, pages, promise): (Bytes, _, Bytes) =
        query_as("SELECT tips, pages, promise FROM private_turn")
            .fetch_one(it)
            .await?;
    Ok((read_tips(&tips)?, pages, read_epoch(&promise)?))
}

async fn twins_of(it: &mut SqliteConnection, me: i64, now_ms: i64) -> Fallible<Vec<Twin>> {
    query("DELETE FROM private_twins WHERE heard_ms < ?")
        .bind(now_ms - FORGOTTEN_MS)
        .execute(&mut *it)
        .await?;
    let others =
        query_as("SELECT process, heard_ms, in_step FROM private_twins WHERE process <> ?")
            .bind(me);
    let rows: Vec<(i64, i64, Bytes)> = others.fetch_all(it).await?;
    rows.iter()
        .map(|(process, heard_ms, step)| read_twin(*process, now_ms - heard_ms, step))
        .collect()
}

async fn stored(it: &mut SqliteConnection, names: &[Bytes]) -> Fallible<Vec<Stored>> {
    let mut pages = Vec::new();
    for name in names {
        let mut read = async |sql: &'static str| {
            query_scalar::<_, Bytes>(sql)
                .bind(name)
                .fetch_all(&mut *it)
                .await
        };
        let secrets = read("SELECT secret FROM private_keys WHERE page = ?").await?;
        let flights = read("SELECT body FROM private_flights WHERE page = ?").await?;
        for bytes in read("SELECT body FROM private_pages WHERE name = ?").await? {
            pages.push(read_stored(bytes, &secrets, &flights)?);
        }
    }
    Ok(pages)
}

async fn insert(it: &mut SqliteConnection, entry: &Entry) -> Fallible<()> {
    let (lineage, rows) = (&entry.page.lineage, Columns::of(entry));
    let name = name_bytes(&lineage.name);
    let page = query("INSERT OR IGNORE INTO private_pages VALUES (?, ?, ?)").bind(&name);
    let page = page.bind(tips_bytes(&lineage.parents)).bind(&entry.bytes);
    if page.execute(&mut *it).await?.rows_affected() == 0 {
        return Ok(());
    }
    let (mut tips, ..) = read_turn(it).await?;
    lineage.add_to(&mut tips);
    query("UPDATE private_turn SET pages = pages + 1, tips = ?")
        .bind(tips_bytes(&tips))
        .execute(&mut *it)
        .await?;
    for (id, body) in rows.flight_ids.iter().zip(&rows.flights) {
        query("INSERT OR REPLACE INTO private_flights VALUES (?, ?, ?)")
            .bind(id)
            .bind(&name)
            .bind(body)
            .execute(&mut *it)
            .await?;
    }
    for (place, customer) in rows.ending_customers.iter().enumerate() {
        for sql in [
            "INSERT OR IGNORE INTO private_endings VALUES (?1, ?2, ?3)",
            "DELETE FROM private_keys WHERE customer = ?1 AND made < ?2 AND ?3 IN (x'', contact)",
        ] {
            let (at, contact) = (&rows.ending_epochs[place], &rows.ending_contacts[place]);
            query(sql)
                .bind(customer)
                .bind(at)
                .bind(contact)
                .execute(&mut *it)
                .await?;
        }
    }
    for (place, customer) in rows.key_customers.iter().enumerate() {
        let sql = "INSERT OR IGNORE INTO private_keys SELECT ?1, ?2, ?3, ?4, ?5, ?6
                   WHERE NOT EXISTS (SELECT 1 FROM private_endings WHERE customer = ?3 AND ?4 < at AND contact IN (x'', ?5))";
        query(sql)
            .bind(&name)
            .bind(i64::try_from(place)?)
            .bind(customer)
            .bind(&rows.key_epochs[place])
            .bind(&rows.key_contacts[place])
            .bind(&rows.key_secrets[place])
            .execute(&mut *it)
            .await?;
    }
    for (id, body) in rows.block_ids.iter().zip(&rows.blocks) {
        let sql = "INSERT INTO private_blocks VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = x'' WHERE excluded.body = x''";
        query(sql).bind(id).bind(body).execute(&mut *it).await?;
    }
    Ok(())
}
