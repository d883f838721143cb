//! How long an operator's command waits before it says what is wrong.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::error::SetupError;

/// A command gives up if the books get no ledger for this long, beyond the network's own gap between ledgers.
pub const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

/// Tries again for a while, if the failure is one that may pass.
pub async fn persist<T>(attempt: impl AsyncFn() -> Result<T, SetupError>) -> Result<T, SetupError> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(error) if error.may_retry() && Instant::now() < deadline => {
                sleep(PAUSE_AFTER_FAILURE).await
            }
            outcome => return outcome,
        }
    }
}
