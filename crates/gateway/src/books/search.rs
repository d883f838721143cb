//! Listing and searching the payments that these books made.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Books;
use super::rows::PaymentRow;
use crate::database::Param;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Day, Payment, PaymentStatus, check_text};
use crate::typed::{readings, trimmed};

/// A payment must meet all that is given.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PaymentFilter {
    /// The id or phone number of the customer who pays.
    pub customer: Option<String>,
    /// The whole of a payment's `id`, `idempotency_key`, `ledger_payment` or `to`.
    pub search: Option<String>,
    /// The other firm of a remittance or an exchange.
    pub firm: Option<String>,
    pub status: Option<PaymentStatus>,
    /// The first day, in UTC, on which it may have been made.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
}

#[derive(Serialize, ToSchema)]
pub struct PaymentPage {
    /// Newest first.
    pub payments: Vec<Payment>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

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

    /// `sql` must hold for one of `values` at least.
    fn add_any(&mut self, sql: &str, values: Vec<String>) {
        let mut choices = Vec::new();
        for value in BTreeSet::from_iter(values) {
            self.params.push(Param::Text(value));
            choices.push(sql.replace('?', &format!("${}", self.params.len())));
        }
        self.sql.push(format!("({})", choices.join(" OR ")));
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
        self.params.push(time_ms.into());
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

fn parse_cursor(cursor: &str) -> Result<(u64, &str), ApiError> {
    check_text("a cursor", cursor)?;
    let parts = cursor.split_once('-');
    let parts = parts.and_then(|(time, id)| Some((time.parse::<i64>().ok()?.unsigned_abs(), id)));
    parts.ok_or_else(|| {
        ErrorCode::BadRequest.because("that is no cursor; pass one that a page gave")
    })
}

impl Books {
    /// Only the customer and the time have indexes, since each index adds to the cost of every payment. So a search
    /// may read many rows, and it runs on the reports' connections, for which no payment waits.
    pub async fn search_payments(
        &self,
        filter: &PaymentFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<PaymentPage, ApiError> {
        let mut conditions = Conditions::default();
        conditions.add("is_void = ?", 0);
        if let Some(name) = &filter.customer {
            let customer = self.seek_customer(name).await?;
            conditions.add(
                "customer = ?",
                &**customer.as_ref().map_or(name, |row| &row.id),
            );
        }
        for (sql, text) in [
            (
                "? IN (id, idempotency_key, ledger_payment, payee)",
                &filter.search,
            ),
            ("firm = ?", &filter.firm),
        ] {
            if let Some(text) = text {
                check_text("a search", trimmed(text))?;
                conditions.add_any(sql, readings(text));
            }
        }
        if let Some(status) = serde_json::json!(filter.status).as_str() {
            conditions.add("status = ?", status);
        }
        if (filter.first_day.zip(filter.last_day)).is_some_and(|(first, last)| first > last) {
            return Err(ErrorCode::BadRequest.because("the first day is after the last"));
        }
        if let Some(day) = filter.first_day {
            conditions.add("created_ms >= ?", day.span_ms().start);
        }
        if let Some(day) = filter.last_day {
            conditions.add("created_ms < ?", day.span_ms().end);
        }
        let (sql, params) = conditions.page(("payments", "created_ms"), cursor, limit)?;
        let mut session = self.database.snapshot().await?;
        let mut rows: Vec<PaymentRow> = session.query(&sql, params).await?;
        self.reload_assets(&mut session).await?;
        Ok(PaymentPage {
            next: end_page(&mut rows, limit, |row| (row.created_ms, &row.id)),
            payments: rows.iter().map(|row| row.show(&self.assets)).collect(),
        })
    }
}
