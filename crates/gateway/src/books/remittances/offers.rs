//! What each firm learns from the other while a remittance is under way.

use std::collections::HashSet;
use std::sync::Arc;

use serde::Serialize;
use trellis_books::records::Received;
use trellis_books::{Id, Text};
use trellis_ledger::Hash;

use super::inquiries::{self, InquiryRow};
use crate::books::batcher::Batcher;
use crate::books::details::{self, DETAILS_ID};
use crate::books::details_row::DetailsRow;
use crate::books::spared::{OfferGroup, Spared};
use crate::books::{Books, read_head, tables};
use crate::database::{Key, Result};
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
    /// With one, their hash is short. See [`Keys::nonce_of_offer`](crate::keys::Keys::nonce_of_offer).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Id>,
}

/// For the payee's firm.
pub struct Offers(Batcher<(Option<InquiryRow>, Option<OfferRow>), ()>);

/// An offer's details. They are kept until `expires_ms`, or for good if the remittance is paid.
pub struct OfferRow {
    details: DetailsRow,
    reference: Id,
    expires_ms: u64,
}

impl OfferRow {
    pub fn new(
        as_of: u64,
        offered: Offered<'_>,
        customer: &Text,
        salt: Hash,
        expires_ms: u64,
    ) -> OfferRow {
        OfferRow {
            details: DetailsRow::new(customer, salt, offered.encode(), as_of)
                .tied_to(offered.nonce.and(Some(offered.reference))),
            reference: offered.reference,
            expires_ms,
        }
    }

    /// For a record.
    pub fn hash(&self) -> Hash {
        self.details.id
    }
}

impl Offered<'_> {
    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("details have only strings for keys")
    }
}

impl Offers {
    pub fn new(books: &Arc<Books>) -> Offers {
        let writer = books.clone();
        Offers(Batcher::overlapping(&books.database, move |rows| {
            write(writer.clone(), rows)
        }))
    }

    /// Commits both together.
    pub async fn keep(&self, inquiry: Option<InquiryRow>, offer: Option<OfferRow>) -> Reply<()> {
        match (inquiry, offer) {
            (None, None) => Ok(()),
            rows => self.0.ask(rows).await,
        }
    }
}

async fn write(
    books: Arc<Books>,
    rows: Vec<(Option<InquiryRow>, Option<OfferRow>)>,
) -> Result<Vec<()>> {
    let done = vec![(); rows.len()];
    let (asked, offers): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
    let offers = Vec::from_iter(offers.into_iter().flatten());
    let ticket = books.details.cache.ticket();
    let mut session = books.database.short_transaction().await?;
    let mut spared = inquiries::insert(&mut session, asked.into_iter().flatten().collect()).await?;
    if let Some(expires_ms) = offers.iter().map(|it| it.expires_ms).max() {
        let listed = Listed::from_iter(offers.iter().map(|it| (it.hash(), it.reference)));
        let group = OfferGroup::new(expires_ms, tables::encode(&listed));
        let rows = offers.into_iter().map(|it| it.details).collect();
        spared.extend(details::insert(&mut session, rows).await?);
        session.insert(OFFER.table, &[&group]).await?;
        spared.push(Spared::Offers(group));
    }
    books.database.commit_with_spare(session, &spared).await?;
    books.details.cache.note_written(ticket, &spared);
    Ok(done)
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
