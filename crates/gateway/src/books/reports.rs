//! The back office's queries.

use std::collections::BTreeMap;

use trellis_books::DAY_MS;
use trellis_books::rows::{Balance, Head};
use trellis_ledger::AssetId;

use super::entries::balances_of;
use super::tables::Stored;
use super::{Books, read_head};
use crate::database::{Cell, Key, Param, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::{AssetTotals, Day, Difference, Position};

type Reply<T> = std::result::Result<T, ApiError>;
pub type ByAsset = BTreeMap<AssetId, i128>;

const ENTRIES_CUSTOMER: Key = Key {
    table: "posted_entries",
    column: "customer",
};
const BALANCE_ID: Key = Key {
    table: Balance::TABLE,
    column: "id",
};
const OF_THE_DAY: &str = "FROM posted_entries WHERE close_time_ms >= $1 AND close_time_ms < $2";

/// What the books say of a day by themselves.
pub struct DayTotals {
    pub head: Head,
    pub assets: Vec<AssetTotals>,
    pub differences: Vec<Difference>,
}

/// Some customers, as one ledger left them.
pub struct Holders {
    pub ledger: u64,
    /// Each one's deposits that are still at its addresses.
    pub unswept: BTreeMap<String, ByAsset>,
    /// Between a balance and its entries.
    pub differences: Vec<Difference>,
}

#[derive(sqlx::FromRow)]
struct Sum {
    customer: String,
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    total: i128,
}

#[derive(Default, sqlx::FromRow)]
struct Turnover {
    firm: Option<String>,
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

#[derive(sqlx::FromRow)]
struct DayRow {
    #[sqlx(try_from = "Cell")]
    day: u64,
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    opening: i128,
    #[sqlx(try_from = "Cell")]
    closing: i128,
}

impl Books {
    pub async fn day_totals(&self, day: Day) -> Reply<DayTotals> {
        let (mut session, head) = self.begin_report(day).await?;
        let turnover = turnover(&mut session, day, "").await?;
        let days: Vec<DayRow> = session
            .query("SELECT * FROM posted_days ORDER BY day", vec![])
            .await?;
        let sql = format!(
            "SELECT '' AS customer, asset, {} AS total FROM posted_balances GROUP BY asset",
            session.sum("true")
        );
        let balances: Vec<Sum> = session.query(&sql, vec![]).await?;
        let (mut lines, mut differences, assets) = (Vec::new(), Vec::new(), self.assets());
        let number = day.span_ms().start / DAY_MS;
        for (asset, code) in (0..).zip(assets.codes()) {
            let in_account = head.account.as_ref().and_then(|it| it.balances.get(&asset));
            let held_now =
                in_account.unwrap_or(&0) + head.totals.get(&asset).map_or(0, |it| it.unswept);
            let days = Vec::from_iter(days.iter().filter(|it| it.asset == asset));
            let at_first = days.first().map_or(held_now, |it| it.opening);
            let before = |day| {
                days.iter()
                    .rfind(|it| it.day < day)
                    .map_or(at_first, |it| it.closing)
            };
            let (opening, ledger_closing) = (before(number), before(number + 1));
            let parts = || turnover.iter().filter(|it| it.asset == asset);
            let (credits, debits): (i128, i128) = (
                parts().map(|it| it.credits).sum(),
                parts().map(|it| it.debits).sum(),
            );
            let closing = opening + credits + debits;
            let owed = balances
                .iter()
                .find(|it| it.asset == asset)
                .map_or(0, |it| it.total);
            differences.extend(self.difference(
                "closing balance",
                None,
                asset,
                closing,
                ledger_closing,
            ));
            differences.extend(self.difference("balances now", None, asset, owed, held_now));
            lines.push(AssetTotals {
                asset: code,
                opening: assets.format(asset, opening),
                credits: assets.format(asset, credits),
                debits: assets.format(asset, -debits),
                closing: assets.format(asset, closing),
                ledger_closing: assets.format(asset, ledger_closing),
                entries: parts().map(|it| it.entries).sum(),
            });
        }
        Ok(DayTotals {
            head,
            assets: lines,
            differences,
        })
    }

    pub async fn positions(&self, day: Day) -> Reply<Vec<Position>> {
        let (mut session, _) = self.begin_report(day).await?;
        let (rows, assets) = (
            turnover(&mut session, day, "AND firm IS NOT NULL").await?,
            self.assets(),
        );
        let mut positions = Vec::from_iter(rows.into_iter().map(|row| Position {
            firm: row.firm.unwrap_or_default(),
            asset: assets.code(row.asset),
            received: assets.format(row.asset, row.credits),
            sent: assets.format(row.asset, -row.debits),
            net: assets.format(row.asset, row.credits + row.debits),
            entries: row.entries,
        }));
        positions.retain(|it| it.firm != self.firm());
        positions.sort_by(|a, b| (&a.firm, &a.asset).cmp(&(&b.firm, &b.asset)));
        Ok(positions)
    }

    async fn begin_report(&self, day: Day) -> Reply<(Session, Head)> {
        let mut session = self.database.snapshot().await?;
        let head = read_head(&mut session).await?;
        self.reload_rulebook(&mut session).await?;
        match history_lost_until(&mut session, &head).await? {
            Some(lost) if day < lost => Err(no_history(lost)),
            _ => Ok((session, head)),
        }
    }

    /// Customers' ids in order, from the one after `after`: those with an entry on `day`, or else all.
    pub async fn customer_ids(
        &self,
        day: Option<Day>,
        after: &str,
        limit: usize,
    ) -> Result<Vec<String>> {
        let (sql, mut params) = match day {
            Some(day) => (
                format!(
                    "SELECT DISTINCT customer {OF_THE_DAY} AND customer > $3 ORDER BY 1 LIMIT $4"
                ),
                span(day),
            ),
            None => (
                "SELECT id FROM posted_customers WHERE id > $1 ORDER BY id LIMIT $2".into(),
                vec![],
            ),
        };
        params.extend([after.into(), (limit as u64).into()]);
        let rows: Vec<(String,)> = self.database.snapshot().await?.query(&sql, params).await?;
        Ok(rows.into_iter().map(|(id,)| id).collect())
    }

    /// The books need not have these customers.
    pub async fn holders(&self, ids: &[String]) -> Result<Holders> {
        let mut session = self.database.snapshot().await?;
        let head = read_head(&mut session).await?;
        let begins_at_the_base = history_lost_until(&mut session, &head).await?.is_some();
        let sums = format!("SELECT customer, asset, {} AS total", session.sum("true"));
        let sums: Vec<Sum> = session
            .query_by(
                &sums,
                ENTRIES_CUSTOMER,
                ids.iter().collect(),
                "GROUP BY customer, asset",
            )
            .await?;
        let names = Vec::from_iter(ids.iter().map(String::as_str));
        let balances = balances_of(&mut session, &names).await?;
        let in_the_view = self.check_view(&mut session, &balances).await?;
        // Each balance as its row has it, and as its entries do.
        let mut both = BTreeMap::from_iter(
            sums.into_iter()
                .map(|it| ((it.customer, it.asset), (0, it.total))),
        );
        let mut unswept = BTreeMap::from_iter(ids.iter().map(|id| (id.clone(), ByAsset::new())));
        for it in balances {
            let (kept, entered) = both.entry((it.customer.to_string(), it.asset)).or_default();
            *kept = it.amount;
            *entered += if begins_at_the_base {
                it.carried.into()
            } else {
                0
            };
            unswept
                .entry(it.customer.to_string())
                .or_default()
                .insert(it.asset, it.unswept);
        }
        let differences = both.iter().filter_map(|((id, asset), (kept, entered))| {
            self.difference("balance by entries", Some(id), *asset, *entered, *kept)
        });
        Ok(Holders {
            ledger: head.last.sequence,
            unswept,
            differences: differences.chain(in_the_view).collect(),
        })
    }

    /// The view `balances` shows a column that is kept beside each of these rows.
    async fn check_view(&self, session: &mut Session, rows: &[Balance]) -> Result<Vec<Difference>> {
        let ids = rows
            .iter()
            .map(|it| Balance::id(&(it.customer.clone(), it.asset)));
        let sql = format!("SELECT customer, asset, {} AS total", session.sum("true"));
        let shown = session.query_by::<Sum>(
            &sql,
            BALANCE_ID,
            Vec::from_iter(ids),
            "GROUP BY customer, asset",
        );
        let shown = shown.await?;
        let shown = BTreeMap::from_iter(
            shown
                .iter()
                .map(|it| ((it.customer.as_str(), it.asset), it.total)),
        );
        Ok(Vec::from_iter(rows.iter().filter_map(|it| {
            let id = it.customer.as_str();
            let shown = shown.get(&(id, it.asset)).copied().unwrap_or(0);
            self.difference("balance in the view", Some(id), it.asset, shown, it.amount)
        })))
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
            asset: self.assets().code(asset),
            books: self.assets().format(asset, books),
            ledger: self.assets().format(asset, ledger),
        })
    }
}

/// The day of the firm's upgrade to accounts, if the books were rebuilt from the log, which has no history from before that.
pub(super) async fn history_lost_until(session: &mut Session, head: &Head) -> Result<Option<Day>> {
    let Some(carried_ms) = head.carried_ms else {
        return Ok(None);
    };
    let sql =
        "SELECT 1 FROM posted_entries WHERE close_time_ms <= $1 AND kind <> 'suspense' LIMIT 1";
    let older: Option<()> = session.first(sql, vec![carried_ms.into()]).await?;
    Ok(older.is_none().then(|| Day::of(carried_ms)))
}

pub(super) fn no_history(until: Day) -> ApiError {
    ErrorCode::NotFound.because(format!(
        "these books were rebuilt, and lack the history from before the upgrade to accounts on {until}; choose later days, or restore a backup"
    ))
}

fn span(day: Day) -> Vec<Param> {
    vec![day.span_ms().start.into(), day.span_ms().end.into()]
}

/// The day's entries by firm and asset.
async fn turnover(session: &mut Session, day: Day, condition: &str) -> Result<Vec<Turnover>> {
    let is_debit = session.either("amount < 0", "amount GLOB '-*'");
    let (credits, debits) = (
        session.sum(&format!("NOT {is_debit}")),
        session.sum(is_debit),
    );
    let sql = format!(
        "SELECT firm, asset, {credits} AS credits, {debits} AS debits, COUNT(*) AS entries {OF_THE_DAY} {condition} GROUP BY firm, asset"
    );
    session.query(&sql, span(day)).await
}
