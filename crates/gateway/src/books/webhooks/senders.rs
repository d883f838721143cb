//! Which of the gateways on this database have a `[webhook]`. They share one cursor, so events are passed over only if none has.

use trellis_books::DAY_MS;
use trellis_books::rows::Events;

use super::ROWS_AT_ONCE;
use super::cursor::{lock_cursor, read_mark, write_cursor};
use crate::books::spared::Spared;
use crate::books::tables::decode;
use crate::books::{Books, read_head};
use crate::database::{Result, Session};

/// Events are kept this long for a gateway that has a webhook and is down.
const ABSENCE_MS: u64 = 7 * DAY_MS;
/// So that a gateway at rest writes little.
const RENEWAL_MS: u64 = DAY_MS / 24;

impl Books {
    /// From now on, events get webhooks, since the `gateway` sends them.
    pub async fn heed_events(&self, gateway: &str, now_ms: u64) -> Result<()> {
        let is_known = format!(
            "SELECT 1 FROM webhook_senders, webhook_cursor WHERE webhook_senders.id = $1 AND abs(seen_ms - $2) <= {RENEWAL_MS} AND is_passing = 0"
        );
        let mut session = self.database.even_if_behind().read().await?;
        if session
            .first::<()>(&is_known, vec![gateway.into(), now_ms.into()])
            .await?
            .is_some()
        {
            return Ok(());
        }
        drop(session);
        let mut session = self.database.transaction().await?;
        lock_cursor(&mut session).await?;
        let sql = format!(
            "INSERT INTO webhook_senders VALUES ($1, $2)
            ON CONFLICT (id) DO UPDATE SET seen_ms = $2 WHERE abs(webhook_senders.seen_ms - $2) > {RENEWAL_MS} RETURNING *"
        );
        let renewed = session
            .query(&sql, vec![gateway.into(), now_ms.into()])
            .await?;
        let sql = "UPDATE webhook_cursor SET is_passing = 0 WHERE is_passing = 1";
        session.execute(sql, vec![]).await?;
        let spared = Vec::from_iter(renewed.into_iter().map(Spared::Sender));
        self.database.commit_with_spare(session, &spared).await
    }

    /// Moves the cursor past ledgers that have no events, so that a first delivery mark can tell of this sender before any event.
    pub async fn skip_quiet_ledgers(&self) -> Result<()> {
        let mut session = self.database.transaction().await?;
        let (cursor, head) = (
            lock_cursor(&mut session).await?,
            read_head(&mut session).await?,
        );
        let has_events = session
            .has_rows(&format!("posted_events WHERE ledger >= {cursor}"))
            .await?;
        if self.is_recent(&head) && cursor <= head.last.sequence && !has_events {
            write_cursor(&mut session, head.last.sequence + 1).await?;
        }
        session.commit().await
    }

    /// For a `gateway` that has no webhook. Unless another has, whose name this returns, the events so far get none, but for those
    /// that a gateway which had one did not come to.
    pub async fn pass_over_events(&self, gateway: &str, now_ms: u64) -> Result<Option<String>> {
        // It fails for books that are behind, which may yet learn of a sender.
        drop(self.database.as_saved().read().await?);
        loop {
            let mut session = self.database.transaction().await?;
            let cursor = lock_cursor(&mut session).await?;
            let sql = "DELETE FROM webhook_senders WHERE id = $1 OR seen_ms < $2";
            session
                .execute(
                    sql,
                    vec![gateway.into(), now_ms.saturating_sub(ABSENCE_MS).into()],
                )
                .await?;
            if let Some((sender,)) = session
                .first("SELECT id FROM webhook_senders", vec![])
                .await?
            {
                return session.commit().await.map(|()| Some(sender));
            }
            if was_sent_since(&mut session, cursor, now_ms).await? {
                session
                    .execute("UPDATE webhook_cursor SET is_passing = 0", vec![])
                    .await?;
            }
            let owed = "SELECT 1 FROM webhook_cursor WHERE is_passing = 0 AND ledger <= (SELECT MAX(ledger) FROM posted_events)";
            if session.first::<()>(owed, vec![]).await?.is_none() {
                let sql = "UPDATE webhook_cursor SET is_passing = 1, ledger = COALESCE((SELECT MAX(ledger) + 1 FROM posted_events WHERE ledger >= $1), $1)
                    WHERE is_passing = 0 OR ledger <= (SELECT MAX(ledger) FROM posted_events)";
                session.execute(sql, vec![cursor.max(1).into()]).await?;
                return session.commit().await.map(|()| None);
            }
            self.enqueue(&mut session, cursor, ROWS_AT_ONCE, &[], (now_ms, now_ms))
                .await?;
            session.commit().await?;
        }
    }
}

/// Whether the account's log tells of a recent sender that restored books have never heard of.
async fn was_sent_since(session: &mut Session, cursor: u64, now_ms: u64) -> Result<bool> {
    let marked = read_mark(session).await?.before.ledger;
    if marked <= cursor {
        return Ok(false);
    }
    // The first event that the mark does not cover, or else the last.
    let sql = "SELECT body FROM posted_events WHERE ledger >= $1
        AND ledger <= COALESCE((SELECT MIN(ledger) FROM posted_events WHERE ledger >= $2), $2) ORDER BY ledger DESC LIMIT 1";
    Ok(
        match session
            .first::<(String,)>(sql, vec![cursor.into(), marked.into()])
            .await?
        {
            Some((body,)) => decode::<Events>(&body)?.close_time_ms + ABSENCE_MS > now_ms,
            None => false,
        },
    )
}
