//! All customers, a page at a time. A page is one range of an index, so it takes as long with a million as with a thousand.

use trellis_books::{Text, rows};

use super::customers::show_customer;
use super::paging::bad_cursor;
use super::tables::decode;
use super::{Books, Contact, read_head};
use crate::database::Result;
use crate::error::Reply;
use crate::model::{CustomerPage, check_id};

impl Books {
    /// In the order of their ids' bytes. A cursor is the last id of the page before.
    pub async fn list_customers(&self, cursor: Option<&str>, limit: usize) -> Reply<CustomerPage> {
        cursor.map_or(Ok(()), check_id).map_err(|_| bad_cursor())?;
        let sql =
            "SELECT body FROM posted_customers WHERE id > $1 AND id <> $2 ORDER BY id LIMIT $3";
        let params = vec![
            cursor.unwrap_or_default().into(),
            Text::suspense().as_str().into(),
            (limit as u64 + 1).into(),
        ];
        let mut session = self.database.snapshot().await?;
        let bodies: Vec<(String,)> = session.query(sql, params).await?;
        let read = |(body,): &(String,)| Ok(decode::<rows::Customer>(body)?.profile);
        let profiles: Vec<_> = bodies.iter().take(limit).map(read).collect::<Result<_>>()?;
        let hashes = profiles.iter().filter_map(|it| it.details).collect();
        let details = self.details_of(&mut session, hashes).await?;
        let as_of = read_head(&mut session).await?.last.sequence;
        let customers = profiles.iter().map(|it| {
            let contact = Contact::read(it.details.map(|hash| details.get(hash)));
            show_customer(it, contact, as_of)
        });
        let last = profiles.last().filter(|_| bodies.len() > limit);
        Ok(CustomerPage {
            customers: customers.collect(),
            next: last.map(|it| it.id.to_string()),
        })
    }
}
