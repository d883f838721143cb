//! The webhooks that the back end has taken, which are kept so that it can ask for them again.
//!
//! They are found by when they were last taken, and not by when their events happened. A back end that is restored from
//! a backup has lost exactly those that it took since the backup, however old they were by then.

use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use super::cursor::lock_cursor;
use super::{Body, ROWS_AT_ONCE, RUN, Run};
use crate::books::Books;
use crate::books::paging::{Conditions, end_page, parse_cursor};
use crate::books::spared::Spared;
use crate::database::Session;
use crate::error::{ApiError, ErrorCode};
use crate::model::check_text;

/// Every lease ends within this time of now, also if the twins' clocks differ by some seconds.
const LEASE_SPAN_MS: u64 = 10_000;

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
        let mut session = self.database.read().await?;
        let runs = taken(&mut session, Conditions::default(), cursor, limit).await?;
        drop(session);
        // The page before may have ended within a run.
        let shown = cursor.map(parse_cursor).transpose()?;
        let events = runs.iter().flat_map(|run| {
            (0..run.events as usize)
                .rev()
                .map(|place| run.part(place, 1))
        });
        let events = events.filter(|it| shown.is_none_or(|last| place_in_list(it) < last));
        let mut events = Vec::from_iter(events.take(limit + 1));
        let next = end_page(&mut events, limit, place_in_list);
        let bodies = self
            .read_bodies(&events, &self.happenings(&events).await?)
            .await?;
        let show = |(event, body): (Run, Body)| {
            Some(TakenWebhook {
                body: serde_json::from_str(&body.text()?).unwrap_or_default(),
                id: event.id,
                taken_ms: event.taken_ms?,
            })
        };
        let webhooks = events
            .into_iter()
            .zip(bodies.into_iter().flatten())
            .filter_map(show)
            .collect();
        Ok(WebhookPage { webhooks, next })
    }

    /// Puts webhooks back in the queue. One that is taken again meanwhile becomes the newest, and this goes from new to
    /// old, so it meets none twice.
    pub async fn replay(&self, request: &ReplayRequest, now_ms: u64) -> Result<Replayed, ApiError> {
        let (mut count, mut cursor) = (0, None::<String>);
        loop {
            let conditions = request.conditions()?;
            let mut session = self.database.transaction().await?;
            lock_cursor(&mut session).await?;
            if let (Some(id), None) = (request.id.as_ref().or(request.since_id.as_ref()), &cursor) {
                single_out(&mut session, id, request.since_id.is_some()).await?;
            }
            if request.id.is_none() && cursor.is_none() {
                keep_due(&mut session, now_ms).await?;
            }
            let mut runs = taken(&mut session, conditions, cursor.as_deref(), ROWS_AT_ONCE).await?;
            cursor = end_page(&mut runs, ROWS_AT_ONCE, place_in_list);
            let due = runs
                .iter()
                .map(|it| json!({ "id": it.id, "due_ms": now_ms }));
            let sql = "UPDATE webhooks SET attempts = 0, due_ms = given.due_ms FROM given WHERE webhooks.id = given.id";
            session
                .execute_given(RUN.table, &Vec::from_iter(due), sql)
                .await?;
            let spared = Vec::from_iter(runs.iter().map(Run::as_replay).map(Spared::Replay));
            self.database.commit_with_spare(session, &spared).await?;
            count += runs.iter().map(|it| u64::from(it.events)).sum::<u64>();
            if cursor.is_none() {
                return Ok(Replayed { count });
            }
        }
    }

    /// Whether all webhooks that were taken between those times have been asked for again.
    pub async fn were_all_replayed(&self, since_ms: u64, until_ms: u64) -> Result<bool, ApiError> {
        let sql =
            "SELECT 1 FROM webhooks WHERE taken_ms BETWEEN $1 AND $2 AND due_ms IS NULL LIMIT 1";
        let mut session = self.database.read().await?;
        let left = session.first::<()>(sql, vec![since_ms.into(), until_ms.into()]);
        Ok(left.await?.is_none())
    }

    /// Whether the webhook `id` has been asked for again since it was taken at `taken_ms`.
    pub async fn was_replayed_since(&self, id: &str, taken_ms: u64) -> Result<bool, ApiError> {
        let run = run_of(&mut self.database.read().await?, id).await?;
        Ok(run.is_some_and(|it| it.due_ms.is_some() || it.taken_ms != Some(taken_ms)))
    }
}

/// The back end may have taken, and lost, events whose calls are under way or have only just ended. So those are sent once more.
async fn keep_due(session: &mut Session, now_ms: u64) -> Result<(), ApiError> {
    let sql = "UPDATE webhooks SET attempts = 0 WHERE due_ms BETWEEN $1 AND $2 AND attempts > 0";
    let span = [now_ms.saturating_sub(LEASE_SPAN_MS), now_ms + LEASE_SPAN_MS];
    Ok(session.execute(sql, span.map(Into::into).into()).await?)
}

/// The only run that could have the webhook `id`.
async fn run_of(session: &mut Session, id: &str) -> Result<Option<Run>, ApiError> {
    check_text("an id", id)?;
    let sql = "SELECT * FROM webhooks WHERE id <= $1 AND (id = $1 OR body IS NULL) ORDER BY id DESC LIMIT 1";
    Ok(session.first(sql, vec![id.into()]).await?)
}

/// Gives the webhook `id` a row to itself.
async fn single_out(session: &mut Session, id: &str, needs_order: bool) -> Result<(), ApiError> {
    let run = run_of(session, id).await?;
    let unknown =
        || ErrorCode::NotFound.because("no webhook with that id was taken in the last 30 days");
    let run = run.filter(|it| it.taken_ms.is_some()).ok_or_else(unknown)?;
    let are_it = Vec::from_iter((0..run.events as usize).map(|place| run.id_at(place) == id));
    if !are_it.contains(&true) {
        return Err(unknown());
    } else if needs_order && run.body.is_some() {
        return Err(ErrorCode::BadRequest
            .because("ids from before the upgrade to accounts have no order; give since_ms"));
    }
    let parts = Vec::from_iter(run.split_by(&are_it).map(|(part, _)| part));
    session.delete(RUN, vec![&run.id]).await?;
    Ok(session.insert(RUN.table, &parts).await?)
}

/// With one run more than `limit`, if there is one.
async fn taken(
    session: &mut Session,
    conditions: Conditions,
    cursor: Option<&str>,
    limit: usize,
) -> Result<Vec<Run>, ApiError> {
    let (sql, params) = conditions.page((RUN.table, "taken_ms"), cursor, limit)?;
    Ok(session.query(&sql, params).await?)
}

fn place_in_list(run: &Run) -> (u64, &str) {
    (run.taken_ms.unwrap_or_default(), &run.id)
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
