//! What one customer's balance of one asset was at the start of a period, and what changed it.

use std::collections::HashMap;

use serde::Deserialize;
use trellis_ledger::AssetId;
use utoipa::IntoParams;

use super::rows::{CustomerRow, EntryRow, PAYMENT_ID, PaymentRow};
use super::{Books, reports};
use crate::database::Cell;
use crate::error::{ApiError, ErrorCode};
use crate::model::{Day, Entry, EntryKind};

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
    pub customer: CustomerRow,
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
}

#[derive(sqlx::FromRow)]
struct Sum {
    #[sqlx(try_from = "Cell")]
    opening: i128,
}

impl Books {
    pub async fn statement(
        &self,
        customer: CustomerRow,
        period: Period,
    ) -> Result<Statement, ApiError> {
        let asset = self.with_assets(|assets| assets.id(&period.asset)).await?;
        if period.first_day > period.last_day {
            return Err(ErrorCode::BadRequest.because("the first day is after the last"));
        }
        let mut session = self.database.snapshot().await?;
        let (first, last) = (period.first_day.to_string(), period.last_day.to_string());
        let params = || {
            vec![
                customer.id.as_str().into(),
                u64::from(asset).into(),
                first.as_str().into(),
            ]
        };
        let of_account = "FROM entries WHERE customer = $1 AND asset = $2";
        let sql = format!(
            "SELECT {} AS opening {of_account} AND day < $3",
            session.sum("true")
        );
        let Sum { opening } = session.one(&sql, params()).await?;
        let sql = format!(
            "SELECT * {of_account} AND day BETWEEN $3 AND $4 ORDER BY ledger, place LIMIT {MAX_ENTRIES} + 1"
        );
        let mut params = params();
        params.push(last.as_str().into());
        let rows: Vec<EntryRow> = session.query(&sql, params).await?;
        if rows.len() > MAX_ENTRIES {
            return Err(ErrorCode::BadRequest.because(format!(
                "a statement has at most {MAX_ENTRIES} entries; choose fewer days"
            )));
        }

        let sent = rows
            .iter()
            .filter(|row| matches!(row.kind, EntryKind::RemittanceSent | EntryKind::RefundSent));
        let sent: Vec<PaymentRow> = session
            .select(PAYMENT_ID, sent.map(|row| &row.payment).collect())
            .await?;
        let sent = HashMap::<_, _>::from_iter(sent.iter().map(|row| (&row.id, row)));
        let entries = self.show_entries(&mut session, &rows).await?;
        let lines = entries.into_iter().zip(&rows).map(|(mut entry, row)| {
            if let Some(payment) = row.payment.as_ref().and_then(|id| sent.get(id)) {
                let shown = payment.show(&self.assets);
                (entry.details, entry.ivms101) = (shown.details, shown.ivms101);
            }
            Line {
                entry,
                units: row.amount,
            }
        });
        Ok(Statement {
            is_final: reports::is_over(&mut session, period.last_day).await?,
            lines: lines.collect(),
            customer,
            asset,
            period,
            opening,
        })
    }
}
