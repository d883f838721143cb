//! The way of a payment from a request to its answer.
//!
//! 1. [`admission`] checks the signatures of whatever has arrived, together, and hands the good payments to the replica.
//! 2. The replica's first words, and later its last ones, reach the [`waiting`] room through one [`door`], so in order.
//! 3. The room passes each to the [`inquiry`] that asked, which turns it into what a client is told.

mod admission;
mod door;
mod inquiry;
mod reply;
#[cfg(test)]
mod tests;
mod waiting;

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use trellis_client::api::Wait;
use trellis_ledger::{Hash, Payment};
use trellis_replica::{Answer, Try, TryLater};

use self::admission::{FULL_GROUP, Pipeline, Submission};
use self::door::Door;
pub(crate) use self::inquiry::Inquiry;
use self::waiting::Waits;
use crate::api::clients::Client;
use crate::{Handle, Observer};

/// Payments that may be between their request and the replica's first word. Any more hear "try later".
const MAX_QUEUED_PAYMENTS: usize = 32_768;
/// The last places in that queue are not for retries.
const KEPT_FOR_FIRST_TRIES: usize = MAX_QUEUED_PAYMENTS / 2;

/// Where requests hand in their payments.
pub(crate) struct Desk {
    /// One for each client, by its token, so that no client's payments wait behind another's. `room` bounds them together.
    queues: Mutex<HashMap<Option<Hash>, ClientQueue>>,
    pipeline: Pipeline,
    room: Arc<Semaphore>,
    door: Arc<Door>,
    waits: Arc<Waits>,
}

#[derive(Clone)]
struct ClientQueue {
    submissions: mpsc::UnboundedSender<Submission>,
    /// The client's share of the places for all queued payments.
    room: Arc<Semaphore>,
}

impl Desk {
    /// Queues the payments for their signature checks. Those that there is no room for are told "try later".
    fn enqueue(&self, client: Option<&Arc<Client>>, mut items: Vec<Item>) {
        let refuse = |item: Item| {
            item.asker
                .tell(Word::Answer(Answer::TryLater(TryLater::Overloaded)))
        };
        if self.room.available_permits() < KEPT_FOR_FIRST_TRIES {
            items
                .extract_if(.., |item| item.which == Try::Again)
                .for_each(refuse);
        }
        let queue = self.queue_of(client.map(Arc::as_ref));
        // Each part of a long request queues by itself, so that no group is much larger than it should be.
        while !items.is_empty() {
            let rest = items.split_off(items.len().min(FULL_GROUP));
            let items = std::mem::replace(&mut items, rest);
            let places = [&queue.room, &self.room]
                .map(|room| room.clone().try_acquire_many_owned(items.len() as u32));
            let [Ok(own), Ok(shared)] = places else {
                items.into_iter().for_each(refuse);
                continue;
            };
            _ = queue.submissions.send(Submission {
                client: client.cloned(),
                items,
                places: [own, shared],
            });
        }
    }

    fn queue_of(&self, client: Option<&Client>) -> ClientQueue {
        let start = || ClientQueue {
            submissions: self.pipeline.clone().start(),
            room: Arc::new(Semaphore::new(
                MAX_QUEUED_PAYMENTS / if client.is_some() { 2 } else { 1 },
            )),
        };
        let mut queues = self.queues.lock();
        let queue = queues.entry(client.map(Client::token_sha256));
        queue.or_insert_with(start).clone()
    }

    /// How long the latest payments that this node took on waited for "confirmed".
    pub fn wait(&self) -> Option<Wait> {
        self.waits.summary()
    }
}

pub(super) fn open(handle: &Handle) -> (Desk, impl Observer + use<>) {
    let door = Arc::new(Door::default());
    let waits = waiting::start(handle.metrics(), door.clone());
    (
        Desk {
            queues: Mutex::default(),
            pipeline: Pipeline::new(handle.clone(), door.clone()),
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
