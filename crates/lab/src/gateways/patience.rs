//! Waiting for something that should soon be so.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Longer than a transfer that nobody finishes stays open.
pub const PATIENCE: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(100);

/// Tries until it succeeds, or returns its last error.
pub async fn eventually<T, Attempt: Future<Output = anyhow::Result<T>>>(
    attempt: impl Fn() -> Attempt,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}
