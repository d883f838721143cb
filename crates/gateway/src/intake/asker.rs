//! The way back to whoever has made a request.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use tokio::sync::{mpsc, oneshot};
use trellis_engine::{Outcome, SentTransfer, Unanswered};

use crate::metrics::{Metrics, Stage};

pub struct Asker {
    pub reply: oneshot::Sender<Result<Outcome, Unanswered>>,
    pub listener: Option<Listener>,
    pub metrics: Arc<Metrics>,
    pub is_order: bool,
    pub times: Times,
}

pub struct Listener {
    pub transfers: mpsc::UnboundedSender<SentTransfer>,
    /// Whether the transfer that it initiates or authorizes has been sent in any append.
    pub has_left: Arc<AtomicBool>,
}

/// When each stage began.
pub struct Times {
    came: Instant,
    read: Option<Instant>,
    sent: Option<Instant>,
}

impl Times {
    pub fn new() -> Times {
        let (came, read, sent) = (Instant::now(), None, None);
        Times { came, read, sent }
    }

    fn report(&self, metrics: &Metrics) {
        let Some(read) = self.read else { return };
        metrics.observe(Stage::Read, read - self.came);
        let Some(sent) = self.sent else { return };
        metrics.observe(Stage::Decide, sent - read);
        metrics.observe(Stage::Ledger, sent.elapsed());
    }
}

impl trellis_engine::Asker for Asker {
    fn is_waiting(&self) -> bool {
        !self.reply.is_closed()
    }

    fn note_read(&mut self) {
        self.times.read = Some(Instant::now());
    }

    fn note_sent(&mut self, transfer: Option<SentTransfer>) {
        self.times.sent = Some(Instant::now());
        self.metrics.payments_signed.inc_by(self.is_order.into());
        if let Some((listener, transfer)) = self.listener.as_ref().zip(transfer) {
            listener.has_left.store(true, Ordering::SeqCst);
            let _ = listener.transfers.send(transfer);
        }
    }

    fn end(self: Box<Self>, outcome: Result<Outcome, Unanswered>) {
        self.times.report(&self.metrics);
        let _ = self.reply.send(outcome);
    }
}
