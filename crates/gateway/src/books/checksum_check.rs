//! Holding the balances to their checksum, and giving one to books of an older release.
//!
//! A forger could delete the checksum, so that the books seem older. The spare copy therefore notes since when they have had one,
//! and each checksum says at which close time it was begun.

use trellis_books::DAY_MS;
use trellis_books::rows::Head;

use super::checksum::{Checksum, NEVER, Sum, beginning_ms};
use super::save::lock_head;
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
            let (checksum, head) = (Checksum(&self.keys), lock_head(&mut session).await?);
            let sum = checksum
                .read_or_begin(&mut session, &head, &self.seeds)
                .await?;
            checksum.write(&mut session, &head, sum).await?;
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

    /// Whether anything but posting has changed a balance, or taken their checksum away. It reads them all.
    pub async fn has_forged_balances(&self) -> Result<bool> {
        let (checksum, mut session) = (Checksum(&self.keys), self.database.snapshot().await?);
        let head = read_head(&mut session).await?;
        Ok(match checksum.read(&mut session, &head).await? {
            Some(_) => self.true_checksum(&mut session, &head).await?.is_none(),
            None => {
                !self
                    .may_lack_checksum(beginning_ms(&head, &self.seeds))
                    .await
            }
        })
    }

    /// That of the books, if they have one and all balances match it.
    pub(super) async fn true_checksum(
        &self,
        session: &mut Session,
        head: &Head,
    ) -> Result<Option<Sum>> {
        let checksum = Checksum(&self.keys);
        let Some(sum) = checksum.read(session, head).await? else {
            return Ok(None);
        };
        let is_true = self.may_lack_checksum(sum.since_ms).await
            && sum.value == checksum.count(session).await?;
        Ok(is_true.then_some(sum))
    }

    async fn may_lack_checksum(&self, close_time_ms: u64) -> bool {
        let first = self.database.spare().notes(NOTE).await;
        close_time_ms != NEVER
            && first
                .values()
                .all(|it| close_time_ms < it.unsigned_abs() + UPGRADE_MS)
    }
}
