//! Personal details. They are written before the record that has their hash is sent, and decide nothing. A restore can lose
//! those that no spare copy has, and an erasure deletes them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use serde_json::json;
use trellis_books::rows::{Customer, Phone};
use trellis_books::{Table, Text};
use trellis_ledger::Hash;

use super::batcher::Batcher;
use super::contact::Contact;
use super::details_cache::DetailsCache;
use super::details_row::{DetailsRow, ErasedRow};
use super::kept::{Kept, Texts};
use super::spared::Spared;
use crate::database::{Cell, Columns, Database, Key, Result, Session};
use crate::error::Reply;

pub(super) const DETAILS_ID: Key = Key {
    table: "personal_details",
    column: "id",
};
pub(super) const DETAILS_PHONE: Key = Key {
    column: "phone",
    ..DETAILS_ID
};
pub(super) const ERASED_ID: Key = Key {
    table: "erased_details",
    ..DETAILS_ID
};
pub(super) const LOST_CUSTOMER: Key = Key {
    table: "lost_details",
    column: "customer",
};
const COLUMNS: &str = "SELECT id, customer, ledger, salt, details, phone, beneficiary";

pub struct Details {
    pub cache: Arc<DetailsCache>,
    writes: Batcher<DetailsRow, Hash>,
    reads: Batcher<Hash, Kept>,
}

impl Details {
    pub fn new(database: &Database, cache: DetailsCache) -> Details {
        let write = async |(database, cache): (Database, Arc<DetailsCache>),
                           rows: Vec<DetailsRow>| {
            let (hashes, ticket) = (Vec::from_iter(rows.iter().map(|it| it.id)), cache.ticket());
            let mut session = database.short_transaction().await?;
            let mut spared = insert(&mut session, rows).await?;
            if spared.len() < hashes.len() {
                spared.extend(note_kept_out(&mut session, &hashes).await?);
            }
            database.commit_with_spare(session, &spared).await?;
            cache.note_written(ticket, &spared);
            Ok(hashes)
        };
        let read = async |(database, cache): (Database, Arc<DetailsCache>), hashes: Vec<Hash>| {
            let ticket = cache.ticket();
            let found = find(&mut database.read().await?, hashes.clone()).await?;
            for (hash, kept) in &found.0 {
                if let Kept::Present(text) = kept {
                    cache.note_read(ticket, *hash, text);
                }
            }
            Ok(hashes.iter().map(|hash| found.get(*hash)).collect())
        };
        let cache = Arc::new(cache);
        let [writer, reader] =
            [database.clone(), database.as_saved()].map(|it| (it, cache.clone()));
        Details {
            cache,
            writes: Batcher::overlapping(database, move |rows| write(writer.clone(), rows)),
            reads: Batcher::overlapping(database, move |hashes| read(reader.clone(), hashes)),
        }
    }

    pub async fn keep(&self, row: DetailsRow) -> Reply<Hash> {
        self.writes.ask(row).await
    }

    pub async fn get(&self, hash: Hash) -> Reply<Kept> {
        match self.cache.get(hash) {
            Some(text) => Ok(Kept::Present(text)),
            None => self.read(hash).await,
        }
    }

    pub async fn read(&self, hash: Hash) -> Reply<Kept> {
        self.reads.ask(hash).await
    }
}

/// Passes over those that are there already. A trigger keeps out those that an erasure covers. Returns the others.
pub(super) async fn insert(
    session: &mut Session,
    mut rows: Vec<DetailsRow>,
) -> Result<Vec<Spared>> {
    let mut columns = Columns::default();
    // Twins that write the same rows in two orders would wait for each other.
    rows.sort_by_key(|it| it.id);
    for it in &rows {
        columns
            .row()
            .text("id", it.id)
            .text("customer", &it.customer)
            .optional_text("other_customer", it.other_customer.as_ref())
            .integer("ledger", it.ledger)
            .text("salt", it.salt)
            .text("details", &it.details)
            .optional_text("phone", it.phone.as_ref());
    }
    let written = session
        .count_upserted(DETAILS_ID.table, columns, "ON CONFLICT DO NOTHING")
        .await?;
    // SQLite's trigger skips a row, and PostgreSQL's deletes it again.
    let has_deleted = "SELECT 1 WHERE current_setting('trellis.may_have_kept_out', true) = 'on'";
    if written < rows.len() as u64
        || session.either(true, false) && session.finds(has_deleted).await?
    {
        let kept = kept_of(session, rows.iter().map(|it| it.id).collect()).await?;
        rows.retain(|it| kept.contains(&it.id));
    }
    Ok(rows.into_iter().map(Spared::Details).collect())
}

/// Details that were read before an erasure, and written after it, count as erased. As lost ones, a partner would give them back.
pub(super) async fn note_kept_out(session: &mut Session, hashes: &[Hash]) -> Result<Vec<Spared>> {
    let mut known = kept_of(session, hashes.into()).await?;
    let erased: Vec<ErasedRow> = session.select(ERASED_ID, hashes.to_vec()).await?;
    known.extend(erased.iter().map(|it| it.id));
    let new = BTreeSet::from_iter(hashes.iter().filter(|it| !known.contains(it)));
    let rows = Vec::from_iter(new.into_iter().map(|&id| ErasedRow {
        id,
        customer: None,
        rest: None,
        ledger: 0,
    }));
    session
        .upsert(ERASED_ID.table, &rows, "ON CONFLICT DO NOTHING")
        .await?;
    Ok(rows.into_iter().map(Spared::Erased).collect())
}

/// A twin may have noted them as lost by now.
pub(super) async fn put_back(session: &mut Session, rows: Vec<DetailsRow>) -> Result<()> {
    let customers = Vec::from_iter(rows.iter().map(|it| it.customer.clone()));
    insert(session, rows).await?;
    let is_back = format!(
        "AND EXISTS (SELECT 1 FROM personal_details WHERE id = lost_details.id AND {})",
        Contact::KNOWS_BOTH
    );
    let found = session.query_by::<()>("DELETE", LOST_CUSTOMER, customers, &is_back);
    found.await.map(drop)
}

/// Adds to remittances' details what the payees' firms have said of the payees.
pub(super) async fn describe(
    session: &mut Session,
    payees: &[(Hash, String)],
) -> Result<Vec<Spared>> {
    let mut rows = Columns::default();
    for (id, payee) in payees {
        rows.row().text("id", id).text("beneficiary", payee);
    }
    let columns = ["id", "customer", "other_customer", "beneficiary"]
        .map(|it| format!("personal_details.{it} AS {it}"));
    let sql = format!(
        "UPDATE personal_details SET beneficiary = given.beneficiary FROM given WHERE personal_details.id = given.id RETURNING {}",
        columns.join(", ")
    );
    let described = session.query_columns(rows, &sql).await?;
    Ok(described.into_iter().map(Spared::Beneficiary).collect())
}

#[derive(sqlx::FromRow)]
struct Named {
    #[sqlx(try_from = "Cell")]
    id: Hash,
}

/// Those of `hashes` that have a row.
pub(super) async fn kept_of(session: &mut Session, hashes: Vec<Hash>) -> Result<HashSet<Hash>> {
    let found: Vec<Named> = session
        .query_by("SELECT id", DETAILS_ID, hashes, "")
        .await?;
    Ok(found.into_iter().map(|it| it.id).collect())
}

pub async fn find(session: &mut Session, mut hashes: Vec<Hash>) -> Result<Texts> {
    let rows = find_rows(session, hashes.clone()).await?.into_iter();
    let mut found = HashMap::from_iter(rows.map(|row| (row.id, Kept::Present(row.details))));
    hashes.retain(|it| !found.contains_key(it));
    let erased: Vec<ErasedRow> = session.select(ERASED_ID, hashes).await?;
    found.extend(
        erased
            .into_iter()
            .map(|ErasedRow { id, rest, .. }| (id, Kept::Erased { rest })),
    );
    Ok(Texts(found))
}

pub(super) async fn find_rows(session: &mut Session, hashes: Vec<Hash>) -> Result<Vec<DetailsRow>> {
    let mut rows: Vec<DetailsRow> = session.query_by(COLUMNS, DETAILS_ID, hashes, "").await?;
    rows.retain(DetailsRow::is_true);
    for row in &mut rows {
        if let Some(whole) = row.with_beneficiary() {
            row.details = whole;
        }
    }
    Ok(rows)
}

pub async fn load_phones(session: &mut Session, phones: &mut Table<Phone>) -> Result<()> {
    let wanted = Vec::from_iter(phones.wanted().cloned());
    if wanted.is_empty() {
        return Ok(());
    }
    let mut claims = HashMap::<String, Vec<_>>::new();
    let rows: Vec<DetailsRow> = session
        .query_by(COLUMNS, DETAILS_PHONE, wanted.clone(), "")
        .await?;
    for row in rows.into_iter().filter(DetailsRow::is_true) {
        if let Ok(Contact {
            phone: Some(phone), ..
        }) = serde_json::from_str(&row.details)
            && let Ok(customer) = Text::new(row.customer)
        {
            claims.entry(phone).or_default().push((customer, row.id));
        }
    }
    let lost = format!(
        "lost_details AS lost WHERE NOT EXISTS (SELECT 1 FROM personal_details WHERE id = lost.id AND {})",
        Contact::KNOWS_PHONE
    );
    let some_are_lost = session.has_rows(&lost).await?;
    phones.load(wanted.into_iter().map(|number| Phone {
        claims: claims.remove(number.as_str()).unwrap_or_default(),
        number,
        some_are_lost,
    }));
    Ok(())
}

/// Deletes the details that a posting has replaced in `customers`, and notes those of the new ones that are missing.
pub async fn follow_profiles(session: &mut Session, customers: &Table<Customer>) -> Result<()> {
    let (mut changed, mut replaced, mut new) = (Vec::new(), Vec::new(), Vec::new());
    for change in customers.changes() {
        let [before, after] = [change.before, change.row].map(|it| it?.profile.details);
        if before != after {
            changed.extend(before.map(|_| change.key));
            replaced.extend(before);
            new.extend(after.map(|id| json!({ "customer": change.key, "id": id })));
        }
    }
    session.delete(LOST_CUSTOMER, changed).await?;
    let sql = format!("INSERT INTO lost_details (customer, id) SELECT customer, id FROM given
        WHERE NOT EXISTS (SELECT 1 FROM personal_details WHERE id = given.id AND {}) ON CONFLICT (customer) DO UPDATE SET id = excluded.id RETURNING id", Contact::KNOWS_BOTH);
    let lost: Vec<Named> = (session.query_given(LOST_CUSTOMER.table, &new, &sql, vec![])).await?;
    // They may have come back just after their successor was written.
    let needed = contacts(session, lost.iter().map(|it| it.id).collect()).await?;
    let needed = HashSet::<_>::from_iter(needed.values().filter_map(|it| it.earlier));
    replaced.retain(|it| !needed.contains(it));
    session.delete(DETAILS_ID, replaced).await
}

/// Those of `hashes` that the database has.
pub(super) async fn contacts(
    session: &mut Session,
    hashes: Vec<Hash>,
) -> Result<HashMap<Hash, Contact>> {
    let read = |row: DetailsRow| Some((row.id, serde_json::from_str(&row.details).ok()?));
    Ok((find_rows(session, hashes).await?.into_iter())
        .filter_map(read)
        .collect())
}
