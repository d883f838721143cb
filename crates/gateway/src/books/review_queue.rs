//! The reviews that the gateway has work to do on. Posting adds them, and twins share them by leases. The queue decides nothing,
//! so work that a restore brings back is only looked at again.

use std::collections::HashMap;

use serde::Serialize;
use trellis_books::Text;

use super::Books;
use super::former::NOT_REBUILDING;
use super::tables::find;
use crate::database::{Cell, Result, read_as};
use crate::model::{Review, ReviewState};

/// Nothing is put off for longer, unless a clock was ahead.
pub const LONGEST_PAUSE_MS: u64 = 60_000;

read_as!(text: ReviewState);

#[derive(Serialize, sqlx::FromRow)]
pub struct ReviewWork {
    id: String,
    /// The review's, when the work arose.
    #[sqlx(try_from = "Cell")]
    pub state: ReviewState,
    #[sqlx(try_from = "Cell")]
    pub due_ms: u64,
}

impl Books {
    /// They fall due again at `until_ms`, in case the gateway dies with them.
    pub async fn lease_reviews(
        &self,
        now_ms: u64,
        until_ms: u64,
        limit: usize,
    ) -> Result<Vec<(ReviewWork, Review)>> {
        let mut session = self.database.write().await?;
        let sql = format!(
            "WITH due AS MATERIALIZED (SELECT id, state FROM review_work WHERE due_ms <= $1 AND {NOT_REBUILDING} ORDER BY due_ms LIMIT $3 {})
             UPDATE review_work SET due_ms = $2 WHERE (id, state) IN (SELECT id, state FROM due) RETURNING *",
            session.either("FOR UPDATE SKIP LOCKED", ""),
        );
        let leased: Vec<ReviewWork> = session
            .query(
                &sql,
                vec![now_ms.into(), until_ms.into(), (limit as u64).into()],
            )
            .await?;
        if leased.is_empty() {
            let sql = "UPDATE review_work SET due_ms = $1 WHERE due_ms > $1";
            session
                .execute(sql, vec![(now_ms + LONGEST_PAUSE_MS).into()])
                .await?;
            return Ok(Vec::new());
        }
        drop(session);
        let mut session = self.database.read().await?;
        let ids = Vec::from_iter(
            leased
                .iter()
                .filter_map(|it| Text::new(it.id.as_str()).ok()),
        );
        let rows = find(&mut session, &ids).await?;
        let shown = self.show_reviews(&mut session, &rows).await?;
        let shown = HashMap::<_, _>::from_iter(shown.iter().map(|it| (&it.id, it)));
        let pair = |work: ReviewWork| shown.get(&work.id).map(|&it| (work, it.clone()));
        Ok(leased.into_iter().filter_map(pair).collect())
    }

    /// Those that are `postponed` have their new `due_ms`.
    pub async fn end_review_leases(
        &self,
        done: &[ReviewWork],
        postponed: &[ReviewWork],
    ) -> Result<()> {
        let mut session = self.database.write().await?;
        let sql = "DELETE FROM review_work WHERE (id, state) IN (SELECT id, state FROM given)";
        session.execute_given("review_work", done, sql).await?;
        let sql = "UPDATE review_work SET due_ms = given.due_ms FROM given
            WHERE review_work.id = given.id AND review_work.state = given.state";
        session.execute_given("review_work", postponed, sql).await
    }
}
