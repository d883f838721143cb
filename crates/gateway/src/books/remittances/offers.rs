//! What each firm learns from the other while a remittance is under way.

use std::collections::HashSet;
use std::sync::Arc;

use serde::Serialize;
use trellis_books::records::Received;
use trellis_books::{Id, Text};
use trellis_ledger::Hash;

use crate::books::batcher::Batcher;
use crate::books::details::{self, DETAILS_ID};
use crate::books::details_cache::DetailsCache;
use crate::books::details_row::DetailsRow;
use crate::books::spared::{OfferGroup, Spared};
use crate::books::{Books, read_head, tables};
use crate::database::{Database, Key, Result};
use crate::error::Reply;
use crate::model::Particulars;

const OFFER: Key = Key {
    table: "offers",
    column: "id",
};

const GROUPS_AT_ONCE: u64 = 64;

/// Offers that were written together share a row, which has the hash of each one's details and its reference.
type Listed = Vec<(Hash, Id)>;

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
    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("details have only strings for keys")
    }
}

impl Offers {
    pub fn new(books: &Books) -> Offers {
        let write = async |(database, cache): (Database, Arc<DetailsCache>),
                           offers: Vec<(DetailsRow, Id, u64)>| {
            let listed: Listed = offers
                .iter()
                .map(|(row, reference, _)| (row.id, *reference))
                .collect();
            let expires_ms = offers.iter().map(|(.., ms)| *ms).max().unwrap_or_default();
            let group = OfferGroup::new(expires_ms, tables::encode(&listed));
            let rows = offers.into_iter().map(|it| it.0).collect();
            let ticket = cache.ticket();
            let mut session = database.transaction().await?;
            let mut spared = details::insert(&mut session, rows).await?;
            session.insert(OFFER.table, &[&group]).await?;
            spared.push(Spared::Offers(group));
            database.commit_with_spare(session, &spared).await?;
            cache.note_written(ticket, &spared);
            Ok(vec![(); listed.len()])
        };
        let writer = (books.database.clone(), books.details.cache.clone());
        Offers(Batcher::new(move |offers| write(writer.clone(), offers)))
    }

    /// Commits the details until `expires_ms`, or for good if the remittance is paid. Returns their hash, for a record.
    pub async fn keep(
        &self,
        as_of: u64,
        offered: Offered<'_>,
        customer: &Text,
        salt: Hash,
        expires_ms: u64,
    ) -> Reply<Hash> {
        let row = DetailsRow::new(customer, salt, offered.encode(), as_of);
        let hash = row.id;
        self.0.ask((row, offered.reference, expires_ms)).await?;
        Ok(hash)
    }
}

impl Books {
    /// Deletes the details of offers that have expired unpaid. Returns whether there may be more.
    pub async fn forget_unpaid_offers(&self) -> Result<bool> {
        let mut session = self.database.read().await?;
        let now_ms = read_head(&mut session).await?.close_time_ms;
        let sql = "SELECT id, body FROM offers WHERE expires_ms < $1 ORDER BY expires_ms LIMIT $2";
        let groups: Vec<(String, String)> = session
            .query(sql, vec![now_ms.into(), GROUPS_AT_ONCE.into()])
            .await?;
        if groups.is_empty() {
            return Ok(false);
        }
        let over: Result<Vec<Listed>> = groups
            .iter()
            .map(|(_, body)| tables::decode(body))
            .collect();
        let (mut details, references): (Vec<_>, Vec<_>) = over?.into_iter().flatten().unzip();
        let received = tables::find::<Received>(&mut session, &references).await?;
        drop(session);
        let paid = HashSet::<_>::from_iter(received.iter().filter_map(|it| it.credit.details));
        details.retain(|it| !paid.contains(it));
        let mut session = self.database.transaction().await?;
        session.delete(DETAILS_ID, details).await?;
        session
            .delete(OFFER, groups.iter().map(|(id, _)| id).collect())
            .await?;
        session.commit().await?;
        Ok(groups.len() as u64 == GROUPS_AT_ONCE)
    }
}
