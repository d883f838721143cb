//! A request, and the way back to whoever made it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::Instant;
use trellis_books::rows::Answered;
use trellis_books::{Asked, Decision};
use trellis_ledger::accounts::Transfer;

use crate::error::ApiError;
use crate::metrics::{Metrics, Stage};

pub struct Outcome {
    /// Never `Recorded`, `Wait` or `Behind`. A request whose append has been posted is `Done`.
    pub decision: Decision,
    /// What the posted books have under the request's idempotency key.
    pub answer: Option<Answered>,
}

/// Whoever waits for a request's outcome.
pub struct Asker {
    pub reply: oneshot::Sender<Result<Outcome, ApiError>>,
    pub transfers: Option<mpsc::UnboundedSender<Transfer>>,
    /// Whether the transfer that it initiates or authorizes has been sent in any append.
    pub has_left: Arc<AtomicBool>,
    pub _place: OwnedSemaphorePermit,
    pub stage_began: Instant,
}

pub type Job = (Asked, Asker);

pub fn end_stage(jobs: &mut [Job], stage: Stage, metrics: &Metrics) {
    let now = Instant::now();
    for (_, asker) in jobs {
        metrics.observe(stage, now - std::mem::replace(&mut asker.stage_began, now));
    }
}
