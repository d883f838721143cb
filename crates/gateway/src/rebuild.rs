//! Rebuilds books whose last ledgers a restart of the network has given up.

use crate::SetupError;
use crate::books::Lost;
use crate::config::Config;
use crate::service::{Engine, open};

/// Posts all ledgers since the account's opening again, and then calls `tell`. If it is cut short, it can be run again.
pub async fn rebuild(config: &Config, tell: impl FnOnce(Lost)) -> Result<(), SetupError> {
    let (books, _) = open(config).await?;
    books.start_over().await?;
    let engine = Engine::start(config).await?;
    while engine.books.check_ready().await.is_err() {
        if let Some(why) = engine.books.why_stopped() {
            return Err(SetupError::Config(why));
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    Ok(engine.books.report_lost(tell).await?)
}
