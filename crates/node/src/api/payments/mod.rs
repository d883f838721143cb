//! The way of a payment from a request to its answer.
//!
//! 1. [`admission`] checks the signatures of whatever has arrived, together, and hands the good payments to the replica.
//! 2. The replica's first words, and later its last ones, reach the [`waiting`] room through one [`door`], so in order.
//! 3. The room passes each to the [`inquiry`] that asked, which turns it into what a client is told.

mod admission;
mod door;
mod habits;
mod inquiry;
mod reply;
#[cfg(test)]
mod tests;
mod waiting;

use std::sync::Arc;

use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use trellis_client::api::Wait;
use trellis_ledger::{Hash, Payment};
use trellis_replica::{Answer, Try};

use self::door::Door;
pub(crate) use self::habits::Habits;
pub(crate) use self::inquiry::Inquiry;
use self::waiting::Waits;
use crate::{Handle, Observer};

/// Payments that may be between their request and the replica's first word. Any more hear "try later".
const MAX_QUEUED_PAYMENTS: usize = 32_768;
/// The last places in that queue are not for retries.
const KEPT_FOR_FIRST_TRIES: usize = MAX_QUEUED_PAYMENTS / 2;

/// Where requests hand in their payments.
pub(crate) struct Desk {
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<admission::Submission>,
    room: Arc<Semaphore>,
    door: Arc<Door>,
    waits: Arc<Waits>,
}

impl Desk {
    /// How long the latest payments that this node took on waited for "confirmed".
    pub fn wait(&self) -> Option<Wait> {
        self.waits.summary()
    }
}

pub(super) fn open(handle: &Handle) -> (Desk, impl Observer + use<>) {
    let door = Arc::new(Door::default());
    let waits = waiting::start(handle.metrics(), door.clone());
    let queue = admission::start(handle.clone(), door.clone());
    (
        Desk {
            queue,
            room: Arc::new(Semaphore::new(MAX_QUEUED_PAYMENTS)),
            door: door.clone(),
            waits,
        },
        door,
    )
}

/// One payment of one inquiry.
#[derive(Clone)]
struct Asker {
    /// Gets at most two words for each of the inquiry's payments.
    words: mpsc::UnboundedSender<(u32, Word)>,
    index: u32,
    /// For how long it wants the last word after `Pending`, if at all.
    waits_until: Option<Instant>,
}

impl Asker {
    /// An inquiry that has ended no longer listens, which is its right.
    fn tell(&self, word: Word) {
        _ = self.words.send((self.index, word));
    }
}

#[derive(Clone, Copy)]
enum Word {
    BadSignature,
    Answer(Answer),
    /// No ledger after `as_of` can take it, but the replica no longer knows whether an earlier one did. If none did,
    /// the answer is `otherwise`.
    TooOld {
        as_of: u64,
        otherwise: Answer,
    },
}

impl Word {
    fn is_pending(&self) -> bool {
        matches!(self, Word::Answer(Answer::Pending))
    }

    fn can_go_stale(&self) -> bool {
        matches!(
            self,
            Word::Answer(Answer::Pending | Answer::Unknown | Answer::TryLater(_))
        )
    }
}

struct Item {
    asker: Asker,
    id: Hash,
    /// It may keep its whole request in memory.
    payment: Payment,
    which: Try,
}
