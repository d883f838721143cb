//! The queue of customers who were created while no node could say whether their addresses have a past.

use serde_json::json;
use trellis_books::Text;

use super::Books;
use crate::database::{Key, Result};

const UNCHECKED: Key = Key {
    table: "unchecked_customers",
    column: "id",
};

impl Books {
    pub(crate) async fn note_unchecked(&self, customers: &[Text]) -> Result<()> {
        let rows = Vec::from_iter(customers.iter().map(|id| json!({ "id": id })));
        let mut session = self.database.write().await?;
        session
            .upsert(UNCHECKED.table, &rows, "ON CONFLICT DO NOTHING")
            .await
    }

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
