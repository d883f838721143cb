//! A fill is one statement that commits by itself, so a gateway that freezes holds no lock.

use sqlx::{AssertSqlSafe, PgPool, Row};

use crate::error::{FillError, Result};
use crate::fill::Fill;
use crate::rows::Values;

/// A small firm's balances are folded once they have this many versions.
const LEAST_VERSIONS: u64 = if cfg!(test) { 1 } else { 50_000 };

/// The script is sent whole, and so is one transaction that commits by itself.
pub async fn fold_balances(pool: &PgPool) -> Result<bool> {
    let script = format!(
        include_str!("../sql/postgres_fold.sql"),
        least_versions = LEAST_VERSIONS
    );
    let rows = sqlx::raw_sql(AssertSqlSafe(script)).fetch_all(pool).await?;
    Ok(rows.iter().any(|it| it.get(0)))
}

pub async fn write(pool: &PgPool, fill: &Fill) -> Result<()> {
    if fill.after.part() != fill.before.part() {
        let add = format!(
            include_str!("../sql/postgres_part.sql"),
            part = fill.after.part()
        );
        sqlx::raw_sql(AssertSqlSafe(add)).execute(pool).await?;
    }
    let mut query = sqlx::query(AssertSqlSafe(statement(fill)));
    query = fill.bind_cursors(query);
    for (_, values) in fill.tables.iter().flat_map(|it| &it.columns) {
        query = match values {
            Values::Integers(it) => query.bind(it),
            Values::Amounts(it) => query.bind(it),
            Values::Texts(it) => query.bind(it),
            Values::Bytes(it) => query.bind(it),
        };
    }
    let moved = query.fetch_optional(pool).await?;
    moved.map(drop).ok_or(FillError::CursorMoved)
}

/// In a select list, `unnest` streams. After `FROM`, it would first copy each array.
fn statement(fill: &Fill) -> String {
    let mut sql = format!("WITH moved AS ({} RETURNING id)", Fill::MOVE_CURSOR);
    let mut parameter = Fill::CURSOR_PARAMETERS;
    for rows in &fill.tables {
        let arrays = rows.columns.iter().map(|(_, values)| {
            parameter += 1;
            match values {
                Values::Amounts(_) => format!("unnest(${parameter})::numeric"),
                _ => format!("unnest(${parameter})"),
            }
        });
        let arrays = Vec::from_iter(arrays).join(", ");
        let (table, names, conflict) = (rows.table, rows.names(), rows.conflict);
        sql += &format!(
            ", into_{table} AS (INSERT INTO {table} ({names}) SELECT {arrays} WHERE EXISTS (SELECT FROM moved) {conflict})"
        );
    }
    sql + " SELECT id FROM moved"
}
