//! Holding the balances to their checksum, and giving one to books of an older release.
//!
//! A forger could delete the checksum, so that the books seem older. The spare copy therefore notes since when they have had one.

use trellis_books::DAY_MS;
use trellis_books::rows::Head;

use super::checksum::Checksum;
use super::saving::lock_head;
use super::{Books, read_head};
use crate::database::{Result, Session};

const NOTE: &str = "first checksum";
/// For this long after the first checksum, a twin of an older release may still save without one.
const UPGRADE_MS: u64 = DAY_MS;

impl Books {
    /// For a gateway that starts.
    pub(crate) async fn begin_checksum(&self) -> Result<()> {
        let (spare, mut session) = (
            self.database.spare(),
            self.database.even_if_behind().read().await?,
        );
        let head = read_head(&mut session).await?;
        let has_one = Checksum(&self.keys)
            .read(&mut session, &head)
            .await?
            .is_some();
        drop(session);
        if !has_one {
            let mut session = self.database.transaction().await?.without_haste().await?;
            self.add_checksum(&mut session).await?;
            session.commit().await?;
        }
        if spare.notes(NOTE).await.is_empty() {
            let since_ms = crate::clock::now_ms().max(head.close_time_ms);
            spare
                .note(NOTE, &[(String::new(), since_ms as i64)].into())
                .await?;
        }
        Ok(())
    }

    /// Takes the balances for right, if an older release may have saved them. A command does not, since it may lack the note.
    pub(super) async fn add_checksum(&self, session: &mut Session) -> Result<()> {
        let (checksum, head) = (Checksum(&self.keys), lock_head(session).await?);
        if self.database.spare().is_own()
            && checksum.read(session, &head).await?.is_none()
            && self.may_lack_checksum(&head).await
        {
            tracing::info!(
                ledger = head.last.sequence,
                "the balances get their first checksum"
            );
            let sum = checksum.count(session).await?;
            checksum.write(session, &head, sum).await?;
        }
        Ok(())
    }

    /// Whether anything but posting has changed a balance, or taken their checksum away. It reads them all.
    pub async fn has_forged_balances(&self) -> Result<bool> {
        let (checksum, mut session) = (Checksum(&self.keys), self.database.snapshot().await?);
        let head = read_head(&mut session).await?;
        Ok(match checksum.read(&mut session, &head).await? {
            Some(sum) => sum != checksum.count(&mut session).await?,
            None => !self.may_lack_checksum(&head).await,
        })
    }

    async fn may_lack_checksum(&self, head: &Head) -> bool {
        let first = self.database.spare().notes(NOTE).await;
        first
            .values()
            .all(|it| head.close_time_ms < it.unsigned_abs() + UPGRADE_MS)
    }
}
