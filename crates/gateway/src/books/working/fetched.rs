//! Rows on their way from the database into memory, which goes on posting meanwhile.

use futures_util::future::try_join_all;
use trellis_books::Tables;
use trellis_books::rows::{Head, Phone};

use super::state::State;
use super::trail::Step;
use crate::books::details;
use crate::books::loading::{self, read_head};
use crate::database::{Database, Result};

/// Rows are fetched on up to this many connections, so that their reads from a disk overlap.
const MOST_PARTS: usize = 8;
const LEAST_IN_A_PART: usize = 400;

pub struct Fetched {
    tables: Box<Tables>,
    /// What was saved before the first read began.
    saved: Step,
    /// One for each read.
    heads: Vec<Head>,
}

impl Fetched {
    pub async fn from(
        database: &Database,
        saved: Step,
        mut tables: Box<Tables>,
    ) -> Result<Fetched> {
        let (database, ids) = (&database.even_if_behind(), loading::wanted(&tables));
        let parts = ids.chunks(ids.len().div_ceil(MOST_PARTS).max(LEAST_IN_A_PART));
        let parts =
            parts.map(|ids| async move { loading::fetch(&mut database.rows().await?, ids).await });
        let parts = try_join_all(Vec::from_iter(parts));
        let phones = async {
            if tables.phones.wanted().next().is_none() {
                return Ok(None);
            }
            let mut session = database.rows().await?;
            details::load_phones(&mut session, &mut tables.phones).await?;
            read_head(&mut session).await.map(Some)
        };
        let (parts, head) = tokio::try_join!(parts, phones)?;
        let mut heads = loading::fill(&mut tables, parts.into_iter().flatten())?;
        heads.extend(head);
        Ok(Fetched {
            tables,
            saved,
            heads,
        })
    }

    /// Returns whether they go with the rows in memory. If not, they are dropped.
    pub fn give_to(mut self, state: &mut State) -> bool {
        let steps = self.heads.iter().map(|head| state.meet(self.saved, head));
        let Some(steps) = Option::<Vec<_>>::from_iter(steps) else {
            return false;
        };
        // The database learns that it lacks a customer's details only when that ledger is saved.
        if steps.iter().any(|step| *step < state.lost_details) {
            let in_doubt = |phone: &Phone| Phone {
                some_are_lost: true,
                ..phone.clone()
            };
            let phones = Vec::from_iter(self.tables.phones.rows().map(in_doubt));
            self.tables.phones.load(phones);
        }
        state.holders.learn(self.tables.phones.rows());
        state.rows.tables.absorb(*self.tables);
        true
    }
}
