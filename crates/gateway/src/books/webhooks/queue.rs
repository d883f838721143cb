//! Which webhooks to send next, and what became of them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use trellis_books::records::Cursor;
use trellis_books::rows::Events;

use super::cursor::{lock_cursor, read_mark, write_cursor};
use super::{ROWS_AT_ONCE, RUN, Run, owed_replays};
use crate::books::news::News;
use crate::books::tables::decode;
use crate::books::{Books, read_head};
use crate::config::MAX_BATCH_SIZE;
use crate::database::{Result, Session};

/// Thirty days.
const KEEP_MS: u64 = 30 * 86_400_000;
const LEDGERS_AT_ONCE: usize = 1_000;

/// What became of an event that was leased.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Taken,
    Failed {
        due_ms: u64,
    },
    Untried {
        due_ms: u64,
    },
    /// Its call has not ended, so it stays leased.
    UnderWay,
}

pub struct Leased {
    pub runs: Vec<Run>,
    /// Whether more could be leased at once.
    pub has_more: bool,
}

impl Books {
    /// Whether the database has anything for [`Books::lease_webhooks`] to do. It takes no lock.
    pub async fn are_webhooks_due(&self, now_ms: u64) -> Result<bool> {
        let sql = "SELECT 1 WHERE EXISTS (SELECT 1 FROM webhooks WHERE due_ms <= $1) OR EXISTS (SELECT 1 FROM owed_replays)
            OR (SELECT MAX(ledger) FROM posted_events) >= (SELECT ledger FROM webhook_cursor)";
        let mut session = self.database.as_saved().read().await?;
        Ok(session
            .first::<()>(sql, vec![now_ms.into()])
            .await?
            .is_some())
    }

    /// Takes about `limit` events that are due, and new ones too if the books have caught up. Until then a later ledger
    /// may still say that those were taken. All fall due again at `until_ms`, in case this gateway dies with them.
    pub async fn lease_webhooks(&self, now_ms: u64, until_ms: u64, limit: usize) -> Result<Leased> {
        // It fails for books that are behind, which may still have details that were erased.
        let saved = read_head(&mut self.database.as_saved().read().await?).await?;
        let mut session = self.database.transaction().await?;
        let cursor = lock_cursor(&mut session).await?;
        let due = format!(
            "SELECT id FROM (
                SELECT id, SUM(events) OVER (ORDER BY due_ms, id) - events AS earlier
                FROM (SELECT id, events, due_ms FROM webhooks WHERE due_ms <= $1 ORDER BY due_ms LIMIT {ROWS_AT_ONCE}) AS next
            ) AS counted WHERE earlier < $3"
        );
        let sql = format!(
            "UPDATE webhooks SET due_ms = $2, attempts = attempts + 1 WHERE {} RETURNING *",
            among(&session, &due)
        );
        let params = vec![now_ms.into(), until_ms.into(), (limit as u64).into()];
        let mut leased: Vec<Run> = session.query(&sql, params).await?;
        leased.sort_by(|a, b| (a.body.is_none(), &a.id).cmp(&(b.body.is_none(), &b.id)));
        let again = leased.iter().map(|it| it.events as usize).sum();
        let mut has_more = again >= limit || leased.len() == ROWS_AT_ONCE;
        if self.is_recent(&saved) {
            // However many keep failing, new ones join the queue.
            let room = limit.saturating_sub(again).max(limit.div_ceil(8));
            let unsaved = self
                .working
                .news
                .after(saved.last.sequence)
                .unwrap_or_default();
            let new = self
                .enqueue(&mut session, cursor, room, &unsaved, (now_ms, until_ms))
                .await?;
            leased.extend(new.runs);
            has_more |= new.has_more || owed_replays::make_due(&mut session, now_ms).await?;
        }
        session.commit().await?;
        Ok(Leased {
            runs: leased,
            has_more,
        })
    }

    /// Gives rows to the events of whole ledgers from `cursor` on, until they are `room`, and returns those that must be sent.
    /// The rest, which the delivery mark covers, count as taken now. So a replay since any earlier time has them.
    ///
    /// The cursor passes no `unsaved` ledger, since the books may yet follow another chain from there.
    pub(super) async fn enqueue(
        &self,
        session: &mut Session,
        mut cursor: u64,
        room: usize,
        unsaved: &[Arc<News>],
        (now_ms, until_ms): (u64, u64),
    ) -> Result<Leased> {
        let (saved, account) = (events_from(session, cursor, room).await?, self.address());
        let has_more = saved.len() == LEDGERS_AT_ONCE
            || saved.iter().map(|it| it.events.len()).sum::<usize>() >= room;
        if let Some(last) = saved.last() {
            cursor = last.ledger.sequence + 1;
            write_cursor(session, cursor).await?;
        }
        let unsaved = unsaved
            .iter()
            .map(|it| &it.events)
            .filter(|it| !has_more && it.ledger.sequence >= cursor);
        let with_first_id = |it| Some((Events::numbered(it, &account).next()?.1, it));
        let mut ledgers =
            BTreeMap::from_iter(saved.iter().chain(unsaved).filter_map(with_first_id));
        for (id,) in session
            .query_by::<(String,)>("SELECT id", RUN, ledgers.keys().cloned().collect(), "")
            .await?
        {
            ledgers.remove(&id);
        }
        let (mark, mut runs) = (read_mark(session).await?, Vec::new());
        for (first_id, ledger) in ledgers {
            let place = |index| Cursor {
                ledger: ledger.ledger.sequence,
                index,
            };
            let events = Vec::from_iter(
                (0..ledger.events.len() as u32).map(|it| (it, mark.covers(place(it)))),
            );
            let is_recent = ledger.close_time_ms.saturating_add(KEEP_MS) > self.proven_time_ms();
            let alike = events.chunk_by(|a, b| a.1 == b.1);
            for run in alike.flat_map(|it| it.chunks(MAX_BATCH_SIZE)) {
                let (index, is_taken) = run[0];
                runs.extend((is_recent || !is_taken).then_some(Run {
                    id: Events::id_after(&first_id, index).expect("it is an event's id"),
                    events: run.len() as u32,
                    body: None,
                    attempts: 1,
                    due_ms: (!is_taken).then_some(until_ms),
                    taken_ms: is_taken.then_some(now_ms),
                }));
            }
        }
        session.insert(RUN.table, &runs).await?;
        runs.retain(|it| it.due_ms.is_some());
        Ok(Leased { runs, has_more })
    }

    /// Notes the fate of each event of the `leased` runs. Those that are under way stay this gateway's until `until_ms`.
    pub async fn note_webhooks(
        &self,
        leased: &[(Run, Vec<Fate>)],
        now_ms: u64,
        until_ms: u64,
    ) -> Result<()> {
        let fates = HashMap::<_, _>::from_iter(leased.iter().map(|(run, fates)| (&run.id, fates)));
        let (mut session, mut rows) = (self.database.transaction().await?, Vec::new());
        lock_cursor(&mut session).await?;
        for run in session.take::<Run>(RUN, fates.keys().collect()).await? {
            let fates = fates[&run.id];
            // A replay has split it or asked for it since it was leased, so it stays due.
            if run.attempts == 0 || run.events as usize != fates.len() {
                rows.push(run);
                continue;
            }
            rows.extend(run.split_by(fates).map(|(mut part, fate)| {
                match *fate {
                    Fate::Taken => (part.due_ms, part.taken_ms) = (None, Some(now_ms)),
                    Fate::UnderWay => part.due_ms = Some(until_ms),
                    Fate::Failed { due_ms } => part.due_ms = Some(due_ms),
                    Fate::Untried { due_ms } => {
                        (part.due_ms, part.attempts) = (Some(due_ms), run.attempts - 1)
                    }
                }
                part
            }));
        }
        session.insert(RUN.table, &rows).await?;
        let old = "SELECT id FROM webhooks WHERE taken_ms < $1 AND due_ms IS NULL LIMIT $2";
        let forget = format!("DELETE FROM webhooks WHERE {}", among(&session, old));
        let most = (rows.len() + ROWS_AT_ONCE) as u64;
        let params = vec![
            self.proven_time_ms().saturating_sub(KEEP_MS).into(),
            most.into(),
        ];
        session.execute(&forget, params).await?;
        session.commit().await
    }

    /// Makes those due now that were put off until after `latest_ms`, as only a wrong clock can do.
    pub async fn recall_webhooks(&self, now_ms: u64, latest_ms: u64) -> Result<()> {
        let mut session = self.database.transaction().await?;
        lock_cursor(&mut session).await?;
        let sql = "UPDATE webhooks SET due_ms = $1 WHERE due_ms > $2";
        session
            .execute(sql, vec![now_ms.into(), latest_ms.into()])
            .await?;
        session.commit().await
    }
}

/// The first ledgers from `cursor` on that have `wanted` events together.
async fn events_from(session: &mut Session, cursor: u64, wanted: usize) -> Result<Vec<Events>> {
    let sql = "SELECT body FROM (
            SELECT ledger, SUM(events) OVER (ORDER BY ledger) - events AS earlier
            FROM (SELECT ledger, events FROM posted_events WHERE ledger >= $1 ORDER BY ledger LIMIT $2) AS next
        ) AS counted JOIN posted_events USING (ledger) WHERE earlier < $3 ORDER BY ledger";
    let params = vec![
        cursor.into(),
        (LEDGERS_AT_ONCE as u64).into(),
        (wanted as u64).into(),
    ];
    let rows: Vec<(String,)> = session.query(sql, params).await?;
    rows.iter().map(|(body,)| decode(body)).collect()
}

/// As a join, PostgreSQL would read all of the queue for each id, whenever its statistics say that the queue is empty.
fn among(session: &Session, ids: &str) -> String {
    session.either(
        format!("id = ANY (ARRAY ({ids}))"),
        format!("id IN ({ids})"),
    )
}
