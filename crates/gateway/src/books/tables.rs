//! The tables whose rows are read by their keys. Each has an `id`, a `body`, and whatever SQL must search or add up.

use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::records::{Answer, Received, Review, ReviewState, Setting, SettingName, Status};
use trellis_books::rows::{
    AccountSpending, Address, Answered, Balance, BaseSeen, CaseCount, ChunkSeen, Claimed, Customer,
    Deposits, InForce, Taking, TokenSpending, Transfer,
};
use trellis_books::{Row, Table, Tables, Text};
use trellis_ledger::AssetId;

use super::details;
use crate::database::{Columns, DatabaseError, Key, Result, Session};
use crate::model::name_of;

/// So that no statement is huge, and none is long in coming.
pub const ROWS_IN_A_STATEMENT: usize = 8_192;

pub fn encode(row: &impl BorshSerialize) -> String {
    BASE64_STANDARD.encode(trellis_ledger::encode(row))
}

pub fn decode<T: BorshDeserialize>(body: &str) -> Result<T> {
    let bytes = BASE64_STANDARD.decode(body).ok();
    let row = bytes.and_then(|bytes| borsh::from_slice(&bytes).ok());
    row.ok_or_else(|| {
        DatabaseError::Unexpected(format!("a damaged {}", std::any::type_name::<T>()))
    })
}

pub trait Stored: Row<Key: BorshSerialize> {
    const TABLE: &str;
    /// The fields of `columns` that can change.
    const CHANGING: &[&str] = &[];

    fn id(key: &Self::Key) -> String {
        hex::encode(trellis_ledger::encode(key))
    }

    /// Adds those beside `id` and `body`.
    fn columns(&self, _row: &mut Columns) {}
}

/// Runs `$action` with each as `$table`. The pattern has no `..`, so a new table cannot be left out.
macro_rules! on_each_table {
    ($tables:expr, $table:ident => $action:expr) => {
        on_each_table!($tables, $table => $action, customers, addresses, balances, deposits, answers, transfers, received, claims, reviews, payouts, payout_parts, token_spending, settings, bases, chunks, intents, refusals, treasury_orders, takings, account_spending, cases, case_counts)
    };
    ($tables:expr, $table:ident => $action:expr, $($name:ident),+) => {{
        let Tables { phones: _, $($name),+ } = $tables;
        $({ let $table = $name; $action; })+
    }};
}
pub(super) use on_each_table;

/// The statements of a save, in their order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// They insert rows that no earlier save leaves, so they need no lock.
    New,
    Gone,
    Changed,
}

/// One statement of a save.
pub enum Write {
    /// With its table and its `ON CONFLICT` clause.
    Insert(&'static str, Columns, String),
    Delete(Key, Vec<String>),
}

impl Write {
    pub async fn run(self, session: &mut Session) -> Result<()> {
        match self {
            Write::Insert(table, rows, conflict) => {
                session.upsert_columns(table, rows, &conflict).await
            }
            Write::Delete(key, ids) => session.delete(key, ids).await,
        }
    }
}

pub fn prepare(tables: &Tables, part: Part, send: &impl Fn(Write)) {
    on_each_table!(tables, table => prepare_table(table, part, send));
}

/// Brings up to date what depends on those rows, once they are written.
pub async fn follow(session: &mut Session, tables: &Tables) -> Result<()> {
    details::follow_profiles(session, &tables.customers).await?;
    queue_reviews(session, &tables.reviews).await
}

/// Gives the reviewer those that wait for the screening service, and the payments that have been allowed.
async fn queue_reviews(session: &mut Session, reviews: &Table<Review>) -> Result<()> {
    let mut work = Vec::new();
    for review in reviews.changes().filter_map(|it| it.row) {
        if let (ReviewState::Screening, _) | (ReviewState::Allowed, Some(_)) =
            (review.state, review.key())
        {
            work.push(serde_json::json!({ "id": review.id, "state": review.state, "due_ms": 0 }));
        }
    }
    session
        .upsert("review_work", &work, "ON CONFLICT DO NOTHING")
        .await
}

/// Deletes every row of them in the database.
pub async fn empty(session: &mut Session) -> Result<()> {
    async fn empty_table<R: Stored>(session: &mut Session, _: &Table<R>) -> Result<()> {
        session
            .execute(&format!("DELETE FROM {}", R::TABLE), vec![])
            .await
    }
    on_each_table!(&Tables::default(), table => empty_table(session, table).await?);
    Ok(())
}

pub fn by_id<R: Stored>() -> Key {
    Key {
        table: R::TABLE,
        column: "id",
    }
}

/// The rows that exist for `keys`, in no order.
pub async fn find<R: Stored>(session: &mut Session, keys: &[R::Key]) -> Result<Vec<R>> {
    let (ids, mut found) = (Vec::from_iter(keys.iter().map(R::id)), Vec::new());
    for part in ids.chunks(ROWS_IN_A_STATEMENT) {
        let bodies: Vec<(String,)> = session
            .query_by("SELECT body", by_id::<R>(), part.iter().collect(), "")
            .await?;
        for (body,) in bodies {
            found.push(decode(&body)?);
        }
    }
    Ok(found)
}

/// The rows that follow the id `after`, which it moves on. Begin with an empty one.
pub async fn next_page<R: Stored>(
    session: &mut Session,
    after: &mut String,
) -> Result<Option<Vec<R>>> {
    let sql = format!(
        "SELECT id, body FROM {} WHERE id > $1 ORDER BY id LIMIT {ROWS_IN_A_STATEMENT}",
        R::TABLE
    );
    let page: Vec<(String, String)> = session.query(&sql, vec![after.as_str().into()]).await?;
    let Some((last, _)) = page.last() else {
        return Ok(None);
    };
    after.clone_from(last);
    Result::from_iter(page.iter().map(|it| decode(&it.1))).map(Some)
}

pub async fn setting(session: &mut Session, name: SettingName) -> Result<Option<Setting>> {
    let found = find::<InForce>(session, &[name]).await?.pop();
    Ok(found.map(|it| it.setting))
}

fn prepare_table<R: Stored>(table: &Table<R>, part: Part, send: &impl Fn(Write)) {
    let conflict = match part {
        Part::New => String::new(),
        Part::Gone => {
            let gone = table.changes().filter(|it| it.row.is_none());
            let ids = Vec::from_iter(gone.map(|it| R::id(it.key)));
            let delete = |ids: &[String]| send(Write::Delete(by_id::<R>(), ids.into()));
            return ids.chunks(ROWS_IN_A_STATEMENT).for_each(delete);
        }
        Part::Changed => {
            let columns = ["body"].iter().chain(R::CHANGING);
            let sets = Vec::from_iter(columns.map(|name| format!("{name} = excluded.{name}")));
            format!("ON CONFLICT (id) DO UPDATE SET {}", sets.join(", "))
        }
    };
    let changes = (table.changes()).filter(|it| it.is_new == (part == Part::New));
    let mut rows = Vec::from_iter(changes.filter_map(|it| Some((R::id(it.key), it.row?))));
    // In the order of their index, whose pages are then still in the processor's cache.
    rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    for rows in rows.chunks(ROWS_IN_A_STATEMENT) {
        let mut columns = Columns::default();
        for (id, row) in rows {
            row.columns(columns.row().text("id", id).text("body", encode(row)));
        }
        send(Write::Insert(R::TABLE, columns, conflict.clone()));
    }
}

impl Stored for Customer {
    const TABLE: &str = "posted_customers";

    fn id(customer: &Text) -> String {
        customer.to_string()
    }
}

impl Stored for Address {
    const TABLE: &str = "posted_addresses";

    fn id(address: &trellis_ledger::PublicKey) -> String {
        address.address()
    }

    fn columns(&self, row: &mut Columns) {
        row.integer("serial", self.serial)
            .text("customer", &self.customer)
            .integer("seed", self.seed);
    }
}

impl Stored for Balance {
    const TABLE: &str = "posted_balances";
    const CHANGING: &[&str] = &["amount", "held"];

    fn id((customer, asset): &(Text, AssetId)) -> String {
        format!("{customer} {asset}")
    }

    fn columns(&self, row: &mut Columns) {
        row.text("customer", &self.customer)
            .integer("asset", self.asset)
            .amount("amount", self.amount)
            .amount("held", self.held);
    }
}

impl Stored for Deposits {
    const TABLE: &str = "posted_deposits";
    const CHANGING: &[&str] = &["outputs"];

    fn columns(&self, row: &mut Columns) {
        row.integer("outputs", self.unswept.len() as u64);
    }

    /// The oldest sorts first.
    fn id(number: &u64) -> String {
        format!("{number:020}")
    }
}

impl Stored for Answered {
    const TABLE: &str = "posted_answers";
    const CHANGING: &[&str] = &["changed", "customer", "created_ms", "status"];

    fn columns(&self, row: &mut Columns) {
        let (customer, progress) = match &self.answer {
            Answer::Refused(_) | Answer::Intent(_) => None,
            Answer::Order(order, progress) => Some((&order.payer.customer, progress)),
            Answer::Keyless(it, progress) => Some((&it.payer, progress)),
            Answer::Trade(trade, progress) => Some((&trade.customer, progress)),
        }
        .unzip();
        let status = progress.map(|it| match it.status {
            Status::Pending => "pending",
            Status::Confirmed { .. } => "confirmed",
            Status::Expired => "expired",
        });
        row.integer("changed", self.changed)
            .optional_text("customer", customer)
            .optional_integer("created_ms", progress.map(|it| it.created_ms))
            .optional_text("status", status);
    }
}

impl Stored for Review {
    const TABLE: &str = "posted_reviews";
    const CHANGING: &[&str] = &["state", "opened_ms"];

    fn id(id: &Text) -> String {
        id.to_string()
    }

    fn columns(&self, row: &mut Columns) {
        row.text("state", name_of(self.state))
            .integer("opened_ms", self.opened_ms);
    }
}

macro_rules! stored_plainly {
    ($($row:ty: $table:literal,)+) => {$(
        impl Stored for $row {
            const TABLE: &str = $table;
        }
    )+};
}

stored_plainly! {
    Transfer: "posted_transfers",
    Received: "posted_received",
    Claimed: "posted_claims",
    TokenSpending: "posted_token_spending",
    Taking: "posted_takings",
    CaseCount: "posted_case_counts",
    AccountSpending: "posted_account_spending",
    InForce: "posted_settings",
    BaseSeen: "posted_bases",
    ChunkSeen: "posted_chunks",
}
