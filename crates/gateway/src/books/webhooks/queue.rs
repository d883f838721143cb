//! Which webhooks to send next, and what became of them.

use std::collections::HashMap;

use serde_json::{Value, json};
use trellis_books::records::{Cursor, Setting, SettingName};
use trellis_books::rows::Events;

use super::{TABLE, Webhook};
use crate::books::Books;
use crate::books::tables::{decode, setting};
use crate::database::{Cell, Result, Session};

/// Thirty days.
const KEEP_MS: u64 = 30 * 86_400_000;
const LEDGERS_AT_ONCE: u64 = 1_000;
const DETAILS_PAUSE_MS: u64 = 250;

#[derive(sqlx::FromRow)]
struct Place {
    #[sqlx(try_from = "Cell")]
    ledger: u64,
    #[sqlx(try_from = "Cell")]
    place: u32,
}

#[derive(sqlx::FromRow)]
struct Pending {
    #[sqlx(try_from = "Cell")]
    queued: u64,
    #[sqlx(try_from = "Cell")]
    unqueued: u64,
}

impl Books {
    /// Takes up to `limit` webhooks that are due, and new ones too if the books `have_caught_up`. Until then a later ledger
    /// may still say that those were taken. All fall due again at `until_ms`, in case this gateway dies with them.
    pub async fn lease_webhooks(
        &self,
        now_ms: u64,
        until_ms: u64,
        limit: usize,
        have_caught_up: bool,
    ) -> Result<Vec<Webhook>> {
        let mut session = self.database.transaction().await?;
        let lock = session.either("FOR UPDATE", "");
        let cursor = read_cursor(&mut session, lock).await?;
        let due = "SELECT id FROM webhooks WHERE due_ms <= $1 ORDER BY due_ms LIMIT $3";
        let sql = format!(
            "UPDATE webhooks SET due_ms = $2, attempts = attempts + 1 WHERE {} RETURNING *",
            among(&session, due)
        );
        let mut leased: Vec<Webhook> = session
            .query(
                &sql,
                vec![now_ms.into(), until_ms.into(), (limit as u64).into()],
            )
            .await?;
        leased.sort_by(|a, b| (a.body.is_none(), &a.id).cmp(&(b.body.is_none(), &b.id)));
        if have_caught_up {
            // However many keep failing, new ones join the queue.
            let room = (limit - leased.len()).max(limit.div_ceil(8));
            leased.extend(
                self.enqueue(&mut session, cursor, room, (now_ms, until_ms))
                    .await?,
            );
        }
        session.commit().await?;
        // In this order, or details that came between the two would be neither in a body nor waited for.
        self.await_details(&mut leased, now_ms).await?;
        self.write_bodies(&mut leased).await?;
        Ok(leased)
    }

    /// Puts off those about remittances whose details a partner is being asked for.
    async fn await_details(&self, leased: &mut Vec<Webhook>, now_ms: u64) -> Result<()> {
        if leased.is_empty() || !self.has_recalls().await? {
            return Ok(());
        }
        let mut drafts = leased.clone();
        self.write_bodies(&mut drafts).await?;
        let transfer = |it: Webhook| {
            let body: Value = serde_json::from_str(&it.body?).ok()?;
            Some((
                it.id,
                body["data"]["ledger_payment"].as_str()?.parse().ok()?,
            ))
        };
        let transfers = HashMap::<_, _>::from_iter(drafts.into_iter().filter_map(transfer));
        let awaited = self
            .being_recalled(|| transfers.values().copied().collect())
            .await?;
        if awaited.is_empty() {
            return Ok(());
        }
        let early = leased.extract_if(.., |it| {
            transfers.get(&it.id).is_some_and(|id| awaited.contains(id))
        });
        let rows = Vec::from_iter(
            early.map(|it| json!({ "id": it.id, "due_ms": now_ms + DETAILS_PAUSE_MS })),
        );
        let sql = "UPDATE webhooks SET due_ms = given.due_ms, attempts = webhooks.attempts - 1 FROM given WHERE webhooks.id = given.id";
        self.database
            .write()
            .await?
            .execute_given(TABLE, &rows, sql)
            .await
    }

    /// Gives rows to up to `room` events from `cursor` on, and returns those that must be sent. The rest, which are before
    /// the delivery mark, count as taken now. So a replay since any earlier time has them.
    async fn enqueue(
        &self,
        session: &mut Session,
        cursor: Cursor,
        room: usize,
        (now_ms, until_ms): (u64, u64),
    ) -> Result<Vec<Webhook>> {
        let ledgers = events_from(session, cursor, room).await?;
        let Some(last) = ledgers.last() else {
            return Ok(Vec::new());
        };
        let (mark, account) = (read_mark(session).await?, self.address());
        let (mut rows, mut next) = (Vec::new(), after(last.ledger.sequence));
        'ledgers: for ledger in &ledgers {
            for (place, id, _) in ledger.numbered(&account).filter(|it| it.0 >= cursor) {
                let is_taken = place < mark;
                if rows.len() == room {
                    next = place;
                    break 'ledgers;
                } else if !is_taken || ledger.close_time_ms.saturating_add(KEEP_MS) > now_ms {
                    let (due_ms, taken_ms) =
                        ((!is_taken).then_some(until_ms), is_taken.then_some(now_ms));
                    rows.push(Webhook {
                        id,
                        body: None,
                        attempts: 1,
                        due_ms,
                        taken_ms,
                    });
                }
            }
        }
        session
            .upsert(TABLE, &rows, "ON CONFLICT DO NOTHING")
            .await?;
        write_cursor(session, next).await?;
        rows.retain(|it| it.due_ms.is_some());
        Ok(rows)
    }

    /// Notes what became of leased webhooks: each was taken at `now_ms` if it is not due again.
    pub async fn finish_webhooks(&self, leased: &[Webhook], now_ms: u64) -> Result<()> {
        let row = |it: &Webhook| json!({ "id": it.id, "attempts": it.attempts, "due_ms": it.due_ms, "taken_ms": it.due_ms.is_none().then_some(now_ms) });
        // One with no attempt has been replayed since it was leased.
        let sql = "UPDATE webhooks SET attempts = given.attempts, due_ms = given.due_ms,
            taken_ms = COALESCE(given.taken_ms, webhooks.taken_ms) FROM given WHERE webhooks.id = given.id AND webhooks.attempts > 0";
        let mut session = self.database.transaction().await?;
        session
            .execute_given(TABLE, &Vec::from_iter(leased.iter().map(row)), sql)
            .await?;
        let old = "SELECT id FROM webhooks WHERE taken_ms < $1 AND due_ms IS NULL LIMIT $2";
        let forget = format!("DELETE FROM webhooks WHERE {}", among(&session, old));
        let most = (leased.len() + super::ROWS_AT_ONCE) as u64;
        session
            .execute(
                &forget,
                vec![now_ms.saturating_sub(KEEP_MS).into(), most.into()],
            )
            .await?;
        session.commit().await
    }

    /// Makes those due now that were put off until after `latest_ms`, as only a wrong clock can do.
    pub async fn recall_webhooks(&self, now_ms: u64, latest_ms: u64) -> Result<()> {
        let sql = "UPDATE webhooks SET due_ms = $1 WHERE due_ms > $2";
        self.database
            .write()
            .await?
            .execute(sql, vec![now_ms.into(), latest_ms.into()])
            .await
    }

    /// The events so far get no webhook, but for those that a gateway which had one did not come to.
    pub async fn pass_over_events(&self, now_ms: u64) -> Result<()> {
        while self.has_new_events().await? {
            let mut session = self.database.transaction().await?;
            let lock = session.either("FOR UPDATE", "");
            let cursor = read_cursor(&mut session, lock).await?;
            let sql = "SELECT 1 FROM webhook_cursor WHERE is_passing = 0";
            if session.first::<()>(sql, vec![]).await?.is_none() {
                break;
            }
            self.enqueue(&mut session, cursor, super::ROWS_AT_ONCE, (now_ms, now_ms))
                .await?;
            session.commit().await?;
        }
        let sql = "UPDATE webhook_cursor SET is_passing = 1, place = 0, ledger = COALESCE((SELECT MAX(ledger) FROM posted_events), 0) + 1
            WHERE is_passing = 0 OR ledger <= (SELECT MAX(ledger) FROM posted_events)";
        self.database.write().await?.execute(sql, vec![]).await
    }

    /// From now on, events get webhooks.
    pub async fn heed_events(&self) -> Result<()> {
        let sql = "UPDATE webhook_cursor SET is_passing = 0 WHERE is_passing = 1";
        self.database.write().await?.execute(sql, vec![]).await
    }

    /// Whether some events have no row yet.
    pub async fn has_new_events(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM posted_events WHERE ledger >= (SELECT ledger FROM webhook_cursor) LIMIT 1";
        let mut session = self.database.even_if_behind().read().await?;
        Ok(session.first::<()>(sql, vec![]).await?.is_some())
    }

    /// A delivery mark that is true, if that is beyond the log's.
    pub async fn next_delivery_mark(&self) -> Result<Option<Cursor>> {
        let mut session = self.database.read().await?;
        let cursor = read_cursor(&mut session, "").await?;
        // Without the concatenation, the planner would go through the taken ones by their ids.
        let sql = "SELECT MIN(id || '') FROM webhooks WHERE due_ms IS NOT NULL AND taken_ms IS NULL AND body IS NULL";
        let (untaken,): (Option<String>,) = session.one(sql, vec![]).await?;
        let mark = untaken
            .and_then(|id| Events::cursor_of(&id))
            .map_or(cursor, |it| it.min(cursor));
        Ok((mark > read_mark(&mut session).await?).then_some(mark))
    }
}

pub async fn pending(session: &mut Session) -> Result<u64> {
    let from = read_cursor(session, "")
        .await?
        .max(read_mark(session).await?);
    let sql = "SELECT (SELECT COUNT(*) FROM webhooks WHERE due_ms IS NOT NULL) AS queued,
            (SELECT COALESCE(SUM(events), 0) FROM posted_events, webhook_cursor WHERE posted_events.ledger >= $1 AND is_passing = 0) AS unqueued";
    let Pending { queued, unqueued } = session.one(sql, vec![from.ledger.into()]).await?;
    Ok(queued + unqueued.saturating_sub(from.index.into()))
}

/// The first ledgers from `cursor` on that have `wanted` events together.
async fn events_from(session: &mut Session, cursor: Cursor, wanted: usize) -> Result<Vec<Events>> {
    let sql = "SELECT body FROM (
            SELECT ledger, SUM(events) OVER (ORDER BY ledger) - events AS earlier
            FROM (SELECT ledger, events FROM posted_events WHERE ledger >= $1 ORDER BY ledger LIMIT $2) AS next
        ) AS counted JOIN posted_events USING (ledger) WHERE earlier < $3 ORDER BY ledger";
    let end = u64::from(cursor.index) + wanted as u64;
    let rows: Vec<(String,)> = session
        .query(
            sql,
            vec![cursor.ledger.into(), LEDGERS_AT_ONCE.into(), end.into()],
        )
        .await?;
    rows.iter().map(|(body,)| decode(body)).collect()
}

fn after(ledger: u64) -> Cursor {
    Cursor {
        ledger: ledger + 1,
        index: 0,
    }
}

async fn read_cursor(session: &mut Session, lock: &str) -> Result<Cursor> {
    let Place { ledger, place } = session
        .one(
            &format!("SELECT ledger, place FROM webhook_cursor {lock}"),
            vec![],
        )
        .await?;
    Ok(Cursor {
        ledger,
        index: place,
    })
}

async fn write_cursor(session: &mut Session, cursor: Cursor) -> Result<()> {
    let sql = "UPDATE webhook_cursor SET ledger = $1, place = $2, is_passing = 0";
    session
        .execute(
            sql,
            vec![cursor.ledger.into(), u64::from(cursor.index).into()],
        )
        .await
}

async fn read_mark(session: &mut Session) -> Result<Cursor> {
    Ok(match setting(session, SettingName::Delivered).await? {
        Some(Setting::Delivered(mark)) => mark,
        _ => Cursor::default(),
    })
}

/// As a join, PostgreSQL would read all of the queue for each id, whenever its statistics say that the queue is empty.
fn among(session: &Session, ids: &str) -> String {
    session.either(
        format!("id = ANY (ARRAY ({ids}))"),
        format!("id IN ({ids})"),
    )
}
