//! Saying that something does not exist, from books that may be behind.

use std::time::Duration;

use super::Books;
use crate::clock::now_ms;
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

    /// Returns once the books have a ledger that closed since it was called. It wakes a resting network.
    pub async fn await_the_present(&self) -> Reply<()> {
        let (asked_ms, mut postings) = (now_ms(), self.postings());
        self.progress.ledger_wanted.notify_one();
        let posted = postings.wait_for(|head| head.close_time_ms >= asked_ms);
        if tokio::time::timeout(NEXT_LEDGER_TIME, posted)
            .await
            .is_err()
        {
            return Err(DatabaseError::Behind.into());
        }
        Ok(())
    }

    pub(crate) async fn until_a_ledger_is_wanted(&self) {
        self.progress.ledger_wanted.notified().await;
    }
}
