//! Where requests hand in their payments, to have their signatures checked and be passed to the replica.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use trellis_ledger::Hash;
use trellis_replica::{Try, TryLater};

use super::clients::Client;
use super::signature_checks::{FULL_GROUP, Pipeline, Submission};
use crate::answer_queue::StatusUpdate;
use crate::command::{QueuePlaces, QueuedPayment};
use crate::handle::Handle;

/// Payments that have been received and that the replica has not yet seen. Any more are told "try later".
const MAX_QUEUED_PAYMENTS: usize = 32_768;
/// The last places in the queue are not for retries.
const KEPT_FOR_FIRST_TRIES: usize = MAX_QUEUED_PAYMENTS / 2;

pub(crate) struct SubmitQueue {
    /// One for each client, by its token, so that no client's payments wait behind another's.
    queues: Mutex<HashMap<Option<Hash>, ClientQueue>>,
    /// Places for all clients' payments together.
    room: Arc<Semaphore>,
    /// A copy of it is started for each client.
    pipeline: Pipeline,
}

#[derive(Clone)]
struct ClientQueue {
    submissions: mpsc::UnboundedSender<Submission>,
    /// The client's share of the places.
    room: Arc<Semaphore>,
}

impl SubmitQueue {
    pub fn new(handle: Handle) -> SubmitQueue {
        SubmitQueue {
            queues: Mutex::default(),
            room: Arc::new(Semaphore::new(MAX_QUEUED_PAYMENTS)),
            pipeline: Pipeline::new(handle),
        }
    }

    /// Payments that there is no room for are told "try later". Returns whether all found room.
    pub fn push(&self, client: Option<&Arc<Client>>, mut payments: Vec<QueuedPayment>) -> bool {
        let mut all_fit = true;
        let mut refuse = |queued: QueuedPayment| {
            all_fit = false;
            queued
                .subscriber
                .send(StatusUpdate::try_later(TryLater::Overloaded))
        };
        if self.room.available_permits() < KEPT_FOR_FIRST_TRIES {
            let retries = payments.extract_if(.., |queued| queued.attempt == Try::Again);
            retries.for_each(&mut refuse);
        }
        let queue = self.queue_of(client.map(Arc::as_ref));
        // Each part of a long request queues by itself, so that no group is much larger than it should be.
        while !payments.is_empty() {
            let rest = payments.split_off(payments.len().min(FULL_GROUP));
            let payments = std::mem::replace(&mut payments, rest);
            let places = [&queue.room, &self.room]
                .map(|room| room.clone().try_acquire_many_owned(payments.len() as u32));
            let [Ok(own), Ok(shared)] = places else {
                payments.into_iter().for_each(&mut refuse);
                continue;
            };
            _ = queue.submissions.send(Submission {
                client: client.cloned(),
                payments,
                places: QueuePlaces { own, shared },
            });
        }
        all_fit
    }

    fn queue_of(&self, client: Option<&Client>) -> ClientQueue {
        let share = MAX_QUEUED_PAYMENTS / if client.is_some() { 2 } else { 1 };
        let start = || ClientQueue {
            submissions: self.pipeline.clone().start(),
            room: Arc::new(Semaphore::new(share)),
        };
        let mut queues = self.queues.lock();
        let queue = queues.entry(client.map(Client::token_sha256));
        queue.or_insert_with(start).clone()
    }
}
