//! Clears away the announcements that were never paid, in steps so small that no payment waits for one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use crate::books::Books;

const PAUSE: Duration = Duration::from_secs(1);

pub async fn forget_lapsed(books: Arc<Books>) -> Infallible {
    loop {
        match books.forget_some_lapsed().await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot forget the announcements that have lapsed")
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}
