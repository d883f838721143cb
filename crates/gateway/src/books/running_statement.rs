//! All of a customer's entries, oldest first and a page at a time, each with its running balance. A core ledger posts from it.
//!
//! A cursor has the last entry that was listed and the balances after it. So a page costs the same however long the history is,
//! and the books store nothing for it. That entry must still be there, and the last page must end at the books' own balances.

use std::collections::{BTreeMap, HashMap};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::records::{Answer, Order, Purpose, Received, Source};
use trellis_books::rows::Answered;
use trellis_books::{Id, Text};
use trellis_ledger::{AssetId, Domain, Hash};

use super::entries::{EntryRow, balances_of};
use super::paging::bad_cursor;
use super::{Books, ByAsset, read_head, tables};
use crate::database::{Cell, DatabaseError, Param, Result, Session};
use crate::error::{ErrorCode, Reply};
use crate::model::{EntryKind, StatementLine, StatementOrder, StatementPage};

const CURSOR: Domain = Domain::new("trellis/gateway-statement-cursor");
const CHECK_BYTES: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Cursor {
    last: Option<Mark>,
    balances: ByAsset,
}

/// An entry. If a restart of the network gives up its ledger, any that takes its place has a later close time.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Mark {
    ledger: u64,
    place: u32,
    asset: AssetId,
    close_time_ms: u64,
    ledger_payment: Hash,
}

#[derive(sqlx::FromRow)]
struct Total {
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    total: i128,
}

impl Mark {
    fn of(row: &EntryRow) -> Mark {
        Mark {
            ledger: row.ledger,
            place: row.place,
            asset: row.asset,
            close_time_ms: row.close_time_ms,
            ledger_payment: row.ledger_payment,
        }
    }
}

impl Cursor {
    /// Tells a cursor that was cut or mistyped, or that is another customer's, from one whose ledger is gone.
    fn check(customer: &Text, bytes: &[u8]) -> [u8; CHECK_BYTES] {
        CURSOR.hash_of(&(customer, bytes)).0.as_chunks().0[0]
    }

    fn write(&self, customer: &Text) -> String {
        let mut bytes = trellis_ledger::encode(self);
        bytes.extend(Cursor::check(customer, &bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    fn read(customer: &Text, text: &str) -> Option<Cursor> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (bytes, check) = bytes.split_last_chunk()?;
        let cursor: Cursor = borsh::from_slice(bytes).ok()?;
        let is_in_range = cursor
            .last
            .is_none_or(|it| i64::try_from(it.ledger).is_ok());
        (*check == Cursor::check(customer, bytes) && is_in_range).then_some(cursor)
    }
}

impl Books {
    /// Up to `limit` lines, from the one after the cursor `after`, or else from the first.
    pub async fn running_statement(
        &self,
        customer: &Text,
        after: Option<&str>,
        limit: usize,
    ) -> Reply<StatementPage> {
        let mut cursor = match after {
            Some(text) => Cursor::read(customer, text).ok_or_else(bad_cursor)?,
            None => self.first_cursor(customer).await?,
        };
        let mut session = self.database.read().await?;
        let head = read_head(&mut session).await?;
        let mut rows = entries_from(&mut session, customer, cursor.last, limit + 2).await?;
        if let Some(last) = cursor.last {
            if head.close_time_ms < last.close_time_ms {
                return Err(DatabaseError::Behind.into());
            } else if rows.is_empty() || Mark::of(&rows.remove(0)) != last {
                return Err(stale("the books no longer have the line before it"));
            }
        }
        let next_ms = rows.get(limit).map(|it| it.close_time_ms);
        rows.truncate(limit);
        let lines = self.show_lines(&mut session, &rows, &mut cursor).await?;
        let has_money = |it: &(AssetId, i128)| it.1 != 0;
        if next_ms.is_none() {
            let held = held_by(&mut session, customer).await?.into_iter();
            if !(held.filter(has_money)).eq(cursor.balances.clone().into_iter().filter(has_money)) {
                return Err(stale("the lines after it do not add up to the balance"));
            }
        }
        let assets = self.assets();
        let show =
            |(asset, units): (&_, &i128)| (assets.code(*asset), assets.format(*asset, *units));
        Ok(StatementPage {
            lines,
            next: cursor.write(customer),
            has_more: next_ms.is_some(),
            through_ms: next_ms.unwrap_or(head.close_time_ms),
            balances: BTreeMap::from_iter(cursor.balances.iter().map(show)),
        })
    }

    /// Its balances are nothing, unless the books lack the start of the customer's history.
    async fn first_cursor(&self, customer: &Text) -> Result<Cursor> {
        let mut session = self.database.snapshot().await?;
        let mut balances = held_by(&mut session, customer).await?;
        let sql = format!(
            "SELECT asset, {} AS total FROM posted_entries WHERE customer = $1 GROUP BY asset",
            session.sum("true")
        );
        for Total { asset, total } in session.query(&sql, vec![customer.as_str().into()]).await? {
            *balances.entry(asset).or_default() -= total;
        }
        balances.retain(|_, units| *units != 0);
        let last = None;
        Ok(Cursor { last, balances })
    }

    /// Moves the `cursor` past them.
    async fn show_lines(
        &self,
        session: &mut Session,
        rows: &[EntryRow],
        cursor: &mut Cursor,
    ) -> Reply<Vec<StatementLine>> {
        let ids = Vec::from_iter(rows.iter().filter_map(EntryRow::order_id));
        let answers = tables::find::<Answered>(session, &ids).await?;
        let orders = HashMap::<_, _>::from_iter(answers.iter().filter_map(|it| match &it.answer {
            Answer::Order(order, _) => Some((it.id, order)),
            _ => None,
        }));
        let refunds = rows
            .iter()
            .filter(|it| it.kind == EntryKind::RefundReceived);
        let references = Vec::from_iter(refunds.filter_map(EntryRow::remittance_id));
        let received = tables::find::<Received>(session, &references).await?;
        let refunded =
            HashMap::<_, _>::from_iter(received.iter().filter_map(|it| match it.credit.source {
                Source::Refund { of, .. } => Some((it.reference, of)),
                Source::Remittance { .. } => None,
            }));
        let assets = (rows.iter().map(|it| it.asset))
            .chain(orders.values().map(|it| it.received.asset))
            .chain(cursor.balances.keys().copied());
        self.load_names(session, assets.collect()).await?;

        let mut lines = Vec::with_capacity(rows.len());
        for row in rows {
            let balance = cursor.balances.entry(row.asset).or_default();
            *balance = balance.checked_add(row.amount).ok_or_else(bad_cursor)?;
            let order = row.order_id().and_then(|id| orders.get(&id).copied());
            let refund_of = match order.and_then(|it| it.purpose) {
                Some(Purpose::Refund(of)) if row.amount > 0 => Some(of),
                _ => (row.remittance_id().filter(|_| row.amount > 0))
                    .and_then(|id| refunded.get(&id).copied()),
            };
            lines.push(self.show_line(row, *balance, order, refund_of));
            cursor.last = Some(Mark::of(row));
        }
        Ok(lines)
    }

    fn show_line(
        &self,
        row: &EntryRow,
        balance: i128,
        order: Option<&Order>,
        refund_of: Option<Id>,
    ) -> StatementLine {
        let assets = self.assets();
        let show_order = |order: &Order| StatementOrder {
            idempotency_key: order.key.text.to_string(),
            payout: (order.key.payout_row()).map(|it| format!("po_{}", it.payout)),
            received_amount: assets.format(order.received.asset, order.received.amount),
            received_asset: assets.code(order.received.asset),
            fee: assets.format(order.paid.asset, order.fee),
        };
        StatementLine {
            id: row.cursor(),
            kind: row.kind,
            account: row.account.clone(),
            asset: assets.code(row.asset),
            amount: assets.format(row.asset, row.amount),
            balance: assets.format(row.asset, balance),
            ledger: row.ledger,
            close_time_ms: row.close_time_ms,
            ledger_payment: row.ledger_payment,
            firm: row.firm.clone(),
            reference: row.reference.clone(),
            payment: row.payment.as_ref().map(|id| format!("pay_{id}")),
            refund_of: refund_of.map(|id| format!("pay_{id}")),
            order: order.filter(|_| row.amount < 0).map(show_order),
        }
    }
}

fn stale(why: &str) -> crate::ApiError {
    ErrorCode::StaleCursor.because(format!(
        "the statement cannot go on from that cursor, since {why}. The network may have given up ledgers in a restart, or the \
         books were rebuilt without their history. Stop posting, and reconcile by hand"
    ))
}

/// With the entry at `first` itself.
async fn entries_from(
    session: &mut Session,
    customer: &Text,
    first: Option<Mark>,
    limit: usize,
) -> Result<Vec<EntryRow>> {
    let first = first.map_or([0; 3], |it| [it.ledger, it.place.into(), it.asset.into()]);
    let mut params = vec![customer.as_str().into(), (limit as u64).into()];
    params.extend(first.map(Param::from));
    let sql = "SELECT * FROM posted_entries WHERE customer = $1 AND (ledger, place, asset) >= ($3, $4, $5)
        ORDER BY ledger, place, asset LIMIT $2";
    session.query(sql, params).await
}

async fn held_by(session: &mut Session, customer: &Text) -> Result<ByAsset> {
    let balances = balances_of(session, &[customer.as_str()]).await?;
    Ok(balances.iter().map(|it| (it.asset, it.amount)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cores store cursors, so every later release must read this one.
    #[test]
    fn a_cursor_is_pinned_and_is_no_other_customers() {
        const PINNED: &str = "ASwDAAAAAAAAAwAAAAEAAO0va6MBAAAHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwEAAAABAFgCAAAAAAAAAAAAAAAAAACLqCvg";
        let [pool, other] = ["pool", "other"].map(|it| Text::new(it).unwrap());
        let cursor = Cursor {
            last: Some(Mark {
                ledger: 812,
                place: 3,
                asset: 1,
                close_time_ms: 1_801_389_600_000,
                ledger_payment: Hash([7; 32]),
            }),
            balances: [(1, 600)].into(),
        };
        assert_eq!(cursor.write(&pool), PINNED);
        assert_eq!(Cursor::read(&pool, PINNED).unwrap().write(&pool), PINNED);
        assert!(Cursor::read(&other, PINNED).is_none());
    }
}
