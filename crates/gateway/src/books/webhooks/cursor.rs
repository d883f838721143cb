//! How far delivery has come: by the database's cursor, and by the log's delivery mark.

use trellis_books::records::{Cursor, DeliveryMark, Setting, SettingName};
use trellis_books::rows::Events;

use super::Run;
use crate::books::Books;
use crate::books::tables::setting;
use crate::database::{Cell, Result, Session};

/// A mark passes this many runs that have not been taken. Each takes 24 bytes of an append.
const MOST_EXCEPTIONS: usize = 128;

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

    /// A delivery mark that is true, if that says more than the log's.
    pub async fn next_delivery_mark(&self) -> Result<Option<DeliveryMark>> {
        let mut session = self.database.as_saved().read().await?;
        let cursor = read_cursor(&mut session, "").await?;
        // Without the concatenation, the planner would go through the taken ones by their ids.
        let sql = "SELECT * FROM webhooks WHERE due_ms IS NOT NULL AND taken_ms IS NULL AND body IS NULL ORDER BY id || '' LIMIT $1";
        let most = MOST_EXCEPTIONS as u64 + 1;
        let untaken: Vec<Run> = session.query(sql, vec![most.into()]).await?;
        let ends = |it: &Run| {
            let last = it.id_at(it.events as usize - 1);
            Events::cursor_of(&it.id).zip(Events::cursor_of(&last))
        };
        let mut but = Vec::from_iter(untaken.iter().filter_map(ends));
        let before = but
            .get(MOST_EXCEPTIONS)
            .map_or(cursor, |it| it.0.min(cursor));
        but.truncate(MOST_EXCEPTIONS);
        let (mark, logged) = (DeliveryMark { before, but }, read_mark(&mut session).await?);
        let has_ended_one = logged
            .but
            .iter()
            .any(|it| mark.covers(it.0) || mark.covers(it.1));
        Ok((before > logged.before || before == logged.before && has_ended_one).then_some(mark))
    }
}

pub async fn pending(session: &mut Session) -> Result<u64> {
    let (cursor, mark) = (read_cursor(session, "").await?, read_mark(session).await?);
    let from = cursor.max(mark.before);
    let excepted = mark.but.iter().filter(|it| it.1 >= cursor);
    let excepted: u64 = excepted
        .map(|it| u64::from(it.1.index.saturating_sub(it.0.max(cursor).index)) + 1)
        .sum();
    let sql = "SELECT (SELECT COALESCE(SUM(events), 0) FROM webhooks WHERE due_ms IS NOT NULL)
                + (SELECT $2 * (1 - is_passing) FROM webhook_cursor) AS queued,
            (SELECT COALESCE(SUM(events), 0) FROM posted_events, webhook_cursor WHERE posted_events.ledger >= $1 AND is_passing = 0) AS unqueued";
    let Pending { queued, unqueued } = session
        .one(sql, vec![from.ledger.into(), excepted.into()])
        .await?;
    Ok(queued + unqueued.saturating_sub(from.index.into()))
}

/// Excludes other transactions that change runs, until this one ends.
pub(super) async fn lock_cursor(session: &mut Session) -> Result<Cursor> {
    read_cursor(session, session.either("FOR UPDATE", "")).await
}

async fn read_cursor(session: &mut Session, lock: &str) -> Result<Cursor> {
    let sql = format!("SELECT ledger, place FROM webhook_cursor {lock}");
    let Place { ledger, place } = session.one(&sql, vec![]).await?;
    Ok(Cursor {
        ledger,
        index: place,
    })
}

pub(super) async fn write_cursor(session: &mut Session, cursor: Cursor) -> Result<()> {
    let sql = "UPDATE webhook_cursor SET ledger = $1, place = $2, is_passing = 0";
    let params = vec![cursor.ledger.into(), u64::from(cursor.index).into()];
    session.execute(sql, params).await
}

pub(super) async fn read_mark(session: &mut Session) -> Result<DeliveryMark> {
    Ok(match setting(session, SettingName::Delivered).await? {
        Some(Setting::Delivered(mark)) => mark,
        _ => DeliveryMark::default(),
    })
}
