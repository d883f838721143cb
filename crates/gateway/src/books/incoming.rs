//! Listing and searching the payments that customers have received.

use serde::{Deserialize, Serialize};
use trellis_books::records::{Answer, Claim, Purpose, Status};
use trellis_books::rows::Incoming;
use trellis_books::{Id, Money, Tables, Text};
use utoipa::{IntoParams, ToSchema};

use super::Books;
use super::entries::{Described, EntryRow, parse_cursor};
use super::paging::{Conditions, bad_cursor};
use super::references::reference_text;
use super::remittances::owner_of_credit;
use crate::database::Param;
use crate::error::{ErrorCode, Reply};
use crate::keys::Keys;
use crate::model::{
    Day, Entry, EntryKind, IncomingPayment, IntentKind, ReviewState, check_text, incoming_id,
    read_id,
};

const CREDITS: &str =
    "kind IN ('deposit', 'transfer_received', 'remittance_received', 'refund_received')";
/// A remittance's entry has its transfer's reference, so one that paid a request is found through that request.
const WITH_REFERENCE: &str = "
    SELECT * FROM posted_entries
    WHERE reference = $1 AND reference <> '' AND length(reference) <= 128 AND kind IN ('deposit', 'transfer_received')
    UNION ALL
    SELECT entry.* FROM posted_intents AS intent CROSS JOIN posted_entries AS entry
    WHERE intent.reference = $1 AND (entry.customer, entry.ledger, entry.place) = (intent.payee, intent.ledger, intent.place)";
/// The details in which a remittance's sender says what it is for.
pub const REMARKS: [&str; 4] = ["reference", "purpose", "note", "reason"];

/// A payment must meet all that is given.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct IncomingFilter {
    /// The payee's id or phone number.
    pub customer: Option<String>,
    /// The whole of it, as text, or the payment's `id`.
    pub reference: Option<String>,
    /// The sender's firm. This alone has no index, so on large books give a customer or days too.
    pub firm: Option<String>,
    /// The first day, in UTC, on which it may have come.
    pub first_day: Option<Day>,
    /// The last such day.
    pub last_day: Option<Day>,
    /// Whether one of a remittance's [`REMARKS`] counts as its `reference`. Those have no index.
    #[serde(skip)]
    pub reads_remarks: bool,
}

#[derive(Serialize, ToSchema)]
pub struct IncomingPage {
    /// Newest first.
    pub payments: Vec<IncomingPayment>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

/// What the books have on a payment that can be refunded, beside its entry.
struct Refundable {
    payment: Incoming,
    money: Money,
    left: u64,
    /// It is a part of a treasury order, and so cannot be refunded by hand.
    is_owned: bool,
    request: Option<Id>,
    hold: Option<Id>,
    reference: Vec<u8>,
}

impl Books {
    pub async fn search_incoming(
        &self,
        filter: &IncomingFilter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<IncomingPage> {
        let mut conditions = Conditions::default();
        let source = match &filter.reference {
            Some(reference) => {
                conditions.bind(hex::encode(reference).as_str());
                let remarked = filter
                    .reads_remarks
                    .then(|| self.with_remark(&mut conditions, reference));
                let named = self.with_id(&mut conditions, reference).await?;
                let more = [remarked, named.map(|it| format!("UNION {it}"))];
                let more = more.map(Option::unwrap_or_default).join(" ");
                format!("({WITH_REFERENCE} {more}) AS found")
            }
            None => "posted_entries".into(),
        };
        // Beside a reference, `|| ''` keeps the database from going through all of a large customer's entries.
        let by_customer = filter
            .reference
            .as_ref()
            .map_or("customer = ?", |_| "customer || '' = ?");
        conditions.add_any(by_customer, self.id_sought(&filter.customer).await?);
        (filter.firm.iter()).try_for_each(|it| check_text("a firm", it))?;
        conditions.add_any("firm = ?", filter.firm.clone());
        conditions.add_days("close_time_ms", filter.first_day, filter.last_day)?;
        // Both give the same order, and each has its index.
        let first = if filter.customer.is_some() {
            "ledger"
        } else {
            "close_time_ms"
        };
        if let Some(cursor) = cursor {
            add_cursor(&mut conditions, cursor).ok_or_else(bad_cursor)?;
        } else if filter.customer.is_none() && filter.last_day.is_none() {
            // Without any bound on the time, SQLite sorts the whole table.
            conditions.add("close_time_ms <= ?", i64::MAX.unsigned_abs());
        }
        let order = format!("{first} DESC, ledger DESC, place DESC, asset DESC, customer DESC");
        let (sql, params) = conditions.select(&source, CREDITS, &order, limit + 1);
        let mut session = self.database.snapshot().await?;
        let mut rows: Vec<EntryRow> = session.query(&sql, params).await?;
        let has_more = rows.len() > limit;
        rows.truncate(limit);
        let entries = self
            .show_entries(&mut session, &rows, Described::Received)
            .await?;
        drop(session);
        let last = entries.last().filter(|_| has_more);
        let next = last.map(|it| format!("{}-{}-{}", it.close_time_ms, it.cursor, it.customer));
        let payments = self.with_refunds(entries).await?;
        Ok(IncomingPage { payments, next })
    }

    pub async fn incoming(&self, id: &str) -> Reply<IncomingPayment> {
        let unknown =
            || ErrorCode::NotFound.because("no customer has received a payment with that id");
        let mut conditions = Conditions::default();
        let named = self
            .with_id(&mut conditions, id)
            .await?
            .ok_or_else(unknown)?;
        let (sql, params) =
            conditions.select(&format!("({named}) AS found"), CREDITS, "ledger DESC", 1);
        self.only_entry(&sql, params).await?.ok_or_else(unknown)
    }

    /// A query for the entry of the incoming payment with that `id`, if there is one.
    async fn with_id(&self, conditions: &mut Conditions, id: &str) -> Reply<Option<String>> {
        let (order, remittance) = (read_id("pay_", id), read_id("", id));
        let found = self.look(move |rows| {
            if let Some(reference) = remittance {
                return Some((
                    rows.tables
                        .received
                        .get(&reference)?
                        .credit
                        .customer
                        .customer
                        .clone(),
                    None,
                ));
            }
            let Answer::Order(paid, progress) = &rows.tables.answers.get(&order?)?.answer else {
                return None;
            };
            let Status::Confirmed { ledger } = progress.status else {
                return None;
            };
            Some((
                paid.payee()?.customer.clone(),
                Some((ledger, progress.ledger_payment)),
            ))
        });
        let Some((payee, posted)) = found.await? else {
            return Ok(None);
        };
        let hex = order.or(remittance).unwrap_or_default().to_string();
        let [payee, id] = [payee.as_str(), &hex].map(|it| conditions.bind(it));
        let which = match posted {
            None => format!("firm IS NOT NULL AND reference = {id}"),
            // From before the upgrade to an account, the payee's entry has only its id on the ledger.
            Some((ledger, on_ledger)) => format!(
                "ledger = {} AND (payment = {id} OR payment IS NULL AND ledger_payment = {})",
                conditions.bind(ledger),
                conditions.bind(on_ledger.to_string().as_str())
            ),
        };
        Ok(Some(format!(
            "SELECT * FROM posted_entries WHERE customer = {payee} AND {which}"
        )))
    }

    /// The remittances that have `text` as one of their [`REMARKS`], as a further part of a query.
    fn with_remark(&self, conditions: &mut Conditions, text: &str) -> String {
        let find = if self.database.is_postgres() {
            "strpos"
        } else {
            "instr"
        };
        let has = REMARKS.map(|name| {
            let field = format!("\"{name}\":{}", serde_json::json!(text));
            format!("{find}(details, {}) > 0", conditions.bind(field.as_str()))
        });
        format!(
            "UNION SELECT * FROM posted_entries WHERE firm IS NOT NULL AND details IN (SELECT id FROM personal_details WHERE {})",
            has.join(" OR ")
        )
    }

    /// The customer's entry with that cursor, whether or not it is a credit.
    pub async fn entry(&self, customer: &str, cursor: &str) -> Reply<IncomingPayment> {
        check_text("an id", customer)?;
        let unknown = || ErrorCode::NotFound.because("the customer has no such entry");
        let mut params = vec![customer.into()];
        params.extend(parse_cursor(cursor).ok_or_else(unknown)?.map(Param::from));
        let sql = "SELECT * FROM posted_entries WHERE customer = $1 AND ledger = $2 AND place = $3 AND asset = $4";
        self.only_entry(sql, params).await?.ok_or_else(unknown)
    }

    async fn only_entry(&self, sql: &str, params: Vec<Param>) -> Reply<Option<IncomingPayment>> {
        let mut session = self.database.read().await?;
        let rows: Vec<EntryRow> = session.query(sql, params).await?;
        let entries = self
            .show_entries(&mut session, &rows, Described::Received)
            .await?;
        drop(session);
        Ok(self.with_refunds(entries).await?.pop())
    }

    /// Adds each entry's reference as text, and how much of it has been refunded and can be.
    pub async fn with_refunds(&self, entries: Vec<Entry>) -> Reply<Vec<IncomingPayment>> {
        let (mut ids, keys) = (Vec::new(), self.keys().clone());
        for entry in &entries {
            let id = id_of(entry).or(self.id_from_before_the_upgrade(entry).await?);
            ids.push(id.map(|id| (id, entry.customer.clone())));
        }
        let found = self.look(move |rows| {
            Vec::from_iter(ids.iter().map(|it| {
                let (id, payee) = it.as_ref()?;
                refundable(&keys, &mut rows.tables, *id, payee)
            }))
        });
        let reviews = Vec::from_iter(
            entries
                .iter()
                .map(|it| self.review_ids.name_of(it.review.as_deref()?)),
        );
        let states = self.look(move |rows| {
            let state =
                |id: &Option<Text>| Some(rows.tables.reviews.get(id.as_ref()?)?.state.into());
            Vec::from_iter(reviews.iter().map(state))
        });
        let pairs = entries.into_iter().zip(found.await?).zip(states.await?);
        pairs
            .map(|((entry, it), state)| self.show_incoming(entry, it, state))
            .collect()
    }

    /// In those days only the payer's entry named a payment within the firm.
    async fn id_from_before_the_upgrade(&self, entry: &Entry) -> Reply<Option<Incoming>> {
        let (EntryKind::TransferReceived, None, Some(payer)) =
            (entry.kind, &entry.payment, &entry.counterparty)
        else {
            return Ok(None);
        };
        let sql = "SELECT payment FROM posted_entries WHERE customer = $1 AND ledger = $2 AND ledger_payment = $3 AND payment IS NOT NULL";
        let on_ledger = entry.ledger_payment.to_string();
        let params = vec![
            payer.as_str().into(),
            entry.ledger.into(),
            on_ledger.as_str().into(),
        ];
        let found: Option<(String,)> = self.database.read().await?.first(sql, params).await?;
        Ok(found
            .and_then(|(id,)| read_id("", &id))
            .map(Incoming::Order))
    }

    fn show_incoming(
        &self,
        entry: Entry,
        found: Option<Refundable>,
        review_state: Option<ReviewState>,
    ) -> Reply<IncomingPayment> {
        let (assets, found) = (self.assets(), found.as_ref());
        let asset = assets.id(&entry.asset)?;
        let own_reference = || {
            hex::decode(&entry.reference)
                .ok()
                .filter(|_| entry.firm.is_none())
        };
        let reference = found.map(|it| it.reference.clone()).or_else(own_reference);
        Ok(IncomingPayment {
            id: found.map(|it| incoming_id(it.payment)),
            reference: reference.and_then(|it| reference_text(&it)),
            payment_request: found.and_then(|it| Some(IntentKind::Request.id(it.request?))),
            hold: found.and_then(|it| Some(IntentKind::Hold.id(it.hold?))),
            refunded: assets.format(asset, found.map_or(0, |it| it.money.amount - it.left)),
            refundable: assets.format(
                asset,
                found.filter(|it| !it.is_owned).map_or(0, |it| it.left),
            ),
            review_state,
            entry,
        })
    }
}

/// Only the entries before the one with that close time, cursor and customer.
fn add_cursor(conditions: &mut Conditions, cursor: &str) -> Option<()> {
    check_text("a cursor", cursor).ok()?;
    let mut parts = cursor.splitn(5, '-');
    let mut number = || u64::try_from(parts.next()?.parse::<i64>().ok()?).ok();
    let [time_ms, ledger, place, asset] = [number()?, number()?, number()?, number()?];
    conditions.add("close_time_ms <= ?", time_ms);
    conditions.add("ledger <= ?", ledger);
    let before = [ledger, place, asset]
        .map(|it| conditions.bind(it))
        .join(", ");
    conditions.add(
        &format!("(ledger, place, asset, customer) < ({before}, ?)"),
        parts.next()?,
    );
    Some(())
}

fn id_of(entry: &Entry) -> Option<Incoming> {
    match entry.kind {
        EntryKind::TransferReceived => {
            read_id("pay_", entry.payment.as_ref()?).map(Incoming::Order)
        }
        EntryKind::RemittanceReceived => read_id("", &entry.reference).map(Incoming::Remittance),
        _ => None,
    }
}

fn refundable(
    keys: &Keys,
    tables: &mut Tables,
    payment: Incoming,
    payee: &str,
) -> Option<Refundable> {
    Some(match payment {
        Incoming::Order(id) => {
            let left = tables.left_of(Claim::RefundReceived(id));
            let order = tables.confirmed_order(id)?;
            order.payee().filter(|it| it.customer.as_str() == payee)?;
            let (request, hold) = match order.purpose {
                Some(Purpose::Request(id)) => (Some(id), None),
                Some(Purpose::Capture(id)) => (None, Some(id)),
                _ => (None, None),
            };
            Refundable {
                payment,
                money: order.received,
                left,
                is_owned: false,
                request,
                hold,
                reference: order.reference.clone(),
            }
        }
        Incoming::Remittance(id) => {
            let left = tables.left_of(Claim::RefundSent(id));
            let owner = owner_of_credit(keys, tables, id);
            let is_owned = owner.is_some_and(|it| tables.treasury_orders.get(&it).is_some());
            let credit = &tables.received.get(&id)?.credit;
            let paid = credit.request.and_then(|it| tables.intents.get(&it));
            Refundable {
                payment,
                money: credit.money,
                left,
                is_owned,
                request: credit.request,
                hold: None,
                reference: paid
                    .map(|it| it.intent.reference.clone())
                    .unwrap_or_default(),
            }
        }
    })
}
