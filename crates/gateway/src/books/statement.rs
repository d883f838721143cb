//! What one customer's balance of one asset was at the start of a period, and what changed it.

use std::collections::HashMap;

use serde::Deserialize;
use trellis_ledger::AssetId;
use utoipa::IntoParams;

use super::entries::{Described, EntryRow, balances_of};
use super::reports::{history_lost_until, no_history};
use super::{Books, read_head};
use crate::database::Cell;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Customer, Day, Entry};

/// A statement is made in memory, at about a kilobyte for each.
const MAX_ENTRIES: usize = 50_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    #[param(example = "USD")]
    pub asset: String,
    /// In UTC, by the ledgers' close times.
    pub first_day: Day,
    /// It is included.
    pub last_day: Day,
}

pub struct Statement {
    pub customer: Customer,
    pub asset: AssetId,
    pub period: Period,
    /// Whether the period is over, so that nothing more will be entered in it.
    pub is_final: bool,
    pub opening: i128,
    /// Oldest first.
    pub lines: Vec<Line>,
}

pub struct Line {
    /// Unlike in the history, a remittance that was sent has its parties and details too.
    pub entry: Entry,
    pub units: i128,
    /// In hexadecimal, the reference of the payment request that it paid.
    pub requested: Option<String>,
}

#[derive(sqlx::FromRow)]
struct Sum {
    #[sqlx(try_from = "Cell")]
    since: i128,
}

impl Books {
    pub async fn statement(
        &self,
        customer: Customer,
        period: Period,
    ) -> Result<Statement, ApiError> {
        let asset = self.with_assets(|assets| assets.id(&period.asset)).await?;
        if period.first_day > period.last_day {
            return Err(ErrorCode::BadRequest.because("the first day is after the last"));
        }
        let mut session = self.database.snapshot().await?;
        let head = read_head(&mut session).await?;
        if let Some(lost) = history_lost_until(&mut session, &head).await?
            && period.first_day <= lost
        {
            return Err(no_history(lost));
        }
        let params = || {
            vec![
                customer.id.as_str().into(),
                u64::from(asset).into(),
                period.first_day.span_ms().start.into(),
            ]
        };
        // The sum keeps the planner off the index of times, which has every customer's entries.
        let since_start =
            "FROM posted_entries WHERE customer = $1 AND asset = $2 AND close_time_ms + 0 >= $3";
        let sql = format!("SELECT {} AS since {since_start}", session.sum("true"));
        let Sum { since } = session.one(&sql, params()).await?;
        let balances = balances_of(&mut session, &[&customer.id]).await?;
        let balance = balances.iter().find(|it| it.asset == asset);
        let opening = balance.map_or(0, |it| it.amount) - since;
        let sql = format!(
            "SELECT * {since_start} AND close_time_ms + 0 < $4 ORDER BY ledger, place LIMIT {MAX_ENTRIES} + 1"
        );
        let mut within = params();
        within.push(period.last_day.span_ms().end.into());
        let rows: Vec<EntryRow> = session.query(&sql, within).await?;
        if rows.len() > MAX_ENTRIES {
            return Err(ErrorCode::BadRequest.because(format!(
                "a statement has at most {MAX_ENTRIES} entries; choose fewer days"
            )));
        }

        let entries = self
            .show_entries(&mut session, &rows, Described::SentToo)
            .await?;
        let sql = "SELECT ledger || '-' || place || '-' || CAST($2 AS BIGINT), reference FROM posted_intents
            WHERE payee = $1 AND expires_ms >= $3 AND ledger IS NOT NULL AND reference IS NOT NULL";
        let requested = HashMap::<String, String>::from_iter(
            session.query::<(String, String)>(sql, params()).await?,
        );
        let lines = entries.into_iter().zip(&rows).map(|(entry, row)| Line {
            requested: requested.get(&entry.cursor).cloned(),
            entry,
            units: row.amount,
        });
        Ok(Statement {
            is_final: Day::of(head.close_time_ms) > period.last_day,
            lines: lines.collect(),
            customer,
            asset,
            period,
            opening,
        })
    }
}
