//! Starting the books over from the account's opening.

use trellis_books::DAY_MS;
use trellis_books::records::BaseName;
use trellis_books::rows::{BaseSeen, Head};

use super::admission::salvage;
use super::opening::found;
use super::saving::lock_head;
use super::tables::{self, decode};
use super::{Books, Fork, Opening, Trust};
use crate::database::{Result, Session};

impl Books {
    /// For a database that has been emptied under a running gateway.
    pub(super) async fn found_again(&self, session: &mut Session) -> Result<()> {
        let opening = self.opening_of(&self.postings().borrow());
        found(session, &self.firm, &self.keys, &opening).await
    }

    /// Forgets all that follows from ledgers. Personal details, the audit log and history from before the base stay.
    pub(crate) async fn start_over(&self, opening: &Opening, fork: Option<Fork>) -> Result<()> {
        let mut session = self.database.transaction().await?.without_haste().await?;
        if self.database.is_salvage() {
            salvage(&self.database, &mut session).await?;
        }
        let head = lock_head(&mut session).await?;
        let base = whole_base(&mut session).await?;
        let base_ledger = base.map_or(i64::MAX.unsigned_abs(), |it| it.ledger);
        // Books that have not found their base have posted nothing yet.
        let first_day = match head.stage {
            trellis_books::rows::Stage::Live => head.carried_ms.map_or(0, |it| it / DAY_MS + 1),
            _ => i64::MAX.unsigned_abs(),
        };
        if let Some(fork) = fork {
            super::former::keep(&mut session, fork).await?;
            if fork.kept > 0 {
                super::erasures::date_all_details_by(&mut session, fork.repeated).await?;
            }
        }
        super::webhooks::keep_replays(&mut session).await?;
        for sql in [
            format!(
                "DELETE FROM posted_entries WHERE ledger >= {base_ledger} AND (ledger > {base_ledger} OR kind = 'suspense')"
            ),
            format!("DELETE FROM posted_days WHERE day >= {first_day}"),
            "DELETE FROM posted_address_blocks".into(),
            "DELETE FROM posted_events".into(),
            "DELETE FROM posted_alarms".into(),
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
        session.commit().await?;
        self.bookmark().await.map(drop)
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
