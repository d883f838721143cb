//! The queue of customers who were created while no node could say whether their addresses have a past.

use std::collections::BTreeSet;

use serde_json::json;
use trellis_books::Text;

use super::Books;
use super::batcher::Batcher;
use crate::database::{Database, Key, Result};
use crate::error::Reply;

const UNCHECKED: Key = Key {
    table: "unchecked_customers",
    column: "id",
};

/// Adds to the queue. Customers who are created at the same time share a commit.
pub struct Unchecked(Batcher<Vec<Text>, ()>);

impl Unchecked {
    pub fn new(books: &Books) -> Unchecked {
        let write = async |database: Database, groups: Vec<Vec<Text>>| {
            // Twins that write the same rows in two orders would wait for each other.
            let ids = BTreeSet::from_iter(groups.iter().flatten());
            let rows = Vec::from_iter(ids.iter().map(|id| json!({ "id": id })));
            let mut session = database.write().await?;
            session
                .upsert(UNCHECKED.table, &rows, "ON CONFLICT DO NOTHING")
                .await?;
            Ok(vec![(); groups.len()])
        };
        let database = books.database.clone();
        Unchecked(Batcher::new(move |groups| write(database.clone(), groups)))
    }

    pub async fn add(&self, customers: &[Text]) -> Reply<()> {
        self.0.ask(customers.into()).await
    }
}

impl Books {
    /// The first 256.
    pub(crate) async fn unchecked(&self) -> Result<Vec<Text>> {
        let sql = "SELECT id FROM unchecked_customers ORDER BY id LIMIT 256";
        let mut session = self.database.as_saved().read().await?;
        let ids: Vec<(String,)> = session.query(sql, vec![]).await?;
        Ok(ids
            .into_iter()
            .filter_map(|(id,)| Text::new(id).ok())
            .collect())
    }

    pub(crate) async fn note_checked(&self, customers: Vec<Text>) -> Result<()> {
        self.database
            .write()
            .await?
            .delete(UNCHECKED, customers)
            .await
    }
}
