//! Where requests hand in their payments, to have their signatures checked and be passed to the replica.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use trellis_ledger::Hash;
use trellis_replica::{Try, TryLater};

use super::budget::kept_among;
use super::clients::Client;
use super::signature_checks::{FULL_SUBMISSION, Pipeline, Submission};
use crate::answer_queue::StatusUpdate;
use crate::command::{QueuePlaces, QueuedPayment};
use crate::handle::Handle;

/// Payments that have been received and that the replica has not yet seen. Any more are told "try later".
const MAX_QUEUED_PAYMENTS: usize = 32_768;
/// The last places in the queue are not for retries, beyond the part that is kept for each client.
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
    room: Room,
}

/// One client's view of the places. It may have half of them, unless the node has no tokens. As with the other budgets,
/// the last quarter is kept for clients that hold no more than an equal part of it.
#[derive(Clone)]
struct Room {
    own: Arc<Semaphore>,
    share: usize,
    all: Arc<Semaphore>,
}

impl Room {
    fn new(all: Arc<Semaphore>, has_token: bool) -> Room {
        let share = MAX_QUEUED_PAYMENTS / if has_token { 2 } else { 1 };
        let own = Arc::new(Semaphore::new(share));
        Room { own, share, all }
    }

    /// Whether so many more would still be within the part that is kept for one of so many clients.
    fn is_kept(&self, more: usize, clients: usize) -> bool {
        let held = self.share - self.own.available_permits();
        held + more <= kept_among(clients, MAX_QUEUED_PAYMENTS) / clients
    }

    fn takes_retries(&self, count: usize, clients: usize) -> bool {
        self.all.available_permits() >= KEPT_FOR_FIRST_TRIES || self.is_kept(count, clients)
    }

    fn take(&self, count: usize, clients: usize) -> Option<QueuePlaces> {
        let kept = kept_among(clients, MAX_QUEUED_PAYMENTS);
        if self.all.available_permits() < kept + count && !self.is_kept(count, clients) {
            return None;
        }
        let take = |room: &Arc<Semaphore>| room.clone().try_acquire_many_owned(count as u32).ok();
        let (own, shared) = take(&self.own).zip(take(&self.all))?;
        Some(QueuePlaces { own, shared })
    }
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
        let queue = self.queue_of(client.map(Arc::as_ref));
        let clients = client.map_or(1, |client| client.among);
        if !queue.room.takes_retries(payments.len(), clients) {
            let retries = payments.extract_if(.., |queued| queued.attempt == Try::Again);
            retries.for_each(&mut refuse);
        }
        // Each part of a long request queues by itself, so that no group is much larger than it should be.
        while !payments.is_empty() {
            let rest = payments.split_off(payments.len().min(FULL_SUBMISSION));
            let payments = std::mem::replace(&mut payments, rest);
            let Some(places) = queue.room.take(payments.len(), clients) else {
                payments.into_iter().for_each(&mut refuse);
                continue;
            };
            _ = queue.submissions.send(Submission {
                client: client.cloned(),
                payments,
                places,
            });
        }
        all_fit
    }

    fn queue_of(&self, client: Option<&Client>) -> ClientQueue {
        let start = || ClientQueue {
            submissions: self.pipeline.clone().start(),
            room: Room::new(self.room.clone(), client.is_some()),
        };
        let mut queues = self.queues.lock();
        let queue = queues.entry(client.map(Client::token_sha256));
        queue.or_insert_with(start).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_queue_all_they_can_leave_the_last_one_its_part_even_for_retries() {
        for clients in 3..10 {
            let all = Arc::new(Semaphore::new(MAX_QUEUED_PAYMENTS));
            let take_all = |_| {
                let room = Room::new(all.clone(), true);
                Vec::from_iter(std::iter::from_fn(|| room.take(1, clients)))
            };
            let _taken = Vec::from_iter((1..clients).map(take_all));
            let (last, part) = (Room::new(all, true), MAX_QUEUED_PAYMENTS / 4 / clients);
            assert!(last.takes_retries(part, clients) && !last.takes_retries(part + 1, clients));
            assert!(last.take(part, clients).is_some());
        }
    }
}
