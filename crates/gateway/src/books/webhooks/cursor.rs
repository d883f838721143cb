//! How far delivery has come: by the database's cursor, and by the log's delivery mark.

use trellis_books::records::{Cursor, DeliveryMark, Setting, SettingName};
use trellis_books::rows::Events;

use super::Run;
use crate::books::Books;
use crate::books::tables::setting;
use crate::database::{Result, Session};

/// A mark passes this many runs that have not been taken. Each takes 24 bytes of an append.
const MOST_EXCEPTIONS: usize = 128;

impl Books {
    /// Whether no event has to wait for its ledger to be saved.
    pub fn has_all_news(&self) -> bool {
        let saved = self.postings().borrow().last.sequence;
        self.working.news.after(saved).is_some()
    }

    /// Whether any that was posted after that `ledger` has events, or memory cannot tell.
    pub fn may_have_events_after(&self, ledger: u64) -> bool {
        (self.working.news.after(ledger)).is_none_or(|it| !it.is_empty())
    }

    pub async fn has_delivery_mark(&self) -> Result<bool> {
        let mut session = self.database.as_saved().read().await?;
        Ok(read_mark(&mut session).await? != DeliveryMark::default())
    }

    /// A delivery mark that is true, if that says more than the log's.
    pub async fn next_delivery_mark(&self) -> Result<Option<DeliveryMark>> {
        let mut session = self.database.as_saved().read().await?;
        let ledger = read_cursor(&mut session, "").await?;
        let cursor = Cursor { ledger, index: 0 };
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

/// The events that have not been taken, up to the `last` saved ledger.
pub async fn pending(session: &mut Session, last: u64) -> Result<u64> {
    let (ledger, mark) = (read_cursor(session, "").await?, read_mark(session).await?);
    let from = mark.before.max(Cursor { ledger, index: 0 });
    // Events are sent before their ledger is saved, so some that the cursor has not passed have been taken.
    let sql = "SELECT CAST((SELECT COALESCE(SUM(events), 0) FROM webhooks WHERE due_ms IS NOT NULL AND (id < $3 OR body IS NOT NULL)) AS BIGINT),
            CAST((SELECT COALESCE(SUM(events), 0) FROM posted_events WHERE ledger >= $1 AND ledger <= $2)
               - (SELECT COALESCE(SUM(events), 0) FROM webhooks WHERE id >= $4 AND id < $5 AND due_ms IS NULL AND body IS NULL) AS BIGINT),
            is_passing FROM webhook_cursor";
    let whole = from.ledger + u64::from(from.index > 0);
    let mut params = vec![from.ledger.into(), last.into()];
    params.extend([ledger, whole, last + 1].map(|it| Events::ids_from(it).as_str().into()));
    let (queued, unqueued, is_passing): (i64, i64, i64) = session.one(sql, params).await?;
    let excepted = mark
        .but
        .iter()
        .filter(|it| (ledger..from.ledger).contains(&it.0.ledger));
    let excepted: u64 = excepted
        .map(|it| u64::from(it.1.index.abs_diff(it.0.index)) + 1)
        .sum();
    let unqueued = unqueued
        .max(0)
        .unsigned_abs()
        .saturating_sub(from.index.into())
        + excepted;
    Ok(queued.unsigned_abs() + if is_passing == 0 { unqueued } else { 0 })
}

/// The first ledger that may have events with no row. It excludes other transactions that change runs, until this one ends.
pub(super) async fn lock_cursor(session: &mut Session) -> Result<u64> {
    read_cursor(session, session.either("FOR UPDATE", "")).await
}

async fn read_cursor(session: &mut Session, lock: &str) -> Result<u64> {
    let sql = format!("SELECT ledger FROM webhook_cursor {lock}");
    Ok(session.one::<(i64,)>(&sql, vec![]).await?.0.unsigned_abs())
}

pub(super) async fn write_cursor(session: &mut Session, ledger: u64) -> Result<()> {
    let sql = "UPDATE webhook_cursor SET ledger = $1, is_passing = 0";
    session.execute(sql, vec![ledger.into()]).await
}

pub(super) async fn read_mark(session: &mut Session) -> Result<DeliveryMark> {
    Ok(match setting(session, SettingName::Delivered).await? {
        Some(Setting::Delivered(mark)) => mark,
        _ => DeliveryMark::default(),
    })
}
