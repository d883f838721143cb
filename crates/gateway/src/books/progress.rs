//! How far the books have come, and whether that is far enough to answer from.

use std::sync::Arc;

use tokio::sync::watch;
use trellis_books::rows::{Head, Stage};

use super::Books;
use super::tables::decode;
use crate::clock::now_ms;
use crate::database::{Result, Session};
use crate::error::{ApiError, ErrorCode};

pub struct Progress {
    postings: watch::Sender<Arc<Head>>,
}

impl Progress {
    pub fn new(head: Head) -> Progress {
        Progress {
            postings: watch::Sender::new(head.into()),
        }
    }
}

impl Books {
    /// As the database has it now, even if that is behind.
    pub async fn head(&self) -> Result<Head> {
        read_head(&mut self.database.read().await?).await
    }

    /// The head after each posting, once that has been committed.
    pub fn postings(&self) -> watch::Receiver<Arc<Head>> {
        self.progress.postings.subscribe()
    }

    /// Whether its ledger closed lately, by this machine's clock.
    pub fn is_recent(&self, head: &Head) -> bool {
        head.stage == Stage::Live && head.close_time_ms + self.lifetime_ms() / 2 >= now_ms()
    }

    /// Whether a payment that came now could be made.
    pub async fn check_ready(&self) -> std::result::Result<(), ApiError> {
        let is_recent = self.is_recent(&self.head().await?);
        is_recent
            .then_some(())
            .ok_or_else(|| ErrorCode::TryLater.because("the books are behind"))
    }
}

pub async fn read_head(session: &mut Session) -> Result<Head> {
    let (body,): (String,) = session.one("SELECT body FROM posted_head", vec![]).await?;
    decode(&body)
}
