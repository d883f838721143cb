//! The ids by which the API knows reviews.
//!
//! In the books, a credit's review is named by its ledger's number and its place there. After a restart of the network that gave
//! that ledger up, another credit can get the same name. Verdicts in the log use these names, so they cannot change. A rebuild
//! therefore notes the lost ones, and the API adds a suffix to each from then on. The spare copy keeps that note too,
//! since no ledger can bring it back.

use std::collections::HashMap;

use trellis_books::Text;

use crate::database::spare::Spare;
use crate::database::{Result, Session};

/// No name has it.
const SEPARATOR: char = '~';
const NOTE: &str = "lost review";

/// The suffix for each lost name, which is when the lost review was opened.
pub struct ReviewIds(HashMap<String, i64>);

impl ReviewIds {
    pub async fn read(session: &mut Session, spare: &Spare) -> Result<ReviewIds> {
        let sql = "SELECT id, CAST(body AS BIGINT) FROM former_rows WHERE source = 'lost_reviews'";
        let mut lost = spare.notes(NOTE).await;
        for (name, opened_ms) in session.query::<(String, i64)>(sql, vec![]).await? {
            let latest = lost.entry(name).or_default();
            *latest = opened_ms.max(*latest);
        }
        Ok(ReviewIds(lost))
    }

    pub async fn keep_in(&self, spare: &Spare) -> Result<()> {
        match self.0.is_empty() {
            true => Ok(()),
            false => spare.note(NOTE, &self.0).await,
        }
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
