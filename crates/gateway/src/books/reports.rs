//! The back office's queries. They read the same views that the firm's own tools do.

use serde::Deserialize;
use trellis_ledger::AssetId;

use super::Books;
use super::rows::{Holder, OversizedRow, Progress};
use crate::database::{Result, Session};
use crate::model::{AssetTotals, Day, Difference, Position};

/// What the books say of a day by themselves.
pub struct DayTotals {
    pub progress: Progress,
    pub assets: Vec<AssetTotals>,
    pub differences: Vec<Difference>,
}

/// A customer's balance of one asset after some ledger, reckoned in two ways that must agree.
#[derive(Deserialize)]
pub struct Holding {
    pub asset: AssetId,
    pub by_entries: i64,
    /// The unspent outputs now, less the entries since.
    pub by_outputs: i64,
}

#[derive(Deserialize)]
struct TotalsRow {
    asset: AssetId,
    opening: i64,
    ledger_closing: i64,
    credits: i64,
    debits: i64,
    entries: u64,
    ledger_now: i64,
    outputs_now: i64,
}

#[derive(Deserialize)]
struct PositionRow {
    firm: String,
    asset: AssetId,
    received: i64,
    sent: i64,
    net: i64,
    entries: u64,
}

const TOTALS: &str = "
    SELECT assets.asset,
        CAST(COALESCE((SELECT SUM(net) FROM ledger_totals WHERE asset = code AND day < $1), 0) AS BIGINT) AS opening,
        CAST(COALESCE((SELECT SUM(net) FROM ledger_totals WHERE asset = code AND day <= $1), 0) AS BIGINT) AS ledger_closing,
        CAST(COALESCE((SELECT SUM(net) FROM ledger_totals WHERE asset = code), 0) AS BIGINT) AS ledger_now,
        CAST(COALESCE((SELECT SUM(amount) FROM outputs WHERE outputs.asset = assets.asset), 0) AS BIGINT) AS outputs_now,
        COALESCE(credits, 0) AS credits, COALESCE(debits, 0) AS debits, COALESCE(totals.entries, 0) AS entries
    FROM assets LEFT JOIN (SELECT * FROM daily_totals WHERE day = $1) AS totals ON totals.asset = code
    ORDER BY assets.asset";

impl Books {
    pub async fn day_totals(&self, day: Day) -> Result<DayTotals> {
        let mut session = self.database.snapshot().await?;
        let progress = session.one("SELECT * FROM progress", vec![]).await?;
        let rows: Vec<TotalsRow> = session
            .query(TOTALS, vec![day.to_string().as_str().into()])
            .await?;
        let mut totals = DayTotals {
            progress,
            assets: Vec::new(),
            differences: self.oversized(&mut session).await?,
        };
        for row in rows {
            let closing =
                i128::from(row.opening) + i128::from(row.credits) - i128::from(row.debits);
            for (what, books, ledger) in [
                ("closing balance", closing, row.ledger_closing),
                (
                    "unspent outputs now",
                    row.outputs_now.into(),
                    row.ledger_now,
                ),
            ] {
                totals.differences.extend(self.difference(
                    what,
                    None,
                    row.asset,
                    books,
                    ledger.into(),
                ));
            }
            totals.assets.push(AssetTotals {
                asset: self.assets.code(row.asset),
                opening: self.assets.format(row.asset, row.opening),
                credits: self.assets.format(row.asset, row.credits),
                debits: self.assets.format(row.asset, row.debits),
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

    async fn oversized(&self, session: &mut Session) -> Result<Vec<Difference>> {
        let rows: Vec<OversizedRow> = session
            .query("SELECT * FROM oversized_outputs LIMIT 100", vec![])
            .await?;
        let show = |row: OversizedRow| {
            let what = format!("output {} is too large to credit", row.number);
            self.difference(
                &what,
                Some(&row.customer),
                row.asset,
                0,
                row.amount.0.into(),
            )
        };
        Ok(rows.into_iter().filter_map(show).collect())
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
            "SELECT id, address FROM customers WHERE id > $1 {active} ORDER BY id LIMIT $2"
        );
        self.database.snapshot().await?.query(&sql, params).await
    }

    /// The customer's balances after `ledger`, which the books must have reached.
    pub async fn holdings(&self, customer: &str, ledger: u64) -> Result<Vec<Holding>> {
        let sql = "SELECT asset,
                CAST(COALESCE((SELECT SUM(amount) FROM entries
                    WHERE customer = $1 AND entries.asset = assets.asset AND ledger <= $2), 0) AS BIGINT) AS by_entries,
                CAST(COALESCE((SELECT SUM(amount) FROM outputs WHERE customer = $1 AND outputs.asset = assets.asset), 0)
                    - COALESCE((SELECT SUM(amount) FROM entries
                        WHERE customer = $1 AND entries.asset = assets.asset AND ledger > $2), 0) AS BIGINT) AS by_outputs
            FROM assets";
        self.database
            .read()
            .await?
            .query(sql, vec![customer.into(), ledger.into()])
            .await
    }

    pub async fn positions(&self, day: Day) -> Result<Vec<Position>> {
        let sql = "SELECT firm, assets.asset, received, sent, net, net_positions.entries
            FROM net_positions JOIN assets ON code = net_positions.asset WHERE day = $1 ORDER BY firm, code";
        let mut session = self.database.snapshot().await?;
        let rows: Vec<PositionRow> = session
            .query(sql, vec![day.to_string().as_str().into()])
            .await?;
        let show = |row: PositionRow| Position {
            firm: row.firm,
            asset: self.assets.code(row.asset),
            received: self.assets.format(row.asset, row.received),
            sent: self.assets.format(row.asset, row.sent),
            net: self.assets.format(row.asset, row.net),
            entries: row.entries,
        };
        Ok(rows.into_iter().map(show).collect())
    }
}
