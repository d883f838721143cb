//! The queue of customers whose addresses may hold money from before the books had them. It is in `former_rows`.
//!
//! Payers keep an address whose record a restart of the network has given up. A rebuild knows which those are. Books that were
//! restored or emptied do not, so after a restart each address is queued once, in the order of their serials.

use serde_json::json;
use trellis_books::Text;
use trellis_books::rows::Address;

use super::Books;
use super::tables::ROWS_IN_A_STATEMENT;
use crate::database::{Result, Session};

impl Books {
    /// Queues those that a rebuild has taken from the books.
    pub(crate) async fn note_lost_addresses(&self) -> Result<()> {
        let lost = self.changed_rows::<Address>().await?.into_iter();
        let mut session = self.database.transaction().await?.unhurried();
        queue(&mut session, &Vec::from_iter(lost.map(|(it, _)| it))).await?;
        session.commit().await
    }

    /// Queues up to `most` that have never been queued. Returns whether there were any.
    pub(crate) async fn note_new_addresses(&self, most: usize) -> Result<bool> {
        let sql = "SELECT body FROM former_rows WHERE source = 'next_address'";
        let next: Option<(String,)> = self.database.read().await?.first(sql, vec![]).await?;
        let next = next.and_then(|(it,)| it.parse().ok()).unwrap_or(0);
        if most == 0 || next >= self.postings().borrow().addresses {
            return Ok(false);
        }
        let mut page = self.addresses_from(next).await?;
        page.truncate(most);
        let next = (next + page.len() as u64).to_string();
        let mut session = self.database.transaction().await?;
        queue(&mut session, &page).await?;
        let sql = "INSERT INTO former_rows VALUES ('next_address', '', $1) ON CONFLICT (source, id) DO UPDATE SET body = excluded.body";
        session.execute(sql, vec![next.as_str().into()]).await?;
        session.commit().await.and(Ok(true))
    }

    /// Those in the queue whom the books have. `None` if it is empty.
    pub(crate) async fn holders_of_lost_addresses(&self) -> Result<Option<Vec<Text>>> {
        let mut session = self.database.read().await?;
        let sql = "SELECT 1 FROM former_rows LIMIT 1";
        if session.first::<()>(sql, vec![]).await?.is_none() {
            return Ok(None);
        }
        let sql = "SELECT id FROM former_rows JOIN posted_customers USING (id) WHERE source = 'lost_addresses'";
        let ids: Vec<(String,)> = session.query(sql, vec![]).await?;
        let ids = ids.into_iter().filter_map(|(id,)| Text::new(id).ok());
        Ok(Some(ids.collect()))
    }

    pub(crate) async fn forget_lost_addresses(&self, customers: &[Text]) -> Result<()> {
        let sql = "DELETE FROM former_rows WHERE source = 'lost_addresses' AND id = $1";
        let mut session = self.database.transaction().await?;
        for customer in customers {
            session.execute(sql, vec![customer.as_str().into()]).await?;
        }
        session.commit().await
    }
}

async fn queue(session: &mut Session, addresses: &[Address]) -> Result<()> {
    for part in addresses.chunks(ROWS_IN_A_STATEMENT) {
        let row =
            |it: &Address| json!({ "source": "lost_addresses", "id": it.customer, "body": "" });
        let rows = Vec::from_iter(part.iter().map(row));
        session
            .upsert("former_rows", &rows, "ON CONFLICT DO NOTHING")
            .await?;
    }
    Ok(())
}
