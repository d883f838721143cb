//! Checks the signatures and reads the inputs of each batch, off the replica's thread and below it in priority.
//! [`CheckQueue`] decides what is checked when.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use trellis_ledger::trust::Roster;
use trellis_ledger::{Batch, Hash, check_payments};
use trellis_replica::{CheckQueue, History, Input, mark_funded};

use crate::clock::Clock;
use crate::inbox::{Inbox, Item};
use crate::threads::{Priority, Thread};

const MAX_WORKERS: usize = 8;

pub(crate) struct Checker {
    shared: Arc<Shared>,
    _workers: Vec<Thread>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    /// One for each worker.
    woken: [Condvar; MAX_WORKERS],
    clock: Clock,
}

#[derive(Default)]
struct Queue {
    checks: CheckQueue,
    stopped: bool,
    /// The workers that are waiting. The last to finish is woken first, since its memory is the warmest, and so a light
    /// load touches the memory of one worker only.
    idle: Vec<usize>,
}

impl Checker {
    pub fn start(
        network: Hash,
        history: &Arc<dyn History>,
        inbox: &Arc<Inbox>,
    ) -> io::Result<Checker> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut checker = Checker {
            shared: Arc::default(),
            _workers: Vec::new(),
        };
        for worker in 0..cores.min(MAX_WORKERS) {
            let (shared, history, inbox) = (checker.shared.clone(), history.clone(), inbox.clone());
            let work = move || shared.work(worker, &network, &*history, &inbox);
            checker
                ._workers
                .push(Thread::spawn("checker", Priority::Checks, work)?);
        }
        Ok(checker)
    }

    pub fn check(&self, batch: Batch) {
        let now_ms = self.shared.clock.steady_ms();
        self.shared.change(|checks| checks.push(now_ms, batch));
    }

    pub fn follow(&self, roster: Arc<Roster>) {
        self.shared.change(|checks| checks.follow(roster));
    }

    pub fn check_first(&self, batches: &BTreeSet<Hash>) {
        self.shared.change(|checks| checks.check_first(batches));
    }

    pub fn drop_checks(&self, batches: &BTreeSet<Hash>) {
        self.shared.change(|checks| drop(checks.take_out(batches)));
    }

    pub fn hurry(&self) {
        self.shared.change(CheckQueue::hurry);
    }

    /// When to call [`Checker::hurry`] if nothing else does. The replica's thread keeps this time, since it has a
    /// timer running anyway, and so a worker is never woken just to set one.
    pub fn deadline(&self) -> Option<Instant> {
        let due_ms = self.shared.queue.lock().checks.deadline_ms();
        due_ms.map(|ms| self.shared.clock.instant(ms))
    }
}

impl Shared {
    fn change(&self, change: impl FnOnce(&mut CheckQueue)) {
        let mut queue = self.queue.lock();
        let was_ready = queue.checks.is_ready();
        change(&mut queue.checks);
        if queue.checks.is_ready() && !was_ready {
            self.wake_one(&mut queue);
        }
    }

    fn work(&self, worker: usize, network: &Hash, history: &dyn History, inbox: &Inbox) {
        while let Some(groups) = self.next_groups(worker) {
            for group in groups {
                self.check(&group, network, history, inbox);
            }
        }
    }

    fn check(&self, group: &[Batch], network: &Hash, history: &dyn History, inbox: &Inbox) {
        let payments = Vec::from_iter(group.iter().flat_map(Batch::payments));
        let mut checked = check_payments(network, &payments);
        mark_funded(history, &payments, &mut checked);
        let (mut checked, now_ms) = (checked.into_iter(), self.clock.steady_ms());
        for batch in group {
            let checked = Vec::from_iter(checked.by_ref().take(batch.payment_count()));
            self.queue.lock().checks.on_checked(now_ms, batch, &checked);
            let batch = batch.hash();
            let item = Item::Input(Input::Checked { batch, checked });
            inbox.push_without_waking(item, None);
        }
        inbox.wake_if_ready();
    }

    fn next_groups(&self, worker: usize) -> Option<Vec<Vec<Batch>>> {
        let mut queue = self.queue.lock();
        while !queue.stopped && !queue.checks.is_ready() {
            // A `parking_lot` wait ends only when it is notified, and whoever does that takes the worker off the list.
            queue.idle.push(worker);
            self.woken[worker].wait(&mut queue);
        }
        let groups = (!queue.stopped).then(|| queue.checks.take_groups(self.clock.steady_ms()));
        if queue.checks.is_ready() {
            self.wake_one(&mut queue);
        }
        groups
    }

    fn wake_one(&self, queue: &mut Queue) {
        if let Some(worker) = queue.idle.pop() {
            self.woken[worker].notify_one();
        }
    }
}

impl Drop for Checker {
    fn drop(&mut self) {
        self.shared.queue.lock().stopped = true;
        for woken in &self.shared.woken {
            woken.notify_one();
        }
    }
}
