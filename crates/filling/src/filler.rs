//! The tables, in either database.

use sqlx::{PgPool, SqlitePool};
use trellis_books::rows::Head;
use trellis_books::{Posted, Tables};

use crate::block::Block;
use crate::cursor::Cursor;
use crate::error::{FillError, Result};
use crate::fill::Fill;
use crate::{postgres, sqlite};

#[derive(Clone)]
pub enum Filler {
    Postgres(PgPool),
    Sqlite(SqlitePool),
}

/// For a query that reads alike in both.
macro_rules! on_either {
    ($filler:expr, $pool:ident => $action:expr) => {
        match $filler {
            Filler::Postgres($pool) => $action,
            Filler::Sqlite($pool) => $action,
        }
    };
}
pub(crate) use on_either;

impl Filler {
    /// The script that makes the tables, for a migration to run.
    pub fn tables_script(&self) -> &'static str {
        match self {
            Filler::Postgres(_) => include_str!("../sql/postgres.sql"),
            Filler::Sqlite(_) => include_str!("../sql/sqlite.sql"),
        }
    }

    /// The same for the documented views, which also read the gateway's tables `assets` and `personal_details`.
    pub fn views_script(&self) -> &'static str {
        match self {
            Filler::Postgres(_) => include_str!("../sql/postgres_views.sql"),
            Filler::Sqlite(_) => include_str!("../sql/sqlite_views.sql"),
        }
    }

    pub async fn cursor(&self) -> Result<Cursor> {
        let sql = "SELECT body FROM filled_cursor";
        let body: Option<Option<Vec<u8>>> =
            on_either!(self, pool => sqlx::query_scalar(sql).fetch_optional(pool).await?);
        read_cursor(body.ok_or(FillError::NotWhole("filled_cursor"))?)
    }

    /// `changes` and `posted` are those of the ledgers after the cursor's head, up to `head`. It takes some microseconds for
    /// each deal, so call it where a thread may block. Keep a run under 100,000 deals, since PostgreSQL takes no message over 1 GB.
    pub fn prepare(
        &self,
        cursor: &Cursor,
        head: &Head,
        changes: &Tables,
        posted: &[Posted],
    ) -> Fill {
        let has_versions = matches!(self, Filler::Postgres(_));
        Fill::new(cursor, head, changes, posted, has_versions)
    }

    /// Writes all of it or nothing, and only if the cursor is still the one that it was prepared for.
    pub async fn write(&self, fill: &Fill) -> Result<()> {
        match self {
            Filler::Postgres(pool) => postgres::write(pool, fill).await,
            Filler::Sqlite(pool) => sqlite::write(pool, fill).await,
        }
    }

    /// Moves balances' versions into their rows if enough have gathered, and returns whether it did. No view changes by that.
    /// Call it every few seconds, beside the fills, since a large firm's fold takes minutes.
    pub async fn fold_balances(&self) -> Result<bool> {
        match self {
            Filler::Postgres(pool) => postgres::fold_balances(pool).await,
            Filler::Sqlite(_) => Ok(false),
        }
    }

    pub(crate) async fn block(&self, number: u64) -> Result<Block> {
        let sql = "SELECT (SELECT body FROM filled_changes WHERE block = $1), (SELECT body FROM filled_history WHERE block = $1)";
        let number = number.cast_signed();
        let (changes, history): (Option<Vec<u8>>, Option<Vec<u8>>) =
            on_either!(self, pool => sqlx::query_as(sql).bind(number).fetch_one(pool).await?);
        Ok(Block {
            changes: changes.ok_or(FillError::NotWhole("filled_changes"))?,
            history: history.ok_or(FillError::NotWhole("filled_history"))?,
        })
    }
}

pub fn read_cursor(body: Option<Vec<u8>>) -> Result<Cursor> {
    let cursor = body.map_or(Ok(Cursor::default()), |it| borsh::from_slice(&it));
    cursor.map_err(|_| FillError::NotWhole("filled_cursor"))
}
