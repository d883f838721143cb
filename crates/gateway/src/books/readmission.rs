//! Admitting the database again, after it was replaced under a running gateway.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Books;
use super::admission::{inspect, is_admitted, renew, setup_transaction};
use super::whose::Whose;
use crate::database::schema::{self, Contents};
use crate::database::{DatabaseError, Result};

/// A database that has had no tables for this long is not about to be restored.
const EMPTY_TIME: Duration = Duration::from_secs(10);
const PAUSE_BETWEEN_CHECKS: Duration = Duration::from_millis(200);
impl Books {
    /// Checks the database whenever a transaction has found that it is not admitted.
    pub(crate) async fn keep_admitted(&self) -> Infallible {
        let guard = self.database.guard();
        loop {
            guard.until_in_doubt().await;
            let mut empty_since = None;
            loop {
                let began = Instant::now();
                let why = match self.admit_again(&mut empty_since).await {
                    Ok(()) => break,
                    Err(DatabaseError::NotWhole(why)) => why,
                    Err(error) => error.to_string(),
                };
                if guard.note(Some(why.clone())) {
                    tracing::error!(error = %DatabaseError::NotWhole(why), "the books wait");
                }
                sleep(PAUSE_BETWEEN_CHECKS + began.elapsed()).await;
            }
            tracing::info!("the database has been checked, and is whole");
            guard.note(None);
        }
    }

    pub(super) async fn admit_again(&self, empty_since: &mut Option<Instant>) -> Result<()> {
        let (database, since) = (&self.database, empty_since.take());
        let mut session = setup_transaction(database).await?.without_haste().await?;
        if is_admitted(database, &mut session).await? {
            return Ok(());
        } else if inspect(database, &mut session).await? == Contents::Nothing {
            let whose = Whose {
                network: self.network,
                firm: &self.firm,
                keys: &self.keys,
            };
            whose.refuse_second_books(&mut session).await?;
            if empty_since
                .insert(since.unwrap_or_else(Instant::now))
                .elapsed()
                < EMPTY_TIME
            {
                return schema::lacks("it has no tables".into());
            }
            tracing::warn!(
                "the database has been emptied, so the books are rebuilt from the ledger"
            );
        }
        renew(database, &mut session).await?;
        self.found_again(&mut session).await?;
        database.commit_admission(session).await
    }
}
