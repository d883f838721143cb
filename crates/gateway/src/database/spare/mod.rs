//! The **spare copy:** a file in the gateway's folder, with what its transactions wrote that no ledger can bring back.
//!
//! It is a redo log. Each transaction adds one **batch,** whose text means nothing here. A process is the **source** of its
//! batches, and their **places** rise with the clock, also in a file that was put back from a copy.

mod file;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::Serialize;
use trellis_books::{DAY_MS, Id};

use self::file::SpareFile;
use super::cell::Cell;
use super::error::Result;
use super::session::{Param, Row};
use crate::clock::now_ms;

const PLACES_IN_A_MS: u64 = 1_000;
const KEEP_MS: u64 = 30 * DAY_MS;
/// So that payments get their turn in between.
const BATCHES_IN_A_PRUNING: u64 = 64;
const BYTES_AT_ONCE: i64 = 32 << 20;
const BATCHES: &str =
    "SELECT batches.*, octet_length(text) AS bytes FROM batches CROSS JOIN bodies ON id = body";
const BLANK: &str = "UPDATE bodies SET text = printf('%*s', octet_length(text), '')";

pub struct Spare {
    file: SpareFile,
    source: String,
    has_failed: AtomicBool,
}

/// A part of a batch.
pub trait Item: Serialize {
    /// By which a gateway finds it in the database, if a command could write it only there.
    fn row_id(&self) -> Option<String>;
}

/// How far one source has come.
#[derive(Serialize, sqlx::FromRow)]
pub struct Mark {
    pub source: String,
    #[sqlx(try_from = "Cell")]
    pub place: u64,
}

#[derive(sqlx::FromRow)]
pub struct Batch {
    #[sqlx(try_from = "Cell")]
    pub place: u64,
    pub source: String,
    /// Its transaction left this in the database.
    pub receipt: String,
    pub bytes: i64,
}

#[derive(PartialEq, Eq, Hash, Serialize, sqlx::FromRow)]
pub struct Erasure {
    pub customer: String,
    #[sqlx(try_from = "Cell")]
    pub ledger: u64,
}

/// Leaves as many of the first `batches` as may be in memory at once. Returns whether there were more.
pub fn fit_in_memory(batches: &mut Vec<Batch>) -> bool {
    let (count, mut bytes) = (batches.len(), 0);
    batches.retain(|it| {
        bytes += it.bytes;
        bytes - it.bytes < BYTES_AT_ONCE
    });
    batches.len() < count
}

/// SQL that adds the text `$1`.
fn add_body() -> String {
    format!(
        "INSERT INTO bodies VALUES (MAX({}, (SELECT COALESCE(MAX(id), 0) + 1 FROM bodies)), $1)",
        now_ms() * PLACES_IN_A_MS
    )
}

impl Spare {
    /// Until it is [owned](Spare::own), a file that does not exist has nothing, and takes nothing.
    pub fn at(path: PathBuf) -> Spare {
        Spare {
            file: SpareFile::at(path),
            has_failed: false.into(),
            source: Id(rand::random()).to_string(),
        }
    }

    /// For a gateway. It fails unless the file can be written.
    pub async fn own(&self) -> Result<()> {
        self.file.is_own.store(true, Relaxed);
        self.execute("PRAGMA user_version = 1", vec![]).await?;
        self.has_failed.store(false, Relaxed);
        Ok(())
    }

    pub fn is_own(&self) -> bool {
        self.file.is_own.load(Relaxed)
    }

    pub(super) fn create_for(&self, user: u32) -> std::io::Result<()> {
        self.file.create_for(user)
    }

    /// Whether a batch could not be written, since it was last [owned](Spare::own).
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Returns once the batch is on disk. A command gets false if there is no file, or if it may only read that.
    pub(super) async fn append(&self, receipt: &str, text: String) -> Result<bool> {
        let sql = format!(
            "{}; INSERT INTO batches VALUES (last_insert_rowid(), $2, $3, last_insert_rowid())",
            add_body()
        );
        let params = vec![Param::Text(text), (&*self.source).into(), receipt.into()];
        match self.write(&sql, params).await {
            Err(error) if !self.is_own() => {
                tracing::warn!(%error, "a gateway must add what this command writes to its spare copy");
                Ok(false)
            }
            appended => appended.inspect_err(|_| self.has_failed.store(true, Relaxed)),
        }
    }

    /// The last place of each source.
    pub async fn ends(&self) -> Result<Vec<Mark>> {
        let sql = "WITH RECURSIVE sources (name) AS (
                SELECT MIN(source) FROM batches
                UNION ALL SELECT (SELECT MIN(source) FROM batches WHERE source > name) FROM sources WHERE name IS NOT NULL)
            SELECT name AS source, (SELECT MAX(place) FROM batches WHERE source = name) AS place FROM sources WHERE name IS NOT NULL";
        self.query(sql, vec![]).await
    }

    /// The next batches of that source.
    pub async fn after(&self, mark: &Mark, most: usize) -> Result<Vec<Batch>> {
        let sql = &format!("{BATCHES} WHERE source = $1 AND place > $2 ORDER BY place LIMIT $3");
        let params = vec![
            (&*mark.source).into(),
            mark.place.into(),
            (most as u64).into(),
        ];
        self.query(sql, params).await
    }

    /// The batches of all sources up to the place `last`, the newest first.
    pub async fn back_from(&self, last: u64, most: u64) -> Result<Vec<Batch>> {
        let sql = &format!("{BATCHES} WHERE place <= $1 ORDER BY place DESC LIMIT $2");
        self.query(sql, vec![last.into(), most.into()]).await
    }

    /// Each with its place, in that order.
    pub async fn texts(&self, batches: &[Batch]) -> Result<Vec<(i64, String)>> {
        let sql = "SELECT place, text FROM batches JOIN bodies ON id = body
            WHERE place IN (SELECT value FROM json_each($1)) ORDER BY place";
        let places = batches.iter().map(|it| it.place as i64).collect();
        self.query(sql, vec![Param::Integers(places)]).await
    }

    /// The old text is still in the file's log, until [`Spare::note_scrubbed`]. A new one that does not fit into its `room` gets
    /// half as much again, so that many erasures do not fill the file.
    pub async fn rewrite(&self, place: i64, room: usize, mut text: String) -> Result<()> {
        let spaces = room.checked_sub(text.len());
        text += &" ".repeat(spaces.unwrap_or(text.len() / 2));
        if spaces.is_some() {
            let sql = format!(
                "UPDATE bodies SET text = $1 WHERE id = (SELECT body FROM batches WHERE place = {place})"
            );
            return self.execute(&sql, vec![Param::Text(text)]).await;
        }
        let sql = format!(
            "{BLANK} WHERE id = (SELECT body FROM batches WHERE place = {place});
             {}; UPDATE batches SET body = last_insert_rowid() WHERE place = {place};
             {BLANK} WHERE id = last_insert_rowid() AND changes() = 0",
            add_body()
        );
        self.execute(&sql, vec![Param::Text(text)]).await
    }

    /// Those that have been carried out in the file.
    pub async fn scrubbed(&self) -> Result<HashSet<Erasure>> {
        Ok(HashSet::from_iter(
            self.query("SELECT * FROM erasures", vec![]).await?,
        ))
    }

    pub async fn has_scrubbed(&self, erasure: &Erasure) -> Result<bool> {
        let sql = "SELECT 1 FROM erasures WHERE customer = $1 AND ledger = $2";
        let params = vec![erasure.customer.as_str().into(), erasure.ledger.into()];
        Ok(!self.query::<()>(sql, params).await?.is_empty())
    }

    /// First empties the file's log. It returns false, and notes nothing, if a reader still needs that.
    pub async fn note_scrubbed(&self, erasures: &[Erasure]) -> Result<bool> {
        let note = async {
            let Some(mut session) = self.file.write().await? else {
                return Ok(true);
            };
            if !session.empty_log().await? {
                return Ok(false);
            }
            session
                .upsert("erasures", erasures, "ON CONFLICT DO NOTHING")
                .await?;
            session.commit().await.map(|()| true)
        };
        note.await.map_err(|it| self.file.blame(it))
    }

    /// A restarted network uses the numbers of its lost ledgers again.
    pub async fn forget_erasures_after(&self, ledger: u64) -> Result<()> {
        self.execute(
            "DELETE FROM erasures WHERE ledger > $1",
            vec![ledger.into()],
        )
        .await
    }

    /// Keeps a time for each of some ids, for good. They must not be personal, since no erasure looks at them.
    pub async fn note(&self, kind: &str, times_ms: &HashMap<String, i64>) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO notes SELECT $1, key, value FROM json_each($2)";
        let times = Param::Text(serde_json::to_string(times_ms)?);
        self.execute(sql, vec![kind.into(), times]).await
    }

    /// A command that cannot read the file gets none.
    pub async fn notes(&self, kind: &str) -> HashMap<String, i64> {
        let notes = self.query(
            "SELECT id, time_ms FROM notes WHERE kind = $1",
            vec![kind.into()],
        );
        HashMap::from_iter(notes.await.unwrap_or_default())
    }

    /// Deletes some of the oldest batches, if they are too old at `time_ms`, or the rest would be over `most_bytes` with them. Returns whether it did.
    pub async fn prune(&self, time_ms: u64, most_bytes: u64) -> Result<bool> {
        let sql = "SELECT id FROM (
                SELECT id, SUM(bytes) OVER (ORDER BY id) - bytes AS freed FROM (SELECT id, octet_length(text) AS bytes FROM bodies ORDER BY id LIMIT $1)
            ) WHERE id < $2 OR $3 + freed < (
            SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size)
            ORDER BY id DESC LIMIT 2";
        let oldest = time_ms.saturating_sub(KEEP_MS) * PLACES_IN_A_MS;
        let params = [BATCHES_IN_A_PRUNING, oldest, most_bytes].map(Param::from);
        let [(last,), _] = self.query::<(i64,)>(sql, params.into()).await?[..] else {
            return Ok(false);
        };
        // One id stays, so that places never fall.
        let sql = format!(
            "{BLANK} WHERE id IN (SELECT body FROM batches WHERE place <= {last} AND body >= {last});
             DELETE FROM batches WHERE place <= {last}; DELETE FROM bodies WHERE id < {last}"
        );
        self.execute(&sql, vec![]).await.map(|()| true)
    }

    async fn query<T: Row>(&self, sql: &str, params: Vec<Param>) -> Result<Vec<T>> {
        let query = async {
            let Some(mut session) = self.file.read().await? else {
                return Ok(Vec::new());
            };
            let rows = session.query(sql, params).await?;
            session.commit().await.map(|()| rows)
        };
        query.await.map_err(|it| self.file.blame(it))
    }

    async fn execute(&self, sql: &str, params: Vec<Param>) -> Result<()> {
        self.write(sql, params).await.map(drop)
    }

    /// Returns whether there is a file.
    async fn write(&self, sql: &str, params: Vec<Param>) -> Result<bool> {
        let execute = async {
            let Some(mut session) = self.file.write().await? else {
                return Ok(false);
            };
            session.execute(sql, params).await?;
            session.commit().await.map(|()| true)
        };
        execute.await.map_err(|it| self.file.blame(it))
    }
}
