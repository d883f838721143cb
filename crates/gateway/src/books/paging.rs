//! Lists that come in pages, newest first (keyset pagination).

use super::Books;
use super::tables::{Stored, decode};
use crate::database::{Cell, Param};
use crate::error::{ApiError, ErrorCode};
use crate::model::{Day, check_text};

/// A `WHERE` clause that is put together at run time.
#[derive(Default)]
pub(super) struct Conditions {
    sql: Vec<String>,
    params: Vec<Param>,
}

impl Conditions {
    /// Each `?` in `sql` stands for `value`.
    pub fn add(&mut self, sql: &str, value: impl Into<Param>) {
        let number = self.bind(value);
        self.sql.push(sql.replace('?', &number));
    }

    /// Returns what stands for `value` in SQL.
    pub fn bind(&mut self, value: impl Into<Param>) -> String {
        self.params.push(value.into());
        format!("${}", self.params.len())
    }

    pub fn add_any(&mut self, sql: &str, value: Option<String>) {
        if let Some(value) = value {
            self.add(sql, value.as_str());
        }
    }

    pub fn add_days(
        &mut self,
        time: &str,
        first: Option<Day>,
        last: Option<Day>,
    ) -> Result<(), ApiError> {
        if first.zip(last).is_some_and(|(first, last)| first > last) {
            return Err(ErrorCode::BadRequest.because("the first day is after the last"));
        }
        if let Some(day) = first {
            self.add(&format!("{time} >= ?"), day.span_ms().start);
        }
        if let Some(day) = last {
            self.add(&format!("{time} < ?"), day.span_ms().end);
        }
        Ok(())
    }

    /// The query for the first `rows` of `source` that meet these, and `also`.
    pub fn select(
        mut self,
        source: &str,
        also: &str,
        order: &str,
        rows: usize,
    ) -> (String, Vec<Param>) {
        self.sql.push(also.into());
        let conditions = self.sql.join(" AND ");
        (
            format!("SELECT * FROM {source} WHERE {conditions} ORDER BY {order} LIMIT {rows}"),
            self.params,
        )
    }

    /// There must be at least one of `values`.
    pub fn add_one_of(&mut self, column: &str, values: &[String]) {
        let numbers = (1..=values.len()).map(|place| format!("${}", self.params.len() + place));
        let numbers = Vec::from_iter(numbers).join(", ");
        self.sql.push(format!("{column} IN ({numbers})"));
        self.params.extend(values.iter().cloned().map(Param::Text));
    }

    /// The query for a page of `table`, newest first by the column `time`. It reads one row more than `limit`, which
    /// shows whether another page follows. A cursor is the time and the id of the last row of the page before.
    pub fn page(
        mut self,
        (table, time): (&str, &str),
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<(String, Vec<Param>), ApiError> {
        let (time_ms, id) = cursor.map_or(Ok((i64::MAX as u64, "")), parse_cursor)?;
        // By itself too, or SQLite uses no index that lacks the id, and sorts the whole table.
        self.add(&format!("{time} <= ?"), time_ms);
        let before = format!("({time}, id) < (${}, {})", self.params.len(), self.bind(id));
        Ok(self.select(table, &before, &format!("{time} DESC, id DESC"), limit + 1))
    }
}

impl Books {
    /// A page of rows, newest first by the column `time`, and the cursor of the next.
    pub(super) async fn page_of<R: Stored>(
        &self,
        conditions: Conditions,
        time: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<(Vec<R>, Option<String>), ApiError> {
        #[derive(sqlx::FromRow)]
        struct Listed {
            id: String,
            body: String,
            #[sqlx(try_from = "Cell")]
            time_ms: u64,
        }
        let source = format!("(SELECT *, {time} AS time_ms FROM {}) AS listed", R::TABLE);
        let (sql, params) = conditions.page((&source, time), cursor, limit)?;
        let mut rows: Vec<Listed> = self.database.snapshot().await?.query(&sql, params).await?;
        let next = end_page(&mut rows, limit, |row| (row.time_ms, &row.id));
        let rows = rows.iter().map(|row| decode(&row.body));
        Ok((rows.collect::<Result<_, _>>()?, next))
    }
}

/// Removes the extra row that [`Conditions::page`] read, and gives the cursor of the next page if there was one.
pub(super) fn end_page<T>(
    rows: &mut Vec<T>,
    limit: usize,
    place: impl Fn(&T) -> (u64, &str),
) -> Option<String> {
    let has_more = rows.len() > limit;
    rows.truncate(limit);
    let (time_ms, id) = place(rows.last().filter(|_| has_more)?);
    Some(format!("{time_ms}-{id}"))
}

pub(super) fn parse_cursor(cursor: &str) -> Result<(u64, &str), ApiError> {
    check_text("a cursor", cursor)?;
    let parts = cursor.split_once('-');
    let parts = parts.and_then(|(time, id)| Some((time.parse::<i64>().ok()?.unsigned_abs(), id)));
    parts.ok_or_else(bad_cursor)
}

pub(super) fn bad_cursor() -> ApiError {
    ErrorCode::BadRequest.because("that is no cursor; pass one that a page gave")
}
