//! The rows of the books, for whoever has their keys.

use tokio::time::{Instant, timeout_at};
use trellis_books::rows::Answered;
use trellis_books::{Books as Rows, Id};

use super::Books;
use crate::error::ApiError;

impl Books {
    /// Runs `find` on one consistent read. A row reads as absent until it is loaded, and only the last run counts.
    pub async fn look<T: Send + 'static>(
        &self,
        find: impl FnMut(&mut Rows) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        self.working.look(find).await
    }

    /// Whether no ledger has closed for 3 s. The network may only be resting.
    pub fn is_stalled(&self) -> bool {
        crate::clock::now_ms().saturating_sub(self.working.head().close_time_ms) > 3_000
    }

    /// The time by which anything is deleted for its age. It is the last ledger's at most, so a clock that is ahead deletes nothing.
    pub fn proven_time_ms(&self) -> u64 {
        crate::clock::now_ms().min(self.working.head().close_time_ms)
    }

    /// The answer under `id` once it is not pending, or as it is at the `deadline`.
    pub async fn settled(&self, id: Id, deadline: Instant) -> Result<Option<Answered>, ApiError> {
        let found = self.look(move |rows| rows.tables.answers.get(&id).cloned());
        match found.await? {
            Some(it) if it.answer.is_pending() => self.settled_from(it, deadline).await,
            found => Ok(found),
        }
    }

    /// The same for one that has just been read, and is `pending`.
    pub async fn settled_from(
        &self,
        pending: Answered,
        deadline: Instant,
    ) -> Result<Option<Answered>, ApiError> {
        let settled = timeout_at(deadline, self.working.watch(pending.id));
        settled.await.unwrap_or(Ok(Some(pending)))
    }
}
