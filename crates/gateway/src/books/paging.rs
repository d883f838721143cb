//! Lists that come in pages, newest first (keyset pagination).

use crate::database::Param;
use crate::error::{ApiError, ErrorCode};
use crate::model::check_text;

/// A `WHERE` clause that is put together at run time.
#[derive(Default)]
pub(super) struct Conditions {
    sql: Vec<String>,
    params: Vec<Param>,
}

impl Conditions {
    /// Each `?` in `sql` stands for `value`.
    pub fn add(&mut self, sql: &str, value: impl Into<Param>) {
        self.params.push(value.into());
        let number = format!("${}", self.params.len());
        self.sql.push(sql.replace('?', &number));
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
        self.add(&format!("({time}, id) < (${}, ?)", self.params.len()), id);
        let (conditions, rows) = (self.sql.join(" AND "), limit + 1);
        let order = format!("ORDER BY {time} DESC, id DESC LIMIT {rows}");
        let sql = format!("SELECT * FROM {table} WHERE {conditions} {order}");
        Ok((sql, self.params))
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
