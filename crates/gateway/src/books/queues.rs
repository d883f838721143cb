//! The two queues in the database: payments to send, and webhooks to deliver. Any gateway may work on either.

use super::rows::{EVENT_ID, EventRow, OutboxRow, WITHHELD};
use super::verdicts::MAY_BE_TOLD;
use super::withheld::IS_RELEASED;
use super::{Books, replay};
use crate::database::{Cell, Result};

#[derive(sqlx::FromRow)]
pub struct Backlog {
    #[sqlx(try_from = "Cell")]
    pub payments: u64,
    #[sqlx(try_from = "Cell")]
    pub deposits: u64,
    #[sqlx(try_from = "Cell")]
    pub webhooks: u64,
    #[sqlx(try_from = "Cell")]
    pub alarms: u64,
    #[sqlx(try_from = "Cell")]
    pub unswept: u64,
}

impl Books {
    /// Pending payments that were signed, or else released, before `signed_before_ms`, those that expire first first.
    pub async fn overdue_payments(
        &self,
        signed_before_ms: u64,
        limit: usize,
    ) -> Result<Vec<OutboxRow>> {
        let sql = format!(
            "SELECT * FROM outbox WHERE created_ms < $1 AND {IS_RELEASED} ORDER BY expires_ms LIMIT $2"
        );
        self.database
            .read()
            .await?
            .query(&sql, vec![signed_before_ms.into(), (limit as u64).into()])
            .await
    }

    /// Takes events that are due. They fall due again at `until_ms`, in case this gateway dies with them.
    pub async fn lease_events(
        &self,
        now_ms: u64,
        until_ms: u64,
        limit: usize,
    ) -> Result<Vec<EventRow>> {
        let mut session = self.database.write().await?;
        let sql = format!(
            "WITH due AS MATERIALIZED (SELECT id FROM events WHERE due_ms <= $1 AND {MAY_BE_TOLD} ORDER BY due_ms LIMIT $3 {})
             UPDATE events SET due_ms = $2, attempts = attempts + 1 WHERE id {} RETURNING *",
            session.either("FOR UPDATE SKIP LOCKED", ""),
            session.either("= ANY (ARRAY (SELECT id FROM due))", "IN (SELECT id FROM due)")
        );
        let params = vec![now_ms.into(), until_ms.into(), (limit as u64).into()];
        let mut events = session.query(&sql, params).await?;
        drop(session);
        self.complete_events(&mut events).await?;
        Ok(events)
    }

    pub async fn extend_lease(&self, events: &[EventRow], until_ms: u64) -> Result<()> {
        let lease = |row: &EventRow| serde_json::json!({ "id": row.id, "due_ms": until_ms });
        let leases = Vec::from_iter(events.iter().map(lease));
        let sql = "UPDATE events SET due_ms = given.due_ms FROM given WHERE events.id = given.id";
        let mut session = self.database.write().await?;
        session.execute_given("events", &leases, sql).await
    }

    /// Makes the events and reviews due now that were put off until after `latest_ms`, as only a wrong clock can do.
    /// So it does with those that were withheld, once the books are in no doubt.
    pub async fn recall_postponed(&self, now_ms: u64, latest_ms: u64) -> Result<()> {
        let mut session = self.database.write().await?;
        for table in ["events", "reviews"] {
            let sql = format!(
                "UPDATE {table} SET due_ms = $1 WHERE due_ms > $2
                 AND (due_ms < {WITHHELD} OR ({} AND NOT EXISTS (SELECT 1 FROM alarms)))",
                !self.is_unsure()
            );
            session
                .execute(&sql, vec![now_ms.into(), latest_ms.into()])
                .await?;
        }
        Ok(())
    }

    /// Takes the events that were `taken` out of the queue, and sets when those that are `left` are next due. One that was
    /// not tried comes with the attempts that it had before its lease.
    pub async fn finish_events(
        &self,
        taken: &[EventRow],
        left: &[EventRow],
        now_ms: u64,
    ) -> Result<()> {
        let mut session = self.database.write().await?;
        replay::keep(&mut session, taken, now_ms).await?;
        // One with no attempt has been replayed since it was leased.
        let ids = taken.iter().map(|row| &row.id).collect();
        session
            .query_by::<()>("DELETE", EVENT_ID, ids, "AND attempts > 0")
            .await?;
        session
            .upsert(
                "events",
                left,
                "ON CONFLICT (id) DO UPDATE SET due_ms = excluded.due_ms,
                 attempts = CASE WHEN excluded.attempts < events.attempts THEN excluded.attempts ELSE events.attempts END",
            )
            .await
    }

    pub async fn backlog(&self) -> Result<Backlog> {
        let sql = "SELECT (SELECT COUNT(*) FROM outbox) AS payments, (SELECT COUNT(*) FROM events) AS webhooks,
            (SELECT COUNT(*) FROM deferred) AS deposits, (SELECT COUNT(*) FROM alarms) AS alarms,
            (SELECT COUNT(*) FROM outputs WHERE seed < (SELECT MAX(seed) FROM seeds)) AS unswept";
        self.database.read().await?.one(sql, vec![]).await
    }
}
