//! Starting the books over from the account's opening, or from a checkpoint.

use std::ops::RangeInclusive;

use trellis_books::DAY_MS;
use trellis_books::records::BaseName;
use trellis_books::rows::{BaseSeen, Head};

use super::admission::salvage;
use super::opening::found;
use super::save::lock_head;
use super::tables::{self, decode};
use super::{Books, Checkpoint, Fork, Opening, ShowProgress, Trust};
use crate::SetupError;
use crate::database::{Result, Session};

impl Books {
    /// For a database that has been emptied under a running gateway.
    pub(super) async fn found_again(&self, session: &mut Session) -> Result<()> {
        let opening = self.opening_of(&self.postings().borrow());
        found(session, &self.firm, &self.keys, &opening).await
    }

    /// Forgets all that follows from the ledgers after the `opening`, which may be that of a `checkpoint`. Personal details, the
    /// audit log and history from before the base stay.
    pub(crate) async fn start_over(
        &self,
        opening: &Opening,
        fork: Option<Fork>,
        unsaved: &RangeInclusive<u64>,
        checkpoint: Option<&Checkpoint>,
        show: ShowProgress<'_>,
    ) -> std::result::Result<(), SetupError> {
        let mut session = self.database.transaction().await?.without_haste().await?;
        if self.database.is_salvage() {
            salvage(&self.database, &mut session).await?;
        }
        let head = lock_head(&mut session).await?;
        let base = whole_base(&mut session).await?;
        let base_ledger = base.map_or(i64::MAX.unsigned_abs(), |it| it.ledger);
        // Books that have not found their base have posted nothing yet.
        let first_day = match head.stage {
            _ if checkpoint.is_some() => 0,
            trellis_books::rows::Stage::Live => head.carried_ms.map_or(0, |it| it / DAY_MS + 1),
            _ => i64::MAX.unsigned_abs(),
        };
        super::former::keep_unsaved(&mut session, unsaved).await?;
        if let Some(fork) = fork {
            super::former::keep(&mut session, fork).await?;
            if fork.kept > 0 {
                super::erasures::date_all_details_by(&mut session, fork.repeated).await?;
            }
        }
        super::webhooks::keep_replays(&mut session).await?;
        let first = checkpoint.map_or(0, |it| it.head.last.sequence + 1);
        for sql in [
            format!(
                "DELETE FROM posted_entries WHERE ledger >= {first} AND ledger >= {base_ledger} AND (ledger > {base_ledger} OR kind = 'suspense')"
            ),
            format!("DELETE FROM posted_days WHERE day >= {first_day}"),
            "DELETE FROM posted_address_blocks".into(),
            format!("DELETE FROM posted_events WHERE ledger >= {first}"),
            format!("DELETE FROM posted_alarms WHERE ledger >= {first}"),
            "DELETE FROM posted_head".into(),
            "DELETE FROM network".into(),
            "DELETE FROM assets".into(),
            "DELETE FROM webhooks WHERE body IS NULL".into(),
            "UPDATE webhook_cursor SET ledger = 0".into(),
        ] {
            session.execute(&sql, vec![]).await?;
        }
        tables::empty(&mut session).await?;
        found(&mut session, &self.firm, &self.keys, opening).await?;
        if let Some(checkpoint) = checkpoint {
            self.load_checkpoint(&mut session, checkpoint, show).await?;
        }
        session.commit().await?;
        if checkpoint.is_some() {
            // Books that are live would stop at a promise of a lost ledger, as in `Unkept`. The rebuild tells of that itself.
            let mut session = self.database.turn().await?;
            session.execute("DELETE FROM promise", vec![]).await?;
            session.commit().await?;
        }
        Ok(self.bookmark().await.map(drop)?)
    }

    /// The one that the books begin with, once they have found it.
    pub(crate) async fn base(&self) -> Result<Option<BaseName>> {
        whole_base(&mut self.database.read().await?).await
    }

    pub(super) fn opening_of(&self, head: &Head) -> Opening {
        Opening {
            genesis: self.genesis.clone(),
            head: Head::new(
                self.address,
                head.account.as_ref().map_or(head.last, |it| it.before),
            ),
            // It is ahead of every ledger, so the follower proves its own from the genesis.
            trust: Trust {
                ledger: u64::MAX,
                map: self.roster().map().clone(),
            },
        }
    }
}

async fn whole_base(session: &mut Session) -> Result<Option<BaseName>> {
    let sql = "SELECT body FROM posted_bases";
    for (body,) in session.query::<(String,)>(sql, vec![]).await? {
        let BaseSeen { base, chunks } = decode(&body)?;
        if chunks == base.chunks {
            return Ok(Some(base));
        }
    }
    Ok(None)
}
