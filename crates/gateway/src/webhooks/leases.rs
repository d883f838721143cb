//! The runs of events that this gateway is delivering. A lease is short and renewed, so that those of a gateway which has
//! died are soon sent by another.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;

use super::fates::Fates;
use crate::books::{Books, Leased};
use crate::clock::{millis, now_ms};
use crate::database::Result;

pub const LEASE_TIME: Duration = Duration::from_millis(2_500);
const RENEW_EVERY: Duration = Duration::from_millis(500);

pub struct Leases {
    books: Arc<Books>,
    /// By their ids. It is locked for each transaction, so webhooks take only one of the connections that write.
    held: Mutex<HashSet<String>>,
}

impl Leases {
    pub fn new(books: Arc<Books>) -> Leases {
        let held = Mutex::default();
        Leases { books, held }
    }

    /// See [`Books::lease_webhooks`].
    pub async fn take(&self, most_events: usize) -> Result<Leased> {
        let mut held = self.held.lock().await;
        let mut leased = self
            .books
            .lease_webhooks(now_ms(), end_ms(), most_events)
            .await?;
        // A slow database lets this gateway's own leases run out. Only a replay begins at the first attempt again.
        leased
            .runs
            .retain(|it| held.insert(it.id.clone()) || it.attempts == 1);
        Ok(leased)
    }

    /// Keeps noting the `fates` of a round until all its calls have ended.
    pub async fn hold(&self, fates: &Fates) {
        while timeout(RENEW_EVERY, fates.all_ended.notified())
            .await
            .is_err()
        {
            // If this fails, the events may come twice.
            let _ = self.note(fates).await;
        }
        if let Err(error) = self.note(fates).await {
            tracing::warn!(%error, "cannot note which webhooks were taken, so they will come again");
            let mut held = self.held.lock().await;
            fates
                .snapshot()
                .leased()
                .iter()
                .for_each(|(run, _)| _ = held.remove(&run.id));
        }
    }

    /// Notes the fates that have come since the last time, and renews the leases of the other events.
    pub async fn note(&self, fates: &Fates) -> Result<()> {
        let mut held = self.held.lock().await;
        let snapshot = fates.snapshot();
        let runs = snapshot.leased();
        self.books.note_webhooks(&runs, now_ms(), end_ms()).await?;
        snapshot.mark_noted();
        runs.iter().for_each(|(run, _)| _ = held.remove(&run.id));
        held.extend(fates.snapshot().leased().into_iter().map(|(run, _)| run.id));
        Ok(())
    }
}

fn end_ms() -> u64 {
    now_ms() + millis(LEASE_TIME)
}
