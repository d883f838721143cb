//! The webhooks that the back end has taken, which are kept so that it can ask for them again.
//!
//! They are found by when they were last taken, and not by when their events happened. A back end that is restored from
//! a backup has lost exactly those that it took since the backup, however old they were by then.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Books;
use super::rows::EventRow;
use super::search::{Conditions, end_page};
use crate::database::{self, Cell, Session};
use crate::error::{ApiError, ErrorCode};
use crate::model::check_text;

/// Thirty days.
const KEEP_MS: u64 = 30 * 86_400_000;
/// A statement copies or deletes no more, so that no payment waits long for it on SQLite.
const ROWS_AT_ONCE: usize = 1_000;

#[derive(Serialize, sqlx::FromRow)]
struct TakenRow {
    id: String,
    body: String,
    #[sqlx(try_from = "Cell")]
    taken_ms: u64,
}

#[derive(Serialize, ToSchema)]
pub struct TakenWebhook {
    /// Its header `webhook-id`.
    pub id: String,
    /// When the back end last took it.
    pub taken_ms: u64,
    /// Its `type`, `timestamp` and `data`.
    #[schema(value_type = Object)]
    pub body: serde_json::Value,
}

#[derive(Serialize, ToSchema)]
pub struct WebhookPage {
    /// The last to be taken come first.
    pub webhooks: Vec<TakenWebhook>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

/// Give one of the two.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplayRequest {
    /// One webhook.
    pub id: Option<String>,
    /// All that were taken at this time or later.
    pub since_ms: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct Replayed {
    /// How many webhooks are on their way again.
    pub count: u64,
}

/// Records the webhooks that were just taken, and forgets some that are too old.
pub(super) async fn keep(
    session: &mut Session,
    taken: &[EventRow],
    now_ms: u64,
) -> database::Result<()> {
    if taken.is_empty() {
        return Ok(());
    }
    let rows = Vec::from_iter(taken.iter().map(|row| TakenRow {
        id: row.id.clone(),
        body: row.body.clone(),
        taken_ms: now_ms,
    }));
    let again = "ON CONFLICT (id) DO UPDATE SET body = excluded.body, taken_ms = excluded.taken_ms";
    session.upsert("taken_events", &rows, again).await?;
    let old = format!("SELECT id FROM taken_events WHERE taken_ms < $1 LIMIT {ROWS_AT_ONCE}");
    let among = session.either(format!("= ANY (ARRAY ({old}))"), format!("IN ({old})"));
    let forget = format!("DELETE FROM taken_events WHERE id {among}");
    let before_ms = now_ms.saturating_sub(KEEP_MS);
    session.execute(&forget, vec![before_ms.into()]).await
}

impl Books {
    pub async fn taken_webhooks(
        &self,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<WebhookPage, ApiError> {
        let (rows, next) = self.taken(Conditions::default(), cursor, limit).await?;
        let show = |row: TakenRow| TakenWebhook {
            body: serde_json::from_str(&row.body).unwrap_or_default(),
            id: row.id,
            taken_ms: row.taken_ms,
        };
        let webhooks = rows.into_iter().map(show).collect();
        Ok(WebhookPage { webhooks, next })
    }

    /// Puts webhooks back in the queue. One that is taken again meanwhile becomes the newest, and this goes from new to
    /// old, so it meets none twice.
    pub async fn replay(&self, request: &ReplayRequest, now_ms: u64) -> Result<Replayed, ApiError> {
        let (mut count, mut cursor) = (0, None);
        loop {
            let (rows, next) = self
                .taken(request.conditions()?, cursor.as_deref(), ROWS_AT_ONCE)
                .await?;
            let events = Vec::from_iter(rows.into_iter().map(|row| EventRow {
                id: row.id,
                body: row.body,
                attempts: 0,
                due_ms: now_ms,
            }));
            let mut session = self.database.write().await?;
            let afresh = "ON CONFLICT (id) DO UPDATE SET attempts = 0, due_ms = excluded.due_ms";
            session.upsert("events", &events, afresh).await?;
            (count, cursor) = (count + events.len() as u64, next);
            if count == 0 && request.id.is_some() {
                return Err(ErrorCode::NotFound
                    .because("no webhook with that id was taken in the last 30 days"));
            } else if cursor.is_none() {
                return Ok(Replayed { count });
            }
        }
    }

    async fn taken(
        &self,
        conditions: Conditions,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<(Vec<TakenRow>, Option<String>), ApiError> {
        let (sql, params) = conditions.page(("taken_events", "taken_ms"), cursor, limit)?;
        let mut rows: Vec<TakenRow> = self.database.read().await?.query(&sql, params).await?;
        let next = end_page(&mut rows, limit, |row| (row.taken_ms, &row.id));
        Ok((rows, next))
    }
}

impl ReplayRequest {
    fn conditions(&self) -> Result<Conditions, ApiError> {
        let mut conditions = Conditions::default();
        match (&self.id, self.since_ms) {
            (Some(id), None) => {
                check_text("an id", id)?;
                conditions.add("id = ?", &**id);
            }
            (None, Some(since_ms)) => {
                conditions.add("taken_ms >= ?", since_ms.min(i64::MAX as u64))
            }
            _ => return Err(ErrorCode::BadRequest.because("give either id or since_ms")),
        }
        Ok(conditions)
    }
}
