//! Checks the signatures and reads the inputs of each batch, off the replica's thread and below it in priority.
//!
//! A signature costs a quarter as much in a group of a thousand as in one of thirty, so batches are held back to form
//! large groups, until a ledger needs them. The replica's byte budgets bound how many can wait.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use trellis_ledger::{Batch, Hash, check_payments};
use trellis_replica::{History, Input, mark_funded};

use crate::inbox::{Inbox, Item, Urgency};
use crate::threads::{Priority, Thread};

const GROUP_PAYMENTS: usize = 1_536;
const MAX_WAIT: Duration = Duration::from_millis(500);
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
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<Batch>,
    payments: usize,
    /// When the first of `batches` will have waited long enough.
    due: Option<Instant>,
    /// Until the queue is next empty, groups are checked however small they are.
    hurried: bool,
    stopped: bool,
    /// The workers that are waiting. The last to finish is woken first, since its memory is the warmest, and so a light
    /// load touches the memory of one worker only.
    idle: Vec<usize>,
}

impl Queue {
    fn is_ready(&self) -> bool {
        self.payments >= GROUP_PAYMENTS || (self.hurried && !self.batches.is_empty())
    }

    /// Takes about one group's worth, so that other cores get the rest, or everything if less than a group would be left.
    fn take_group(&mut self) -> Vec<Batch> {
        let wanted = if self.payments < 2 * GROUP_PAYMENTS {
            usize::MAX
        } else {
            GROUP_PAYMENTS
        };
        let (mut group, mut payments) = (Vec::new(), 0);
        while payments < wanted
            && let Some(batch) = self.batches.pop_front()
        {
            payments += batch.payment_count();
            group.push(batch);
        }
        self.payments -= payments;
        if self.batches.is_empty() {
            (self.due, self.hurried) = (None, false);
        }
        group
    }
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
        let mut queue = self.shared.queue.lock();
        let was_ready = queue.is_ready();
        queue.payments += batch.payment_count();
        queue.batches.push_back(batch);
        queue.due.get_or_insert_with(|| Instant::now() + MAX_WAIT);
        if queue.is_ready() && !was_ready {
            self.shared.wake_one(&mut queue);
        }
    }

    pub fn hurry(&self) {
        let mut queue = self.shared.queue.lock();
        if !queue.batches.is_empty() && !std::mem::replace(&mut queue.hurried, true) {
            self.shared.wake_one(&mut queue);
        }
    }

    /// When to call [`Checker::hurry`] if nothing else does. The replica's thread keeps this time, since it has a
    /// timer running anyway, and so a worker is never woken just to set one.
    pub fn deadline(&self) -> Option<Instant> {
        let queue = self.shared.queue.lock();
        queue.due.filter(|_| !queue.hurried)
    }
}

impl Shared {
    fn work(&self, worker: usize, network: &Hash, history: &dyn History, inbox: &Inbox) {
        while let Some(group) = self.next_group(worker) {
            let payments = Vec::from_iter(group.iter().flat_map(Batch::payments));
            let mut checked = check_payments(network, &payments);
            mark_funded(history, &payments, &mut checked);
            let mut checked = checked.into_iter();
            for batch in &group {
                inbox.push_without_waking(
                    Item::Input(Input::Checked {
                        batch: batch.hash(),
                        checked: checked.by_ref().take(batch.payment_count()).collect(),
                    }),
                    None,
                    Urgency::Now,
                );
            }
            inbox.wake_if_ready();
        }
    }

    fn next_group(&self, worker: usize) -> Option<Vec<Batch>> {
        let mut queue = self.queue.lock();
        while !queue.stopped && !queue.is_ready() {
            // A `parking_lot` wait ends only when it is notified, and whoever does that takes the worker off the list.
            queue.idle.push(worker);
            self.woken[worker].wait(&mut queue);
        }
        let group = (!queue.stopped).then(|| queue.take_group());
        if queue.is_ready() {
            self.wake_one(&mut queue);
        }
        group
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
