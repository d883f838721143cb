//! A fill is one transaction. SQLite has one writer, so the length of a run decides how long others wait.

use sqlx::{QueryBuilder, SqlitePool};

use crate::error::{FillError, Result};
use crate::fill::Fill;
use crate::rows::Values;

/// Each statement is a round trip to the connection's thread.
const ROWS_IN_A_STATEMENT: usize = 64;

pub async fn write(pool: &SqlitePool, fill: &Fill) -> Result<()> {
    let mut transaction = pool.begin_with("BEGIN IMMEDIATE").await?;
    let moving = fill.bind_cursors(sqlx::query(Fill::MOVE_CURSOR));
    if moving.execute(&mut *transaction).await?.rows_affected() == 0 {
        return Err(FillError::CursorMoved);
    }
    for rows in &fill.tables {
        let insert = format!("INSERT INTO {} ({}) ", rows.table, rows.names());
        for first in (0..rows.count).step_by(ROWS_IN_A_STATEMENT) {
            let mut query = QueryBuilder::new(&insert);
            let places = first..rows.count.min(first + ROWS_IN_A_STATEMENT);
            query.push_values(places, |mut row, place| {
                for (_, values) in &rows.columns {
                    match values {
                        Values::Integers(it) => row.push_bind(it[place]),
                        Values::Amounts(it) => row.push_bind(&it[place]),
                        Values::Texts(it) => row.push_bind(&it[place]),
                        Values::Bytes(it) => row.push_bind(&it[place]),
                    };
                }
            });
            let query = query.push(" ").push(rows.conflict).build();
            query.execute(&mut *transaction).await?;
        }
    }
    Ok(transaction.commit().await?)
}
