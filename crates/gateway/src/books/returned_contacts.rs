//! Finding customers whose lost name or number has come back, after a request had changed the other.

use trellis_books::Text;
use trellis_ledger::Hash;

use super::Books;
use super::contact::Contact;
use super::details::contacts;
use crate::database::{Cell, Result};

const CUSTOMERS_AT_ONCE: u64 = 1_000;

pub struct Returned {
    pub customer: Text,
    /// The details that its profile has.
    pub present: Hash,
    pub filled: Contact,
    /// Its number, if that is what has come back.
    pub phone: Option<String>,
}

#[derive(sqlx::FromRow)]
struct Lost {
    customer: String,
    #[sqlx(try_from = "Cell")]
    id: Hash,
}

impl Books {
    /// Among the next customers with lost details, whose ids follow `after`. It moves that on, and after the last begins again.
    pub async fn returned_contacts(&self, after: &mut String) -> Result<Vec<Returned>> {
        let session = &mut self.database.as_saved().read().await?;
        let sql =
            "SELECT customer, id FROM lost_details WHERE customer > $1 ORDER BY customer LIMIT $2";
        let params = vec![after.as_str().into(), CUSTOMERS_AT_ONCE.into()];
        let lost: Vec<Lost> = session.query(sql, params).await?;
        let last = lost.get(CUSTOMERS_AT_ONCE as usize - 1);
        *after = last.map(|it| it.customer.clone()).unwrap_or_default();
        let present = contacts(session, lost.iter().map(|it| it.id).collect()).await?;
        let earlier = present.values().filter_map(|it| it.earlier).collect();
        let earlier = contacts(session, earlier).await?;
        let fill = |Lost { customer, id }| {
            let contact = present.get(&id)?;
            let filled = contact.filled_from(earlier.get(&contact.earlier?)?.clone());
            Some(Returned {
                customer: Text::new(customer).ok()?,
                present: id,
                phone: filled.phone.clone().filter(|_| contact.phone_lost),
                filled,
            })
        };
        Ok(lost.into_iter().filter_map(fill).collect())
    }
}
