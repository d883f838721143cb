//! The webhooks that the back end has taken, which are kept so that it can ask for them again.
//!
//! They are found by when they were last taken, and not by when their events happened. A back end that is restored from
//! a backup has lost exactly those that it took since the backup, however old they were by then.

use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use super::{ROWS_AT_ONCE, TABLE, Webhook};
use crate::books::Books;
use crate::books::paging::{Conditions, end_page};
use crate::error::{ApiError, ErrorCode};
use crate::model::check_text;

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

/// Give one of the three.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplayRequest {
    /// One webhook.
    pub id: Option<String>,
    /// All that were taken at this time or later.
    pub since_ms: Option<u64>,
    /// This webhook, and all that were taken for later events.
    pub since_id: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Replayed {
    /// How many webhooks are on their way again.
    pub count: u64,
}

impl Books {
    pub async fn taken_webhooks(
        &self,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<WebhookPage, ApiError> {
        let (mut rows, next) = self.taken(Conditions::default(), cursor, limit).await?;
        self.write_bodies(&mut rows).await?;
        let show = |row: Webhook| TakenWebhook {
            body: serde_json::from_str(&row.body.unwrap_or_default()).unwrap_or_default(),
            id: row.id,
            taken_ms: row.taken_ms.unwrap_or_default(),
        };
        let webhooks = rows.into_iter().map(show).collect();
        Ok(WebhookPage { webhooks, next })
    }

    /// Puts webhooks back in the queue. One that is taken again meanwhile becomes the newest, and this goes from new to
    /// old, so it meets none twice.
    pub async fn replay(&self, request: &ReplayRequest, now_ms: u64) -> Result<Replayed, ApiError> {
        let (mut count, mut cursor) = (0, None);
        if let Some(id) = request.id.as_ref().or(request.since_id.as_ref()) {
            request.conditions()?;
            self.check_taken(id, request.since_id.is_some()).await?;
        }
        loop {
            let (rows, next) = self
                .taken(request.conditions()?, cursor.as_deref(), ROWS_AT_ONCE)
                .await?;
            let due = Vec::from_iter(
                rows.iter()
                    .map(|it| json!({ "id": it.id, "due_ms": now_ms })),
            );
            let sql = "UPDATE webhooks SET attempts = 0, due_ms = given.due_ms FROM given WHERE webhooks.id = given.id";
            self.database
                .write()
                .await?
                .execute_given(TABLE, &due, sql)
                .await?;
            (count, cursor) = (count + rows.len() as u64, next);
            if cursor.is_none() {
                return Ok(Replayed { count });
            }
        }
    }

    async fn check_taken(&self, id: &str, needs_order: bool) -> Result<(), ApiError> {
        check_text("an id", id)?;
        let sql = "SELECT * FROM webhooks WHERE id = $1 AND taken_ms IS NOT NULL";
        match self
            .database
            .read()
            .await?
            .first::<Webhook>(sql, vec![id.into()])
            .await?
        {
            None => Err(ErrorCode::NotFound
                .because("no webhook with that id was taken in the last 30 days")),
            Some(it) if needs_order && it.body.is_some() => Err(ErrorCode::BadRequest
                .because("ids from before the upgrade to accounts have no order; give since_ms")),
            Some(_) => Ok(()),
        }
    }

    async fn taken(
        &self,
        conditions: Conditions,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<(Vec<Webhook>, Option<String>), ApiError> {
        let (sql, params) = conditions.page((TABLE, "taken_ms"), cursor, limit)?;
        let mut rows: Vec<Webhook> = self.database.read().await?.query(&sql, params).await?;
        let next = end_page(&mut rows, limit, |row| {
            (row.taken_ms.unwrap_or_default(), &row.id)
        });
        Ok((rows, next))
    }
}

impl ReplayRequest {
    fn conditions(&self) -> Result<Conditions, ApiError> {
        let mut conditions = Conditions::default();
        match (&self.id, self.since_ms, &self.since_id) {
            (Some(id), None, None) => conditions.add("id = ?", &**id),
            (None, Some(since_ms), None) => {
                conditions.add("taken_ms >= ?", since_ms.min(i64::MAX as u64))
            }
            (None, None, Some(id)) => conditions.add("id >= ? AND body IS NULL", &**id),
            _ => return Err(ErrorCode::BadRequest.because("give one of id, since_ms and since_id")),
        }
        Ok(conditions)
    }
}
