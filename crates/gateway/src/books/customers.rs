//! Customers, their balances and their history, and the other small things that need no lock.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep};
use trellis_client::api::Address;
use trellis_ledger::AssetId;

use super::awaited::Awaited;
use super::freezes::frozen_among;
use super::posting::claim_first_outputs;
use super::rows::{
    ANNOUNCEMENT_REFERENCE, Account, AnnouncementRow, CUSTOMER_ID, CUSTOMER_PHONE, CustomerRow,
    EntryRow, Holder, PaymentRow, RateRow,
};
use super::{Books, doubts};
use crate::database::{Cell, Param, Result, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::{
    Balance, CustomerDetails, Entry, HistoryPage, check_id, check_id_or_phone, is_phone,
};
use crate::typed::readings;

const HISTORY_PATIENCE: Duration = Duration::from_secs(10);
const HISTORY_POLL: Duration = Duration::from_millis(100);

type Reply<T> = std::result::Result<T, ApiError>;

#[derive(sqlx::FromRow)]
struct BalanceRow {
    #[sqlx(try_from = "Cell")]
    asset: AssetId,
    #[sqlx(try_from = "Cell")]
    amount: i128,
    #[sqlx(try_from = "Cell")]
    held: i128,
    #[sqlx(try_from = "Cell")]
    under_review: i128,
}

/// Which of a customer's details a request gives. The others stay as they are.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Stated {
    phone: bool,
    name: bool,
    accepts_remittances: bool,
}

impl Stated {
    fn of(details: &CustomerDetails) -> Stated {
        Stated {
            phone: details.phone.is_some(),
            name: details.name.is_some(),
            accepts_remittances: details.accepts_remittances.is_some(),
        }
    }

    fn on_conflict(&self, may_take_phone: bool) -> String {
        let columns = [
            ("phone", self.phone),
            ("name", self.name),
            ("accepts_remittances", self.accepts_remittances),
        ];
        let changes = columns.map(|(column, is_stated)| {
            let source = if is_stated { "excluded" } else { "customers" };
            format!("{column} = {source}.{column}")
        });
        let guard = if self.phone && !may_take_phone {
            "WHERE customers.phone IS NULL OR customers.phone = excluded.phone"
        } else {
            ""
        };
        format!(
            "ON CONFLICT (id) DO UPDATE SET {} {guard}",
            changes.join(", ")
        )
    }
}

impl Books {
    /// Creates the customers, or changes the details that are given. Those that are not stay as they are.
    pub async fn put_customers(
        &self,
        customers: Vec<(String, CustomerDetails)>,
    ) -> Reply<Vec<CustomerRow>> {
        self.write_customers(customers, true).await
    }

    /// The same for one customer, whom it returns whole. Taking a number from a customer lets the next one to have it
    /// receive that customer's remittances, so only a caller that `may_take_phone` can.
    pub async fn put_customer(
        &self,
        id: String,
        details: CustomerDetails,
        may_take_phone: bool,
    ) -> Reply<CustomerRow> {
        let guarded_phone = details.phone.clone().filter(|_| !may_take_phone);
        self.write_customers(vec![(id.clone(), details)], may_take_phone)
            .await?;
        let row = self.customer(&id).await?;
        row.filter(|row| guarded_phone.is_none_or(|phone| phone == row.phone)).ok_or_else(|| {
            ErrorCode::Forbidden.because("changing or removing a phone number redirects money, so it also needs the scope \"pay\"")
        })
    }

    /// The ids of the customers who have any of `phones`, by phone number.
    pub async fn phone_owners(&self, phones: Vec<&String>) -> Result<HashMap<String, String>> {
        let mut session = self.database.read().await?;
        let owners =
            session.query_by::<(String, String)>("SELECT phone, id", CUSTOMER_PHONE, phones, "");
        Ok(HashMap::from_iter(owners.await?))
    }

    /// The rows are as given.
    ///
    /// Nobody learns an address before its row is committed, so the follower knows it before any ledger can pay it.
    async fn write_customers(
        &self,
        customers: Vec<(String, CustomerDetails)>,
        may_take_phone: bool,
    ) -> Reply<Vec<CustomerRow>> {
        let (mut rows, mut stated) = (Vec::new(), Vec::new());
        let seeds = self.seeds.all();
        let (seed, keys) = (seeds.len() as u32 - 1, &seeds[seeds.len() - 1]);
        for (id, details) in customers {
            check_id(&id)?;
            details.check()?;
            stated.push(Stated::of(&details));
            rows.push(CustomerRow {
                address: Address(keys.customer(&id).public()),
                seed,
                id,
                phone: details.phone.flatten(),
                name: details.name.flatten(),
                accepts_remittances: details.accepts_remittances.unwrap_or(true).into(),
            });
        }
        let mut session = self.begin_change().await?;
        if doubts::read(&mut session).await?.doubted_ledger.is_some() {
            let ids = rows.iter().map(|row| &row.id).collect();
            if session.select::<()>(CUSTOMER_ID, ids).await?.len() < rows.len() {
                doubts::note_new_addresses(&mut session).await?;
            }
        }
        for fields in BTreeSet::from_iter(&stated) {
            let part = rows.iter().zip(&stated).filter(|(_, its)| *its == fields);
            let part = Vec::from_iter(part.map(|(row, _)| row));
            let conflict = fields.on_conflict(may_take_phone);
            let mut written = session.upsert("customers", &part, &conflict).await;
            // Two requests that create the same customer at once can collide on the address or phone instead of the id.
            if written.as_ref().is_err_and(|error| error.is_duplicate()) {
                written = session.upsert("customers", &part, &conflict).await;
            }
            if written.as_ref().is_err_and(|error| error.is_duplicate()) {
                return Err(ErrorCode::PhoneTaken.because(
                    "another customer has that phone number; take it from that one first",
                ));
            }
            written?;
        }
        let mut addresses = Vec::new();
        if seed > 0 {
            // One that exists may not have been moved yet.
            let found: Vec<Holder> = session
                .select(CUSTOMER_ID, rows.iter().map(|row| &row.id).collect())
                .await?;
            let found =
                HashMap::<_, _>::from_iter(found.iter().map(|it| (&it.id, (it.address, it.seed))));
            for row in &mut rows {
                (row.address, row.seed) = found[&row.id];
            }
            addresses = self.add_former_addresses(&mut session, &rows).await?;
        }
        addresses.extend(rows.iter().map(|row| row.address));
        claim_first_outputs(&mut session, addresses).await?;
        (self.note_change(&mut session, json!([rows, stated, may_take_phone]))).await?;
        session.commit().await?;
        Ok(rows)
    }

    pub async fn customer(&self, id_or_phone: &str) -> Reply<Option<CustomerRow>> {
        check_id_or_phone(id_or_phone)?;
        let column = if is_phone(id_or_phone) { "phone" } else { "id" };
        let sql = format!("SELECT * FROM customers WHERE {column} = $1");
        Ok(self
            .database
            .read()
            .await?
            .first(&sql, vec![id_or_phone.into()])
            .await?)
    }

    /// The customer whom a person means by an id or a phone number that they have typed into a search.
    pub async fn seek_customer(&self, search: &str) -> Reply<Option<CustomerRow>> {
        let mut names = readings(search);
        names.retain(|name| check_id_or_phone(name).is_ok());
        if names.is_empty() {
            check_id(search)?;
        }
        for name in names {
            if let Some(customer) = self.customer(&name).await? {
                return Ok(Some(customer));
            }
        }
        Ok(None)
    }

    /// Those of `ids` that the books have no customer for, with the addresses that they would have.
    pub async fn strangers(&self, ids: &[String]) -> Result<Vec<Holder>> {
        let mut session = self.database.read().await?;
        let known: Vec<Holder> = session.select(CUSTOMER_ID, ids.iter().collect()).await?;
        let known = HashSet::<String>::from_iter(known.into_iter().map(|holder| holder.id));
        let holder = |id: &String| Holder {
            id: id.clone(),
            address: Address(self.keys.customer(id).public()),
            seed: 0,
        };
        Ok(ids
            .iter()
            .filter(|id| !known.contains(*id))
            .map(holder)
            .collect())
    }

    /// For an order whose account had too many outputs to be added up under the lock for signing, before it is tried again.
    pub async fn add_up(&self, account: Account) -> Result<()> {
        let mut session = self.database.read().await?;
        let total = super::coins::total(&mut session, &account, i64::MAX as u64).await?;
        self.totals.put(account, total);
        Ok(())
    }

    pub async fn balances(&self, customer: &str) -> Reply<Vec<Balance>> {
        let mut session = self.database.read().await?;
        let (amount, held) = (session.sum("true"), session.sum("held_by IS NOT NULL"));
        let under_review = session.sum("review IS NOT NULL");
        let sql = format!(
            "SELECT asset, {amount} AS amount, {held} AS held, {under_review} AS under_review
             FROM outputs JOIN assets USING (asset) WHERE customer = $1 GROUP BY asset, code ORDER BY code"
        );
        let rows: Vec<BalanceRow> = session.query(&sql, vec![customer.into()]).await?;
        self.load_names(&mut session, rows.iter().map(|row| row.asset).collect())
            .await?;
        let accounts = Vec::from_iter(rows.iter().map(|row| Account::new(customer, row.asset)));
        let frozen = frozen_among(&mut session, accounts.iter().collect()).await?;
        let show = |row: BalanceRow| Balance {
            frozen: frozen.contains(&Account::new(customer, row.asset)),
            asset: self.assets.code(row.asset),
            amount: self.assets.format(row.asset, row.amount),
            held: self.assets.format(row.asset, row.held),
            under_review: self.assets.format(row.asset, row.under_review),
        };
        Ok(rows.into_iter().map(show).collect())
    }

    /// The same as `history`, for a reader that will not come back to what it has passed. A bulk deposit is entered after
    /// later payments, so the first page waits until none up to its newest ledger is missing.
    pub async fn whole_history(
        &self,
        customer: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<HistoryPage> {
        if cursor.is_some() {
            return self.history(customer, cursor, limit).await;
        }
        let (ledger, deadline) = (
            self.progress().await?.ledger,
            Instant::now() + HISTORY_PATIENCE,
        );
        while self.awaits_deposit(customer, ledger).await? {
            if Instant::now() >= deadline {
                return Err(ErrorCode::TryLater.because("deposits are still being credited"));
            }
            sleep(HISTORY_POLL).await;
        }
        let end = format!("{}-0-0", ledger + 1);
        self.history(customer, Some(&end), limit).await
    }

    /// Newest first, from the entry before `cursor`.
    pub async fn history(
        &self,
        customer: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Reply<HistoryPage> {
        let mut params = vec![customer.into(), (limit as u64 + 1).into()];
        params.extend(
            cursor
                .map_or(Ok([i64::MAX as u64; 3]), parse_cursor)?
                .map(Param::from),
        );
        let sql =
            "SELECT * FROM entries WHERE customer = $1 AND (ledger, place, asset) < ($3, $4, $5)
            ORDER BY ledger DESC, place DESC, asset DESC LIMIT $2";
        let mut session = self.database.read().await?;
        let mut rows: Vec<EntryRow> = session.query(sql, params).await?;
        let next = (rows.len() > limit).then(|| rows[limit - 1].cursor());
        rows.truncate(limit);
        let entries = self.show_entries(&mut session, &rows).await?;
        Ok(HistoryPage { entries, next })
    }

    async fn awaits_deposit(&self, customer: &str, ledger: u64) -> Result<bool> {
        let mut session = self.database.read().await?;
        let awaited = Awaited::load(&mut session, ledger, self.genesis_chunks()).await?;
        Ok(awaited.may_credit(customer))
    }

    pub(super) async fn show_entries(
        &self,
        session: &mut Session,
        rows: &[EntryRow],
    ) -> Result<Vec<Entry>> {
        self.load_names(session, rows.iter().map(|row| row.asset).collect())
            .await?;
        let received = rows.iter().filter(|row| row.was_announced());
        let references = Vec::from_iter(received.map(|row| &*row.reference));
        let mut particulars = super::particulars::load(session, references.clone()).await?;
        let mut announcements: Vec<AnnouncementRow> =
            session.select(ANNOUNCEMENT_REFERENCE, references).await?;
        for row in &mut announcements {
            row.particulars = particulars.remove(&row.reference).unwrap_or_default();
        }
        let announcements =
            HashMap::<_, _>::from_iter(announcements.iter().map(|row| (&row.reference, row)));
        let show =
            |row: &EntryRow| row.show(&self.assets, announcements.get(&row.reference).copied());
        Ok(rows.iter().map(show).collect())
    }

    pub async fn payment(&self, id: &str) -> Result<Option<PaymentRow>> {
        let mut session = self.database.read().await?;
        let row: Option<PaymentRow> = session
            .first(
                "SELECT * FROM payments WHERE id = $1 AND is_void = 0",
                vec![id.into()],
            )
            .await?;
        let assets = row
            .iter()
            .flat_map(|row| [row.asset, row.received_asset])
            .collect();
        self.load_names(&mut session, assets).await?;
        Ok(row)
    }

    pub async fn rates(&self) -> Result<Vec<RateRow>> {
        let mut session = self.database.read().await?;
        let rows: Vec<RateRow> = session
            .query(
                "SELECT * FROM rates WHERE rate > 0 ORDER BY buys, sells",
                vec![],
            )
            .await?;
        let assets = rows.iter().flat_map(|row| [row.buys, row.sells]).collect();
        self.load_names(&mut session, assets).await?;
        Ok(rows)
    }

    pub async fn rate(&self, buys: AssetId, sells: AssetId) -> Result<Option<RateRow>> {
        let mut rates = self.rates().await?.into_iter();
        Ok(rates.find(|row| row.buys == buys && row.sells == sells))
    }

    /// With `keeps_fee`, a pair of assets that has had a rate keeps its fee. Returns the row as it is stored.
    pub async fn set_rate(&self, rate: RateRow, keeps_fee: bool) -> Result<RateRow> {
        let source = if keeps_fee { "rates" } else { "excluded" };
        let sql = format!(
            "INSERT INTO rates (buys, sells, rate, fee) SELECT buys, sells, rate, fee FROM given WHERE true
             ON CONFLICT (buys, sells) DO UPDATE SET rate = excluded.rate, fee = {source}.fee RETURNING *"
        );
        let mut session = self.begin_change().await?;
        let stored: Vec<RateRow> = session.query_given("rates", &[&rate], &sql, vec![]).await?;
        let stored = stored.first().copied().unwrap_or(rate);
        self.note_change(&mut session, json!(stored)).await?;
        session.commit().await?;
        Ok(stored)
    }
}

fn parse_cursor(cursor: &str) -> Reply<[u64; 3]> {
    let number = |part: &str| part.parse::<i64>().ok()?.try_into().ok();
    let numbers: Option<Vec<u64>> = cursor.split('-').map(number).collect();
    let numbers = numbers.and_then(|numbers| numbers.try_into().ok());
    numbers.ok_or_else(|| {
        ErrorCode::BadRequest.because("that is no cursor; pass one that a page gave")
    })
}
