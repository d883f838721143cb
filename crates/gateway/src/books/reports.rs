//! The back office's queries.

use trellis_ledger::AssetId;

use super::Books;
use super::rows::{Holder, Progress};
use crate::database::{Cell, Result, Session};
use crate::model::{AssetTotals, Day, Difference, Position};

/// What the books say of a day by themselves.
pub struct DayTotals {
    pub progress: Progress,
    /// Whether the books have passed the end of the day, and credited all that was deposited until then.
    pub is_over: bool,
    pub assets: Vec<AssetTotals>,
    pub differences: Vec<Difference>,
}

/// A customer's balance of one asset after some ledger, reckoned in two ways that must agree.
#[derive(sqlx::FromRow)]
pub struct Holding {
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub by_entries: i128,
    #[sqlx(try_from = "Cell")]
    outputs_now: i128,
    #[sqlx(try_from = "Cell")]
    entries_since: i128,
}

impl Holding {
    pub fn by_outputs(&self) -> i128 {
        self.outputs_now - self.entries_since
    }
}

#[derive(sqlx::FromRow)]
struct TotalsRow {
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    opening: i128,
    #[sqlx(try_from = "Cell")]
    ledger_closing: i128,
    #[sqlx(try_from = "Cell")]
    credits: i128,
    /// Negative.
    #[sqlx(try_from = "Cell")]
    debits: i128,
    #[sqlx(try_from = "Cell")]
    entries: u64,
    #[sqlx(try_from = "Cell")]
    ledger_now: i128,
    #[sqlx(try_from = "Cell")]
    outputs_now: i128,
}

#[derive(sqlx::FromRow)]
struct PositionRow {
    firm: String,
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    credits: i128,
    /// Negative.
    #[sqlx(try_from = "Cell")]
    debits: i128,
    #[sqlx(try_from = "Cell")]
    entries: u64,
}

/// The columns `credits`, `debits` and `entries`, over a group of entries.
fn turnover(session: &Session) -> String {
    let is_debit = session.either("amount < 0", "amount GLOB '-*'");
    let (credits, debits) = (
        session.sum(&format!("NOT {is_debit}")),
        session.sum(is_debit),
    );
    format!("{credits} AS credits, {debits} AS debits, COUNT(amount) AS entries")
}

/// Whether the books have passed the end of `day`, and credited all that was deposited until then.
pub(super) async fn is_over(session: &mut Session, day: Day) -> Result<bool> {
    let sql = "SELECT COALESCE((SELECT close_time_ms FROM deferred ORDER BY first_output LIMIT 1), close_time_ms) FROM progress";
    let (credited_ms,): (i64,) = session.one(sql, vec![]).await?;
    Ok(Day::of(credited_ms.unsigned_abs()) > day)
}

impl Books {
    pub async fn day_totals(&self, day: Day) -> Result<DayTotals> {
        let mut session = self.database.snapshot().await?;
        self.reload_assets(&mut session).await?;
        let progress: Progress = session.one("SELECT * FROM progress", vec![]).await?;
        let (sum, turnover) = (session.sum("true"), turnover(&session));
        let sql = format!(
            "SELECT assets.asset, {turnover},
                (SELECT {sum} FROM ledger_days WHERE asset = assets.asset AND day < $1) AS opening,
                (SELECT {sum} FROM ledger_days WHERE asset = assets.asset AND day <= $1) AS ledger_closing,
                (SELECT {sum} FROM ledger_days WHERE asset = assets.asset) AS ledger_now,
                (SELECT {sum} FROM outputs WHERE asset = assets.asset) AS outputs_now
             FROM assets LEFT JOIN entries ON entries.asset = assets.asset AND day = $1
             GROUP BY assets.asset ORDER BY assets.asset"
        );
        let rows: Vec<TotalsRow> = session
            .query(&sql, vec![day.to_string().as_str().into()])
            .await?;
        let mut totals = DayTotals {
            progress,
            is_over: is_over(&mut session, day).await?,
            assets: Vec::new(),
            differences: Vec::new(),
        };
        for row in rows {
            let closing = row.opening + row.credits + row.debits;
            for (what, books, ledger) in [
                ("closing balance", closing, row.ledger_closing),
                ("unspent outputs now", row.outputs_now, row.ledger_now),
            ] {
                totals
                    .differences
                    .extend(self.difference(what, None, row.asset, books, ledger));
            }
            totals.assets.push(AssetTotals {
                asset: self.assets.code(row.asset),
                opening: self.assets.format(row.asset, row.opening),
                credits: self.assets.format(row.asset, row.credits),
                debits: self.assets.format(row.asset, -row.debits),
                closing: self.assets.format(row.asset, closing),
                ledger_closing: self.assets.format(row.asset, row.ledger_closing),
                entries: row.entries,
            });
        }
        Ok(totals)
    }

    /// `None` if the two are equal.
    pub fn difference(
        &self,
        what: &str,
        customer: Option<&str>,
        asset: AssetId,
        books: i128,
        ledger: i128,
    ) -> Option<Difference> {
        (books != ledger).then(|| Difference {
            what: what.into(),
            customer: customer.map(Into::into),
            asset: self.assets.code(asset),
            books: self.assets.format(asset, books),
            ledger: self.assets.format(asset, ledger),
        })
    }

    /// Customers in the order of their ids, from the one after `after`: those with an entry on `day`, or else all.
    pub async fn holders(
        &self,
        day: Option<Day>,
        after: &str,
        limit: usize,
    ) -> Result<Vec<Holder>> {
        let mut params = vec![after.into(), (limit as u64).into()];
        params.extend(day.map(|day| day.to_string().as_str().into()));
        let active = day.map_or(
            "",
            |_| "AND id IN (SELECT customer FROM entries WHERE day = $3)",
        );
        let sql = format!(
            "SELECT id, address, seed FROM customers WHERE id > $1 {active} ORDER BY id LIMIT $2"
        );
        self.database.snapshot().await?.query(&sql, params).await
    }

    /// The customer's balances after `ledger`, which the books must have reached.
    pub async fn holdings(&self, customer: &str, ledger: u64) -> Result<Vec<Holding>> {
        let mut session = self.database.read().await?;
        let sum = session.sum("true");
        let sql = format!(
            "SELECT asset,
                (SELECT {sum} FROM entries WHERE customer = $1 AND asset = assets.asset AND ledger <= $2) AS by_entries,
                (SELECT {sum} FROM entries WHERE customer = $1 AND asset = assets.asset AND ledger > $2) AS entries_since,
                (SELECT {sum} FROM outputs WHERE customer = $1 AND asset = assets.asset) AS outputs_now
             FROM assets"
        );
        session
            .query(&sql, vec![customer.into(), ledger.into()])
            .await
    }

    pub async fn positions(&self, day: Day) -> Result<Vec<Position>> {
        let mut session = self.database.snapshot().await?;
        self.reload_assets(&mut session).await?;
        let sql = format!(
            "SELECT firm, asset, {} FROM entries JOIN assets USING (asset)
             WHERE day = $1 AND firm IS NOT NULL GROUP BY firm, asset, code ORDER BY firm, code",
            turnover(&session)
        );
        let rows: Vec<PositionRow> = session
            .query(&sql, vec![day.to_string().as_str().into()])
            .await?;
        let show = |row: PositionRow| Position {
            firm: row.firm,
            asset: self.assets.code(row.asset),
            received: self.assets.format(row.asset, row.credits),
            sent: self.assets.format(row.asset, -row.debits),
            net: self.assets.format(row.asset, row.credits + row.debits),
            entries: row.entries,
        };
        Ok(rows.into_iter().map(show).collect())
    }
}
