//! Which witnesses must speak for the books.
//!
//! A witness knows nothing of what a twin decided while its own gateway was stopped. So the books list the witnesses that
//! are in use, and one that has been away speaks for them only together with all the others. A gateway that is sure of the
//! books has seen all that its twins have, and so strikes those that have fallen silent.

use std::sync::atomic::Ordering;

use serde::Serialize;

use super::Books;
use crate::clock::now_ms;
use crate::database::{Cell, Result};

const HEARTBEAT_MS: u64 = 2_000;
const SILENCE_MS: u64 = 10_000;

#[derive(Serialize, sqlx::FromRow)]
struct WitnessRow {
    name: String,
    #[sqlx(try_from = "Cell")]
    seen_ms: u64,
    #[sqlx(try_from = "Cell")]
    answered: u64,
}

impl Books {
    /// Whether another gateway's witness has not been compared with the books since question number `asked`.
    pub async fn lacks_a_witness(&self, asked: u64) -> Result<bool> {
        let own = self.witness.get().map_or("", |witness| &witness.name);
        let sql = "SELECT 1 FROM witnesses WHERE name <> $1 AND answered < $2 LIMIT 1";
        let params = vec![own.into(), asked.into()];
        let mut session = self.database.read().await?;
        Ok(session.first::<()>(sql, params).await?.is_some())
    }

    /// Lists the witness called `name`, which has been compared with the books since question number `asked`.
    pub(super) async fn report_witness(&self, name: &str, asked: u64) -> Result<()> {
        let sql = "SELECT * FROM witnesses";
        let rows: Vec<WitnessRow> = self.database.read().await?.query(sql, vec![]).await?;
        let (own, others): (Vec<_>, Vec<_>) = rows.iter().partition(|row| row.name == name);
        let now_ms = now_ms();
        let is_due = |row: &&WitnessRow| {
            row.answered < asked
                || (!others.is_empty() && now_ms.abs_diff(row.seen_ms) > HEARTBEAT_MS)
        };
        if own.first().is_none_or(is_due) {
            let row = WitnessRow {
                name: name.into(),
                seen_ms: now_ms,
                answered: asked,
            };
            let update = "ON CONFLICT (name) DO UPDATE SET seen_ms = excluded.seen_ms, answered = excluded.answered";
            let mut session = self.database.write().await?;
            session.upsert("witnesses", &[row], update).await?;
        }
        let since_ms = now_ms.saturating_sub(SILENCE_MS);
        if !self.is_unsure.load(Ordering::Acquire) && others.iter().any(|it| it.seen_ms < since_ms)
        {
            let sql = "DELETE FROM witnesses WHERE name <> $1 AND seen_ms < $2";
            let mut session = self.database.write().await?;
            (session.execute(sql, vec![name.into(), since_ms.into()])).await?;
        }
        Ok(())
    }
}
