//! The queue that takes payments' statuses from the replica's thread to the API's, in the order that they arose.
//!
//! Waking the API's thread is a good part of what a request costs. The usual initial status is "pending", for a client
//! that is waiting for a final one and so has no use for it yet. Those are queued without waking the thread, and are
//! collected when something else does: mostly the ledger that confirms the payment.

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use trellis_ledger::Hash;
use trellis_replica::{Answer, TryLater};

/// The API's thread is woken once this many initial statuses are queued, whatever they say.
const MAX_DEFERRED: usize = 1_024;

/// What a request learns of one of its payments.
#[derive(Clone, Copy)]
pub(crate) enum StatusUpdate {
    BadSignature,
    Answer(Answer),
    /// No ledger after `as_of` can take it, but the replica no longer knows whether an earlier one did. If none did,
    /// the answer is `otherwise`.
    TooOld {
        as_of: u64,
        otherwise: Answer,
    },
}

impl StatusUpdate {
    pub fn try_later(why: TryLater) -> StatusUpdate {
        StatusUpdate::Answer(Answer::TryLater(why))
    }

    pub fn is_pending(&self) -> bool {
        matches!(self, StatusUpdate::Answer(Answer::Pending))
    }

    pub fn tells_of_ledgers(&self) -> bool {
        match self {
            StatusUpdate::BadSignature => false,
            StatusUpdate::Answer(answer) => answer.tells_of_ledgers(),
            StatusUpdate::TooOld { .. } => true,
        }
    }

    /// Whether a later ledger could make it untrue.
    pub fn can_go_stale(&self) -> bool {
        matches!(
            self,
            StatusUpdate::Answer(Answer::Pending | Answer::Unknown | Answer::TryLater(_))
        )
    }
}

/// An update for the payment at `index` in its request.
pub(crate) struct IndexedUpdate {
    pub index: u32,
    pub update: StatusUpdate,
}

/// Where the updates for one payment of one request go.
#[derive(Clone)]
pub(crate) struct Subscriber {
    /// Gets at most two updates for each of the request's payments.
    pub updates: mpsc::UnboundedSender<IndexedUpdate>,
    pub index: u32,
    /// How long it wants to wait for what follows `Pending`, if at all.
    pub waits_until: Option<Instant>,
}

impl Subscriber {
    /// Does nothing if the request has ended.
    pub fn send(&self, update: StatusUpdate) {
        let index = self.index;
        _ = self.updates.send(IndexedUpdate { index, update });
    }
}

/// What the replica said at once of a payment that was submitted, or asked about by its id.
pub(crate) struct InitialStatus {
    pub id: Hash,
    pub update: StatusUpdate,
    pub subscriber: Subscriber,
}

pub(crate) enum AnswerEvent {
    Initial {
        statuses: Vec<InitialStatus>,
        /// When they were submitted. `None` if they were only asked about.
        submitted: Option<Instant>,
    },
    /// What became of payments that were pending.
    Resolved(Vec<(Hash, Answer)>),
}

#[derive(Default)]
pub(crate) struct AnswerQueue {
    queued: Mutex<Queued>,
    wake_up: Notify,
}

#[derive(Default)]
struct Queued {
    events: Vec<AnswerEvent>,
    initial_statuses: usize,
}

impl AnswerQueue {
    pub fn push_initial(&self, statuses: Vec<InitialStatus>, submitted: Option<Instant>) {
        let mut queued = self.queued.lock();
        // A request calls `wake` when its wait is over. The clock is read under the lock, so either that call finds
        // these statuses queued, or this one finds that the wait is over.
        let now = Some(Instant::now());
        let can_wait = |status: &InitialStatus| {
            status.update.is_pending() && status.subscriber.waits_until > now
        };
        queued.initial_statuses += statuses.len();
        if queued.initial_statuses >= MAX_DEFERRED || !statuses.iter().all(can_wait) {
            self.wake();
        }
        queued.events.push(AnswerEvent::Initial {
            statuses,
            submitted,
        });
    }

    pub fn push_resolved(&self, answers: Vec<(Hash, Answer)>) {
        self.queued
            .lock()
            .events
            .push(AnswerEvent::Resolved(answers));
        self.wake();
    }

    pub fn wake(&self) {
        self.wake_up.notify_one();
    }

    /// Waits to be woken, and takes all that is queued.
    pub async fn take_all(&self) -> Vec<AnswerEvent> {
        self.wake_up.notified().await;
        std::mem::take(&mut *self.queued.lock()).events
    }
}
