//! Saying that something does not exist, from books that may be behind.

use std::time::Duration;

use super::Books;
use crate::database::DatabaseError;
use crate::error::{ErrorCode, Reply};

const NEXT_LEDGER_TIME: Duration = Duration::from_secs(10);

impl Books {
    /// A back end gives up a request that gets `not_found`, though another copy of the gateway may just have told it of that very
    /// thing. So the answer stands only if it is the same after a ledger that closed since the request came.
    pub async fn find_in_the_present<T, F: Future<Output = Reply<T>>>(
        &self,
        find: impl Fn() -> F,
    ) -> Reply<T> {
        match find().await {
            Err(error) if error.code == ErrorCode::NotFound => {}
            found => return found,
        }
        self.await_the_present().await?;
        find().await
    }

    /// Returns once the books, and their tables, have every ledger that had closed when it was called. No clock can tell that, so
    /// it takes an append, which also wakes a resting network.
    pub async fn await_the_present(&self) -> Reply<()> {
        let present = async {
            self.working.catch_up().await?;
            let (ledger, mut saves) = (self.working.head().last.sequence, self.postings());
            let _ = saves.wait_for(|head| head.last.sequence >= ledger).await;
            Ok(())
        };
        let present = tokio::time::timeout(NEXT_LEDGER_TIME, present).await;
        present.map_err(|_| DatabaseError::Behind)?
    }
}
