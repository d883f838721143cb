//! Customers' balances and histories, as the API shows them.

use std::collections::HashMap;

use serde_json::json;
use trellis_books::records::{Received, Source};
use trellis_books::rows;
use trellis_books::{Id, Text};
use trellis_ledger::{AssetId, Hash};

use super::Books;
use super::history::other_side;
use super::news::Happenings;
use super::paging::bad_cursor;
use super::tables::decode;
use crate::database::{Cell, Param, Result, Session, read_as};
use crate::error::ApiError;
use crate::model::{Balance, Entry, EntryKind, HistoryPage, Particulars, Payment, name_of};

type Reply<T> = std::result::Result<T, ApiError>;

read_as!(text: EntryKind);

#[derive(sqlx::FromRow)]
pub(super) struct EntryRow {
    customer: String,
    pub account: Option<String>,
    #[sqlx(try_from = "Cell")]
    pub ledger: u64,
    #[sqlx(try_from = "Cell")]
    pub place: u32,
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    #[sqlx(try_from = "Cell")]
    pub amount: i128,
    #[sqlx(try_from = "Cell")]
    pub kind: EntryKind,
    #[sqlx(try_from = "Cell")]
    pub close_time_ms: u64,
    #[sqlx(try_from = "Cell")]
    pub ledger_payment: Hash,
    pub payment: Option<String>,
    review: Option<String>,
    counterparty: Option<String>,
    pub firm: Option<String>,
    pub reference: String,
}

/// Which remittances come with their details and their parties.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Described {
    Received,
    SentToo,
}

/// One that was received.
#[derive(Clone, Default)]
pub(super) struct Remittance {
    refund_of: Option<String>,
    told: Particulars,
    details_lost: bool,
}

impl Remittance {
    /// `told` is what its details say, if those are at hand.
    pub(super) fn of(Received { credit, .. }: &Received, told: Option<Particulars>) -> Remittance {
        Remittance {
            refund_of: match credit.source {
                Source::Refund { of, .. } => Some(format!("pay_{of}")),
                Source::Remittance { .. } => None,
            },
            details_lost: credit.details.is_some()
                && told.as_ref().is_none_or(|it| it.is_partly_erased),
            told: told.unwrap_or_default(),
        }
    }
}

impl EntryRow {
    pub(super) fn of(entry: &rows::Entry) -> Option<EntryRow> {
        let (counterparty, firm) = other_side(entry);
        Some(EntryRow {
            customer: entry.customer.customer.to_string(),
            account: entry.customer.account().map(Text::to_string),
            ledger: entry.ledger,
            place: entry.place,
            asset: entry.asset,
            amount: entry.amount,
            kind: Cell::Text(name_of(entry.kind)).text().ok()?,
            close_time_ms: entry.close_time_ms,
            ledger_payment: entry.ledger_payment,
            payment: entry.payment.map(|it| it.to_string()),
            review: entry.review.as_ref().map(Text::to_string),
            counterparty,
            firm: firm.map(Text::to_string),
            reference: hex::encode(&entry.reference),
        })
    }

    pub(super) fn cursor(&self) -> String {
        format!("{}-{}-{}", self.ledger, self.place, self.asset)
    }

    /// The order that it takes to show it.
    pub(super) fn order_id(&self) -> Option<Id> {
        parse_id(self.payment.as_ref()?).filter(|_| self.kind != EntryKind::TransferReceived)
    }

    /// The same for a remittance that was received.
    pub(super) fn remittance_id(&self) -> Option<Id> {
        self.is_from_a_partner()
            .then(|| parse_id(&self.reference))?
    }

    fn is_from_a_partner(&self) -> bool {
        matches!(
            self.kind,
            EntryKind::RemittanceReceived | EntryKind::RefundReceived
        ) && self.firm.is_some()
    }

    /// Whether it is the payee's side of another customer's order.
    fn is_from_a_customer(&self) -> bool {
        matches!(
            self.kind,
            EntryKind::TransferReceived | EntryKind::RefundReceived
        ) && self.firm.is_none()
    }
}

/// All that `customers` have ever had.
pub(super) async fn balances_of(
    session: &mut Session,
    customers: &[&str],
) -> Result<Vec<rows::Balance>> {
    let given = Vec::from_iter(customers.iter().map(|it| json!({ "customer": it })));
    // An id is the customer's, a space and the asset, so the primary key serves as an index of customers.
    let sql = "SELECT kept.body FROM given CROSS JOIN posted_balances AS kept
        WHERE kept.id > given.customer || ' ' AND kept.id < given.customer || '!'";
    let bodies: Vec<(String,)> = session
        .query_given("posted_balances", &given, sql, vec![])
        .await?;
    bodies.iter().map(|(body,)| decode(body)).collect()
}

impl Books {
    /// Only the assets that the customer holds, by their codes.
    pub async fn balances(&self, customer: &str) -> Reply<Vec<Balance>> {
        let Ok(customer) = Text::new(customer) else {
            return Ok(Vec::new());
        };
        let found = self.look(move |rows| {
            let assets = rows.head.totals.keys();
            let all = assets.map(|asset| rows.tables.balance(&customer, *asset));
            Vec::from_iter(all.filter(|row| row.amount != 0))
        });
        let mut rows = found.await?;
        if !rows.iter().all(|row| self.assets().has(row.asset)) {
            self.reload_rulebook(&mut self.database.read().await?)
                .await?;
        }
        let assets = self.assets();
        rows.sort_by_key(|row| assets.code(row.asset));
        let show = |row: rows::Balance| Balance {
            frozen: !row.frozen.is_empty(),
            asset: assets.code(row.asset),
            amount: assets.format(row.asset, row.amount),
            held: assets.format(row.asset, row.held),
            on_hold: (row.on_hold != 0).then(|| assets.format(row.asset, row.on_hold)),
            under_review: assets.format(row.asset, row.under_review),
        };
        Ok(rows.into_iter().map(show).collect())
    }

    /// Newest first, from the entry before `cursor`.
    pub async fn history(
        &self,
        customer: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<HistoryPage> {
        let before = cursor.map_or(Some([i64::MAX as u64; 3]), parse_cursor);
        let mut params = vec![customer.into(), (limit as u64 + 1).into()];
        params.extend(before.ok_or_else(bad_cursor)?.map(Param::from));
        let sql = "SELECT * FROM posted_entries WHERE customer = $1 AND (ledger, place, asset) < ($3, $4, $5)
            ORDER BY ledger DESC, place DESC, asset DESC LIMIT $2";
        let mut session = self.database.read().await?;
        let mut rows: Vec<EntryRow> = session.query(sql, params).await?;
        let next = (rows.len() > limit).then(|| rows[limit - 1].cursor());
        rows.truncate(limit);
        let entries = self
            .show_entries(&mut session, &rows, Described::Received)
            .await?;
        Ok(HistoryPage { entries, next })
    }

    /// Entries by their customers, ledgers and places. In migrated history a trade's two entries share a place, and this
    /// gives the credit.
    pub async fn entries_at(
        &self,
        session: &mut Session,
        places: &[(Text, u64, u32)],
        at_hand: &Happenings,
    ) -> Result<Vec<Option<Entry>>> {
        let given = places
            .iter()
            .filter(|it| at_hand.entry(it.1, it.2).is_none())
            .map(|it| json!({ "customer": it.0, "ledger": it.1, "place": it.2 }));
        let sql = "SELECT kept.* FROM given CROSS JOIN posted_entries AS kept
            WHERE (kept.customer, kept.ledger, kept.place) = (given.customer, given.ledger, given.place)";
        let mut rows: Vec<EntryRow> = session
            .query_given("posted_entries", &Vec::from_iter(given), sql, vec![])
            .await?;
        rows.extend(
            places
                .iter()
                .filter_map(|it| EntryRow::of(at_hand.entry(it.1, it.2)?)),
        );
        rows.sort_by_key(|row| row.amount);
        let entries = self
            .show_entries_with(session, &rows, Described::Received, at_hand)
            .await?;
        let keys = rows
            .iter()
            .map(|it| (it.customer.as_str(), it.ledger, it.place));
        let found = HashMap::<_, _>::from_iter(keys.zip(entries));
        let find = |it: &(Text, u64, u32)| found.get(&(it.0.as_str(), it.1, it.2)).cloned();
        Ok(places.iter().map(find).collect())
    }

    /// An entry's row has no personal detail, so those come from its payment or its remittance.
    pub(super) async fn show_entries(
        &self,
        session: &mut Session,
        rows: &[EntryRow],
        described: Described,
    ) -> Result<Vec<Entry>> {
        self.show_entries_with(session, rows, described, &Happenings::default())
            .await
    }

    async fn show_entries_with(
        &self,
        session: &mut Session,
        rows: &[EntryRow],
        described: Described,
        at_hand: &Happenings,
    ) -> Result<Vec<Entry>> {
        self.load_names(session, rows.iter().map(|row| row.asset).collect())
            .await?;
        let ids = Vec::from_iter(rows.iter().filter_map(EntryRow::order_id));
        let answers = at_hand.answers(session, ids).await?;
        let payments = self.show_payments(session, &answers).await?;
        let payments = HashMap::<_, _>::from_iter(payments.iter().map(|it| (&it.id, it)));
        let received = self.remittances_in(session, rows, at_hand).await?;
        let show = |row: &EntryRow| {
            let order = (row.payment.as_ref()).and_then(|id| payments.get(&format!("pay_{id}")));
            let remittance = row.remittance_id().and_then(|id| received.get(&id));
            self.show_entry(
                row,
                order.copied(),
                remittance.cloned().unwrap_or_default(),
                described,
            )
        };
        Ok(rows.iter().map(show).collect())
    }

    pub(super) fn show_entry(
        &self,
        row: &EntryRow,
        order: Option<&Payment>,
        Remittance {
            refund_of,
            told,
            details_lost,
        }: Remittance,
        described: Described,
    ) -> Entry {
        let (payment, refund) = match row.is_from_a_customer() {
            true => (None, order),
            false => (order, None),
        };
        let (details, ivms101) = match payment.filter(|_| described == Described::SentToo) {
            Some(sent) => (sent.details.clone(), sent.ivms101.clone()),
            None => (told.details, told.ivms101),
        };
        Entry {
            cursor: row.cursor(),
            customer: row.customer.clone(),
            account: row.account.clone(),
            kind: row.kind,
            asset: self.assets().code(row.asset),
            amount: self.assets().format(row.asset, row.amount),
            ledger: row.ledger,
            close_time_ms: row.close_time_ms,
            ledger_payment: row.ledger_payment,
            counterparty: (payment.map(|it| &it.to).filter(|to| !to.is_empty()))
                .or(row.counterparty.as_ref())
                .cloned(),
            payment: row.payment.as_ref().map(|id| format!("pay_{id}")),
            firm: row.firm.clone(),
            reference: row.reference.clone(),
            refund_of: refund_of.or_else(|| refund?.refund_of.clone()),
            review: row.review.as_ref().map(|it| self.review_ids.id_of(it)),
            part: None,
            may_be_remittance: None,
            details,
            ivms101,
            details_lost: details_lost || payment.is_some_and(|it| it.details_lost),
        }
    }

    /// By their references.
    async fn remittances_in(
        &self,
        session: &mut Session,
        rows: &[EntryRow],
        at_hand: &Happenings,
    ) -> Result<HashMap<Id, Remittance>> {
        let references = Vec::from_iter(rows.iter().filter_map(EntryRow::remittance_id));
        let received = at_hand.received(session, references).await?;
        let hashes = Vec::from_iter(received.iter().filter_map(|it| it.credit.details));
        let details = self.details_of(session, hashes).await?;
        let read = |it: &Received| {
            let told = (it.credit.details).and_then(|hash| details.get(hash).particulars());
            (it.reference, Remittance::of(it, told))
        };
        Ok(received.iter().map(read).collect())
    }
}

/// In migrated history, a refund's reference goes on with that of its remittance.
fn parse_id(digits: &str) -> Option<Id> {
    hex::FromHex::from_hex(digits.get(..32)?).ok().map(Id)
}

pub(super) fn parse_cursor(cursor: &str) -> Option<[u64; 3]> {
    let number = |part: &str| part.parse::<i64>().ok()?.try_into().ok();
    let numbers: Option<Vec<u64>> = cursor.split('-').map(number).collect();
    numbers?.try_into().ok()
}
