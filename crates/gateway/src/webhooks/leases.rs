//! The runs of events that this gateway is delivering. A lease is short and renewed, so that those of a gateway which has
//! died are soon sent by another.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::books::{Books, Fate, Leased, Run};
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

    /// Renews the leases of the runs `ids` until `delivery` gives their events' fates, and then notes those.
    pub async fn hold(
        &self,
        ids: Vec<String>,
        delivery: impl Future<Output = Vec<(Run, Vec<Fate>)>>,
    ) -> Result<()> {
        let mut delivery = std::pin::pin!(delivery);
        loop {
            let fates = timeout(RENEW_EVERY, &mut delivery).await;
            let mut held = self.held.lock().await;
            if let Ok(fates) = fates {
                ids.iter().for_each(|id| _ = held.remove(id));
                return self.books.finish_webhooks(&fates, now_ms()).await;
            }
            // If this fails, the events may come twice.
            let _ = self.books.renew_webhooks(&ids, end_ms()).await;
        }
    }
}

fn end_ms() -> u64 {
    now_ms() + millis(LEASE_TIME)
}
