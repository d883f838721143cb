//! Saying that something does not exist, from books that may be behind.

use super::Books;
use crate::error::{ErrorCode, Reply};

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
}
