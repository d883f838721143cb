//! The transaction that saves posted ledgers. All that they change is committed with the head, so the database always has the
//! books as one ledger left them, and each ledger is saved exactly once, whichever gateway gets to it first.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::{JoinError, block_in_place, spawn_blocking};
use tokio::time::{Instant, sleep};
use trellis_books::rows::Head;

use super::checksum::Checksum;
use super::memory::Progress;
use super::putting_back::PuttingBack;
use super::tables::{decode, encode};
use super::working::{Unsaved, WorkingSet};
use super::{erasures, history, tables};
use crate::database::{Database, DatabaseError, Result, Session, tallies};
use crate::keys::Keys;

/// A transaction takes no more ledgers once it has this many rows, which is about a second's work. The more it takes, the fewer
/// remittances are written twice, as pending and as ended.
const MOST_ROWS: usize = 125_000;
/// Payments wait for SQLite's one writer.
const MOST_SQLITE_ROWS: usize = 50_000;
/// PostgreSQL's tallies grow only by a few rows for each connection. SQLite's are gathered in each save.
const STEPS_IN_A_GATHERING: u64 = 256;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub struct Saver {
    pub database: Database,
    pub putting_back: PuttingBack,
    pub firm: String,
    pub keys: Arc<Keys>,
    pub working: Arc<WorkingSet>,
    pub progress: Arc<Progress>,
}

impl Saver {
    pub async fn run(self) -> Infallible {
        let mut announced = 0;
        loop {
            self.working.until(|lag| lag.posted > announced).await;
            let began = Instant::now();
            let outcome = self.save().await;
            self.progress
                .saving_seconds
                .observe(began.elapsed().as_secs_f64());
            match &outcome {
                Ok(Some((step, head))) => self.working.note_saved(*step, head.clone()),
                Ok(None) => {}
                Err(_) => self.working.forget_unsaved().await,
            }
            announced = self.working.with_backlog(|it| {
                (self.progress).announce(it.saved_head(), self.database.freshness());
                it.lag().saved
            });
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot save the books");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    /// Returns how far the database has come, unless memory has had to start again.
    async fn save(&self) -> Result<Option<(u64, Arc<Head>)>> {
        let saved = self.working.lag().saved;
        let mut session = self.putting_back.begin().await?;
        let head = lock_head(&mut session).await?;
        let most_rows = session.either(MOST_ROWS, MOST_SQLITE_ROWS);
        let taken = (self.working).with_backlog(|it| it.take_after(&head, most_rows));
        let Some((step, ledgers)) = taken else {
            drop(session);
            self.working.meet(head, saved).await;
            return Ok(None);
        };
        let Some(unsaved) = block_in_place(|| ledgers.into_iter().reduce(Unsaved::then)) else {
            // A twin has saved them, but only this transaction has what was put back.
            session.commit().await?;
            return Ok(Some((step, head.into())));
        };
        let (saved, unsaved) = ((unsaved.step, unsaved.head.clone()), Arc::new(unsaved));
        let checksum = Checksum(&self.keys);
        let sum = checksum.read_or_begin(&mut session, &head).await?;
        let (keys, changed) = (self.keys.clone(), unsaved.clone());
        let sum = spawn_blocking(move || Checksum(&keys).follow(sum, &changed.changes.balances));
        self.write(&mut session, &unsaved).await?;
        let sum = sum.await.map_err(cut_short)?;
        checksum.write(&mut session, &unsaved.head, sum).await?;
        spawn_blocking(move || drop(unsaved));
        if !self.database.is_postgres()
            || step / STEPS_IN_A_GATHERING != saved.0 / STEPS_IN_A_GATHERING
        {
            tallies::gather(&mut session).await?;
        }
        session.commit().await?;
        Ok(Some(saved))
    }

    async fn write(&self, session: &mut Session, unsaved: &Arc<Unsaved>) -> Result<()> {
        let Unsaved {
            head,
            changes,
            posted,
            trust,
            ..
        } = &**unsaved;
        erasures::begin(session, &posted.erased).await?;
        write_rows(session, unsaved.clone()).await?;
        super::addresses::close_blocks(session, &changes.addresses).await?;
        // Before an erased customer's name is deleted as replaced, so that it is noted as erased.
        erasures::erase(session, &posted.erased).await?;
        erasures::follow_deals(
            session,
            &changes.transfers,
            &posted.erased,
            head.close_time_ms,
        )
        .await?;
        tables::follow(session, changes).await?;
        super::remittances::follow(session, posted, &self.firm).await?;
        if let Some(trust) = trust {
            let params = vec![encode(trust).as_str().into()];
            session
                .execute("UPDATE network SET trust = $1", params)
                .await?;
        }
        let params = vec![head.last.sequence.into(), encode(&**head).as_str().into()];
        session
            .execute("UPDATE posted_head SET ledger = $1, body = $2", params)
            .await
    }
}

/// Another thread encodes each statement while the database runs the one before.
async fn write_rows(session: &mut Session, unsaved: Arc<Unsaved>) -> Result<()> {
    let (sender, mut writes) = mpsc::unbounded_channel();
    let encoding = spawn_blocking(move || {
        let send = |write| _ = sender.send(write);
        tables::prepare(&unsaved.changes, &send);
        history::prepare(&unsaved.posted, &send);
    });
    while let Some(write) = writes.recv().await {
        write.run(session).await?;
    }
    encoding.await.map_err(cut_short)
}

fn cut_short(failure: JoinError) -> DatabaseError {
    DatabaseError::Unexpected(format!("a save that was cut short: {failure}"))
}

/// Excludes other transactions that save, until this one ends.
pub async fn lock_head(session: &mut Session) -> Result<Head> {
    let sql = format!(
        "SELECT body FROM posted_head {}",
        session.either("FOR UPDATE", "")
    );
    let (body,): (String,) = session.one(&sql, vec![]).await?;
    decode(&body)
}
