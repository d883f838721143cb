//! What each firm learns from the other while a remittance is under way.

use std::collections::HashSet;

use serde::Serialize;
use serde_json::json;
use trellis_books::records::Received;
use trellis_books::{Id, Text};
use trellis_ledger::Hash;

use super::refunds::read_id;
use crate::books::batcher::Batcher;
use crate::books::details::{DETAILS_ID, DetailsRow};
use crate::books::{Books, read_head, tables};
use crate::database::{Database, Key, Result, Session};
use crate::error::Reply;
use crate::model::Particulars;

pub(super) const RECALL: Key = Key {
    table: "recalls",
    column: "details",
};
const OFFER: Key = Key {
    table: "offers",
    column: "details",
};

/// The details of a remittance at the payee's firm. With the reference in them, a partner cannot give an offer that it never
/// pays the same row as one that it pays, and so have that row deleted.
#[derive(Serialize)]
pub struct Offered<'a> {
    #[serde(flatten)]
    pub particulars: &'a Particulars,
    pub reference: Id,
}

/// For the payee's firm.
pub struct Offers(Batcher<(DetailsRow, Id, u64), ()>);

impl Offered<'_> {
    pub(super) fn row(&self, customer: &Text, salt: Hash, ledger: u64) -> DetailsRow {
        let text = serde_json::to_string(self).expect("details have only strings for keys");
        DetailsRow::new(customer, salt, text, ledger)
    }
}

impl Offers {
    pub fn new(books: &Books) -> Offers {
        let write = async |database: Database, mut offers: Vec<(DetailsRow, Id, u64)>| {
            // Twins that write the same rows in two orders would wait for each other.
            offers.sort_by_key(|(row, ..)| row.id);
            let (details, expiries): (Vec<_>, Vec<_>) = (offers.iter())
                .map(|(row, reference, ms)| {
                    (
                        row,
                        json!({ "details": row.id, "reference": reference, "expires_ms": ms }),
                    )
                })
                .unzip();
            let (mut session, once) = (database.transaction().await?, "ON CONFLICT DO NOTHING");
            session.upsert(DETAILS_ID.table, &details, once).await?;
            session.upsert(OFFER.table, &expiries, once).await?;
            session.commit().await?;
            Ok(vec![(); offers.len()])
        };
        let database = books.database.clone();
        Offers(Batcher::new(move |offers| write(database.clone(), offers)))
    }

    /// Commits the details until `expires_ms`, or for good if the remittance is paid. Returns their hash, for a record.
    pub async fn keep(
        &self,
        books: &Books,
        offered: Offered<'_>,
        customer: &Text,
        salt: Hash,
        expires_ms: u64,
    ) -> Reply<Hash> {
        let row = offered.row(customer, salt, books.postings().borrow().last.sequence);
        let hash = row.id;
        self.0.ask((row, offered.reference, expires_ms)).await?;
        Ok(hash)
    }
}

pub(super) async fn describe(session: &mut Session, payees: &[(Hash, String)]) -> Result<()> {
    let rows = payees
        .iter()
        .map(|(id, payee)| json!({ "id": id, "beneficiary": payee }));
    let sql = "UPDATE personal_details SET beneficiary = given.beneficiary FROM given WHERE personal_details.id = given.id
        RETURNING personal_details.id";
    let whole: Vec<(String,)> = session
        .query_given(DETAILS_ID.table, &Vec::from_iter(rows), sql, vec![])
        .await?;
    session
        .delete(RECALL, whole.into_iter().map(|(id,)| id).collect())
        .await
}

impl Books {
    /// Deletes the details of offers that have expired unpaid. Returns whether there may be more.
    pub async fn forget_unpaid_offers(&self) -> Result<bool> {
        let (mut session, most) = (
            self.database.read().await?,
            tables::ROWS_IN_A_STATEMENT as u64,
        );
        let now_ms = read_head(&mut session).await?.close_time_ms;
        let sql = "SELECT details, reference FROM offers WHERE expires_ms < $1 ORDER BY expires_ms LIMIT $2";
        let over: Vec<(String, String)> =
            session.query(sql, vec![now_ms.into(), most.into()]).await?;
        if over.is_empty() {
            return Ok(false);
        }
        let references = Vec::from_iter(over.iter().filter_map(|(_, it)| read_id(it)));
        let received = tables::find::<Received>(&mut session, &references).await?;
        drop(session);
        let paid = received
            .iter()
            .filter_map(|it| Some(it.credit.details?.to_string()));
        let paid = HashSet::<_>::from_iter(paid);
        let all = || over.iter().map(|(details, _)| details);
        let mut session = self.database.transaction().await?;
        session
            .delete(DETAILS_ID, all().filter(|it| !paid.contains(*it)).collect())
            .await?;
        session.delete(OFFER, all().collect()).await?;
        session.commit().await?;
        Ok(over.len() as u64 == most)
    }
}
