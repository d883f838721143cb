//! How far the books have come, and whether that is far enough to pay from.

use std::sync::Arc;

use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::watch;
use trellis_books::rows::{Head, Stage};

use super::loading::read_head;
use super::network::read_proven;
use super::tables::decode;
use super::{Books, Trust};
use crate::clock::{millis, now_ms};
use crate::database::{DatabaseError, Needed, Result};
use crate::error::{ApiError, ErrorCode};

/// Once its next ledger is overdue by this much, a gateway takes on nothing new.
const MAX_LAG_MS: u64 = 30_000;

impl Books {
    /// As the database has it now, even if that is behind.
    pub async fn head(&self) -> Result<Head> {
        read_head(&mut self.database.even_if_behind().read().await?).await
    }

    /// The head after each posting. Only [`Books::look`] sees it before it is saved.
    pub fn in_memory(&self) -> watch::Receiver<Arc<Head>> {
        self.working.heads()
    }

    /// Returns once the database has all that is posted now, or has failed to take it.
    pub async fn saved(&self) {
        self.working.saved().await;
    }

    pub(crate) fn saving_seconds(&self) -> Histogram {
        self.progress.saving_seconds.clone()
    }

    /// The head after each save.
    pub fn postings(&self) -> watch::Receiver<Arc<Head>> {
        self.progress.postings.subscribe()
    }

    /// Whether its ledger closed lately, by this machine's clock.
    pub fn is_recent(&self, head: &Head) -> bool {
        head.stage == Stage::Live && !self.is_overdue(head.close_time_ms)
    }

    /// Whether the ledger after one that closed at that time should have come long ago.
    pub(crate) fn is_overdue(&self, close_time_ms: u64) -> bool {
        let allowed_ms = self.rulebook().charter.ledger_ms.saturating_add(MAX_LAG_MS);
        now_ms().saturating_sub(close_time_ms) > allowed_ms
    }

    /// Whether a payment that came now could be made.
    pub async fn check_ready(&self) -> std::result::Result<(), ApiError> {
        let needed = self.database.freshness().needed();
        let mut session = self.database.even_if_behind().read().await?;
        // The name tells these queries from others in a database's log.
        let (body,): (String,) = session
            .one("SELECT body AS readiness FROM posted_head", vec![])
            .await?;
        let head: Head = decode(&body)?;
        self.check_recent(&head)?;
        // A twin keeps the books recent, but this process must send its appends itself.
        if millis(self.database.freshness().silence()) > MAX_LAG_MS {
            return Err(ErrorCode::TryLater.because("none of this gateway's `nodes` answers"));
        }
        if self.database.spare().has_failed() {
            return Err(ErrorCode::TryLater.because("this gateway cannot write its spare copy"));
        }
        match needed {
            Needed::Nothing => Ok(()),
            Needed::Ledger(ledger) if ledger <= head.last.sequence => Ok(()),
            _ => Err(DatabaseError::Behind.into()),
        }
    }

    /// The same without I/O, for a head that a guarded read gave.
    pub fn check_recent(&self, head: &Head) -> std::result::Result<(), ApiError> {
        if let Some(why) = self.why_stopped() {
            return Err(ErrorCode::Paused.because(why));
        } else if !self.is_recent(head) {
            return Err(ErrorCode::TryLater.because(
                "the gateway has not caught up with the ledger; send the same request again",
            ));
        }
        self.seed_of(head).map(drop)
    }

    /// What an operator must mend before the next ledger can be posted.
    pub fn why_stopped(&self) -> Option<String> {
        self.progress.stop.lock().clone().map(|(_, why)| why)
    }

    pub(crate) fn note_stop(&self, last: u64, why: String) {
        self.database.freshness().note_stop();
        let stop = (last, why);
        if self.progress.stop.lock().replace(stop.clone()).as_ref() != Some(&stop) {
            tracing::error!(why = stop.1, "the books have stopped");
        }
    }

    /// Where to follow from, and the newest trust map that the books have.
    pub(crate) async fn bookmark(&self) -> Result<(Arc<Head>, Trust)> {
        let (head, mut session) = self.working.newest().await?;
        let trust = self.reload_rulebook(&mut session).await?;
        let freshness = self.database.freshness();
        (self.working).with_backlog(|it| self.progress.announce(it.saved_head(), freshness));
        Ok((head, trust))
    }

    /// The same for a reader that does not exclude postings, and so must leave memory alone.
    pub(crate) async fn place(&self) -> Result<(Head, Trust)> {
        let mut session = self.database.even_if_behind().rows().await?;
        let head = read_head(&mut session).await?;
        Ok((head, read_proven(&mut session).await?.0))
    }
}
