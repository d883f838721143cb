//! The task that saves posted ledgers. Each is saved exactly once, by whichever gateway first locks the head.
//!
//! One connection to PostgreSQL can do only so much, and about half of that is inserting new rows. So while much waits, saves
//! **overlap:** the next inserts its new rows on a second connection, and only then waits for the head. It goes on only if that is
//! the head which the one before was to leave.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_books::rows::Head;
use trellis_engine::{Place, Step};

use super::checksum::{Checksum, Sum};
use super::memory::Progress;
use super::putting_back::PuttingBack;
use super::save::{Save, lock_head};
use super::working::WorkingSet;
use crate::database::{Database, DatabaseError, Result};
use crate::keys::Keys;
use crate::seeds::Seeds;

/// A transaction takes no more ledgers once it has this many rows, which is about a second's work. The more it takes, the fewer
/// remittances are written twice, as pending and as ended.
const MOST_ROWS: usize = 125_000;
/// Payments wait for SQLite's one writer.
const MOST_SQLITE_ROWS: usize = 50_000;
/// Fewer wait for the save under way to end, and for more to join them.
const LEAST_OVERLAPPING_ROWS: usize = if cfg!(test) { 1 } else { 10_000 };
/// A twin that locked the head between two saves that overlap would deadlock with the second, and PostgreSQL would end one of them
/// after a second. So none overlap until this many in a row have found that no twin has saved.
const SAVES_ALONE: u32 = if cfg!(test) { 4 } else { 32 };
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct Saver {
    pub database: Database,
    pub putting_back: PuttingBack,
    pub firm: String,
    pub keys: Arc<Keys>,
    pub seeds: Arc<Seeds>,
    pub working: Arc<WorkingSet>,
    pub progress: Arc<Progress>,
}

/// A save that has locked the head, and has deleted its rows.
struct Locked {
    save: Save,
    sum: Sum,
    began: Instant,
}

impl Saver {
    pub async fn run(self) -> Infallible {
        let (mut announced, mut alone) = (0, 0);
        loop {
            self.working.until(|lag| lag.posted > announced).await;
            if let Err(error) = self.save_all(&mut alone).await {
                tracing::warn!(%error, "cannot save the books");
                alone = 0;
                self.working.forget_unsaved().await;
                self.announce();
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            announced = self.announce();
        }
    }

    /// One save, and those that overlap it. After an error, memory must start again.
    async fn save_all(&self, alone: &mut u32) -> Result<()> {
        let mut next = self.begin(alone).await?;
        while let Some(Locked { save, sum, began }) = next {
            let (step, head) = (save.unsaved.step, save.unsaved.head.clone());
            let may_overlap = *alone >= SAVES_ALONE
                && self.database.is_postgres()
                && save.unsaved.posted.erased.is_empty();
            let end = async {
                save.end(sum, &self.keys, &self.firm).await?;
                (self.progress.saving_seconds).observe(began.elapsed().as_secs_f64());
                self.working.note_saved(step, head.clone());
                self.announce();
                Ok::<_, DatabaseError>(())
            };
            let begin_next = async {
                match may_overlap {
                    true => self.begin_after(step, head.clone()).await,
                    false => Ok(None),
                }
            };
            // A failure of the second must not cut the first short.
            let (ended, begun) = tokio::join!(end, begin_next);
            next = ended.and(begun)?;
        }
        Ok(())
    }

    /// `None` if there is nothing to write.
    async fn begin(&self, alone: &mut u32) -> Result<Option<Locked>> {
        let (began, saved) = (Instant::now(), self.working.lag().saved);
        let mut session = self.putting_back.begin().await?;
        let head = lock_head(&mut session).await?;
        let most_rows = session.either(MOST_ROWS, MOST_SQLITE_ROWS);
        let taken = (self.working).with_backlog(|it| it.take_after(&head, most_rows));
        let is_own = taken.as_ref().is_some_and(|it| it.0 == saved);
        *alone = if is_own { alone.saturating_add(1) } else { 0 };
        let Some((step, ledgers)) = taken else {
            drop(session);
            self.working.meet(head, saved).await;
            return Ok(None);
        };
        if ledgers.is_empty() {
            // A twin has saved them, but only this transaction has what was put back.
            session.commit().await?;
            self.working.note_saved(step, head.into());
            return Ok(None);
        }
        // First, since it may have to count the balances as they are at that head.
        let sum = (Checksum(&self.keys).read_or_begin(&mut session, &head, &self.seeds)).await?;
        let mut save = Save::begin(session, ledgers).await?;
        save.delete().await?;
        Ok(Some(Locked { save, sum, began }))
    }

    /// While the save that ends with that `step` and the head `before` is under way.
    async fn begin_after(&self, step: Step, before: Arc<Head>) -> Result<Option<Locked>> {
        let (began, rows) = (Instant::now(), LEAST_OVERLAPPING_ROWS..MOST_ROWS);
        let ledgers = self.working.with_backlog(|it| it.take_next(step, rows));
        if ledgers.is_empty() {
            return Ok(None);
        }
        let mut save = Save::begin(self.database.transaction().await?, ledgers).await?;
        let head = lock_head(&mut save.session).await?;
        let sum = Checksum(&self.keys).read(&mut save.session, &head).await?;
        let Some(sum) = sum.filter(|_| Place::of(&head) == Place::of(&before)) else {
            let what = "books that the last save did not leave";
            return Err(DatabaseError::Unexpected(what.into()));
        };
        self.putting_back.catch_up_in(&mut save.session).await?;
        save.delete().await?;
        Ok(Some(Locked { save, sum, began }))
    }

    /// Returns the last step that is saved.
    fn announce(&self) -> Step {
        self.working.with_backlog(|it| {
            (self.progress).announce(it.saved_head(), self.database.freshness());
            it.lag().saved
        })
    }
}
