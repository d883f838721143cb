//! Each gateway tends its own spare copy, and says in the database how far that has come. An erasure waits for all that run.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use trellis_books::Text;

use super::scrubbing::{count_finished, scrub};
use crate::books::adopting::{adopt, has_unspared};
use crate::books::{Books, recalling_spares};
use crate::clock::{millis, now_ms};
use crate::database::spare::Erasure;
use crate::database::{DatabaseError, Result, Session};

const POLL: Duration = Duration::from_secs(1);
/// A gateway that has not been seen for this long erases when it is back.
const ABSENT_MS: u64 = 5_000;

impl Books {
    /// A gateway must not start without it.
    pub(crate) async fn own_spare(&self) -> Result<()> {
        self.database.spare().own().await?;
        self.spare_lost_reviews().await?;
        adopt(&self.database).await
    }

    /// For a command. Returns once a spare copy has all that commands wrote.
    pub(crate) async fn await_adoption(&self) -> Result<()> {
        while has_unspared(&self.database).await? {
            sleep(POLL / 10).await;
        }
        Ok(())
    }

    /// `name` tells this gateway from its twins.
    pub(crate) async fn tend_spare(self: Arc<Self>, name: String, most_bytes: u64) -> Infallible {
        let show_life = async {
            loop {
                report(self.note_seen(&name).await);
                sleep(POLL).await;
            }
        };
        let prune = async {
            loop {
                if self.database.spare().has_failed() {
                    report(self.own_spare().await);
                }
                report(recalling_spares::answer(&self.putting_back, &name).await);
                report(adopt(&self.database).await);
                let pruned = (self.database.spare()).prune(self.proven_time_ms(), most_bytes);
                if report(pruned.await) != Some(true) {
                    sleep(POLL).await;
                }
            }
        };
        let erase = async {
            let mut done = None;
            loop {
                done = report(self.follow_erasures(&name, done).await);
                let _ = timeout(POLL, self.erasure_finished.notified()).await;
            }
        };
        tokio::select! {
            never = show_life => never,
            never = prune => never,
            never = erase => never,
        }
    }

    /// Whether any gateway but the one with that `name` has shown life as lately as it should have.
    pub(crate) async fn has_running_twin(&self, name: &str) -> Result<bool> {
        let sql = "SELECT 1 FROM spares WHERE id <> $1 AND seen_ms > $2 LIMIT 1";
        let params = vec![name.into(), (now_ms() - millis(POLL * 3 / 2)).into()];
        let mut session = self.database.even_if_behind().read().await?;
        Ok(session.first::<()>(sql, params).await?.is_some())
    }

    async fn note_seen(&self, name: &str) -> Result<()> {
        let sql = "INSERT INTO spares (id, seen_ms, erasures) VALUES ($1, $2, 0) ON CONFLICT (id) DO UPDATE SET seen_ms = excluded.seen_ms";
        let mut session = self.database.write().await?;
        session
            .execute(sql, vec![name.into(), now_ms().into()])
            .await
    }

    /// `done` is what the last call returned.
    async fn follow_erasures(&self, name: &str, done: Option<u64>) -> Result<u64> {
        let mut session = self.database.as_saved().read().await?;
        let finished = count_finished(&mut session).await?;
        let sql = "SELECT 1 FROM spares WHERE id = $1 AND erasures = $2";
        let noted = session
            .first::<()>(sql, vec![name.into(), finished.into()])
            .await?;
        drop(session);
        if noted.is_some() && done == Some(finished) {
            return Ok(finished);
        }
        let finished = scrub(&self.putting_back).await?;
        let sql = "UPDATE spares SET erasures = $2 WHERE id = $1";
        let mut session = self.database.write().await?;
        session
            .execute(sql, vec![name.into(), finished.into()])
            .await?;
        Ok(finished)
    }

    /// Whether this gateway, or a twin that runs, has yet to carry out the customer's last finished erasure.
    pub(super) async fn is_in_a_spare(
        &self,
        session: &mut Session,
        customer: &Text,
    ) -> Result<bool> {
        let sql =
            "SELECT * FROM finished_erasures WHERE customer = $1 ORDER BY ledger DESC LIMIT 1";
        let Some::<Erasure>(last) = session.first(sql, vec![customer.as_str().into()]).await?
        else {
            return Ok(false);
        };
        let behind = format!(
            "{} AND erasures < (SELECT COUNT(*) FROM finished_erasures WHERE ledger <= {})",
            running(),
            last.ledger
        );
        Ok(!self.database.spare().has_scrubbed(&last).await? || session.has_rows(&behind).await?)
    }
}

/// SQL for the rows of the gateways that run.
fn running() -> String {
    format!("spares WHERE abs(seen_ms - {}) < {ABSENT_MS}", now_ms())
}

/// Others tell of a database that is down.
fn report<T>(outcome: Result<T>) -> Option<T> {
    match &outcome {
        Err(error @ DatabaseError::Spare(_)) => {
            tracing::warn!(%error, "cannot tend the spare copy")
        }
        Err(error) => tracing::debug!(%error, "cannot tend the spare copy yet"),
        Ok(_) => {}
    }
    outcome.ok()
}
