//! The sender makes a partner's "no" final. It takes no record here, so nothing would show that it came from books that are behind.

use std::time::Duration;

use tokio::time::Instant;
use trellis_books::{Decision, Grounds};

use crate::error::Reply;
use crate::intake::Intake;
use crate::orders::unrecorded;

const PATIENCE: Duration = Duration::from_secs(6);

/// The moment at which a question came.
pub struct Present<'a> {
    pub intake: &'a Intake,
    pub grounds: &'a Grounds,
    /// From before the `grounds` were made.
    pub came: Instant,
}

impl Present<'_> {
    /// Returns once the books have every ledger that had closed by then.
    pub async fn reach(&self) -> Reply<()> {
        let caught_up = (self.intake).await_the_present(self.grounds, Instant::now() + PATIENCE);
        match caught_up.await? {
            Decision::Done => Ok(()),
            decision => Err(unrecorded(decision)),
        }
    }
}
