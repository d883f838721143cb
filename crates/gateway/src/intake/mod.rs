//! The writer's loop.

use tokio::sync::mpsc;
use tokio::time::Instant;
use trellis_books::rows::Answered;
use trellis_books::{Decision, Request};
use trellis_ledger::accounts::Transfer;

use crate::error::ApiError;

pub struct Outcome {
    /// Never `Recorded` or `Wait`. A request whose append has been posted is `Done`.
    pub decision: Decision,
    /// What the posted books have under the request's idempotency key.
    pub answer: Option<Answered>,
}

#[derive(Clone)]
pub struct Intake {}

impl Intake {
    pub async fn ask(&self, _request: Request, _deadline: Instant) -> Result<Outcome, ApiError> {
        todo!()
    }

    pub async fn ask_telling(
        &self,
        _request: Request,
        _deadline: Instant,
        _transfers: mpsc::UnboundedSender<Transfer>,
    ) -> Result<Outcome, ApiError> {
        todo!()
    }
}
