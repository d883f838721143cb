//! The ids by which the API knows reviews.
//!
//! In the books, a credit's review is named by its ledger's number and its place there. After a restart of the network that gave
//! that ledger up, another credit can get the same name. Verdicts in the log use these names, so they cannot change. A rebuild
//! therefore notes the lost ones, and the API adds a suffix to each from then on.

use std::collections::HashMap;

use trellis_books::Text;

use crate::database::{Result, Session};

/// No name has it.
const SEPARATOR: char = '~';

/// The suffix for each lost name, which is when the lost review was opened.
pub struct ReviewIds(HashMap<String, String>);

impl ReviewIds {
    pub async fn read(session: &mut Session) -> Result<ReviewIds> {
        let sql = "SELECT id, body FROM former_rows WHERE source = 'lost_reviews'";
        let rows: Vec<(String, String)> = session.query(sql, vec![]).await?;
        Ok(ReviewIds(rows.into_iter().collect()))
    }

    pub fn id_of(&self, name: &str) -> String {
        match self.0.get(name) {
            Some(suffix) => format!("{name}{SEPARATOR}{suffix}"),
            None => name.into(),
        }
    }

    /// `None` for the id of a lost review. Books that a restore has taken the note from still know an id that they once gave.
    pub fn name_of(&self, id: &str) -> Option<Text> {
        let name = id
            .split(SEPARATOR)
            .next()
            .filter(|it| it.starts_with("in_"))
            .unwrap_or(id);
        let is_lost = self.0.contains_key(name) && self.id_of(name) != id;
        Text::new(name).ok().filter(|_| !is_lost)
    }
}
