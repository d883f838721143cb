//! Checks the signatures and reads the inputs of each batch, off the replica's thread and below it in priority.
//!
//! A signature costs a quarter as much in a group of a thousand as in one of thirty, so batches are held back to form
//! large groups, until a ledger needs them. The replica's byte budgets bound how many can wait.
//!
//! One bad signature makes its whole group cost about three times as much. So lanes that have carried one are checked apart.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use trellis_ledger::{Batch, Checked, Hash, PublicKey, check_payments};
use trellis_replica::{History, Input, mark_funded};

use crate::inbox::{Inbox, Item, Urgency};
use crate::threads::{Priority, Thread};

const GROUP_PAYMENTS: usize = 1_536;
const MAX_WAIT: Duration = Duration::from_millis(500);
const MAX_WORKERS: usize = 8;
/// How long a lane is checked apart after a bad signature. It costs little, so a liar is not let back in soon.
const SUSPICION: Duration = Duration::from_secs(3_600);

pub(crate) struct Checker {
    shared: Arc<Shared>,
    _workers: Vec<Thread>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    /// One for each worker.
    woken: [Condvar; MAX_WORKERS],
    suspects: Suspects,
}

/// The lanes that have carried a bad signature, and when they last did.
#[derive(Default)]
struct Suspects(Mutex<HashMap<PublicKey, Instant>>);

impl Suspects {
    /// The other lanes' batches go first, since a ledger seldom waits for a suspect's.
    fn set_apart(&self, group: Vec<Batch>) -> Vec<Vec<Batch>> {
        let mut suspects = self.0.lock();
        suspects.retain(|_, since| since.elapsed() < SUSPICION);
        let is_suspect = |batch: &Batch| suspects.contains_key(&batch.lane());
        let (apart, others): (Vec<_>, _) = group.into_iter().partition(is_suspect);
        Vec::from_iter([others, apart].into_iter().filter(|it| !it.is_empty()))
    }

    fn note(&self, batch: &Batch, checked: &[Checked]) {
        if !checked.iter().all(Checked::is_signed) {
            self.0.lock().insert(batch.lane(), Instant::now());
        }
    }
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
            for group in self.suspects.set_apart(group) {
                self.check(&group, network, history, inbox);
            }
        }
    }

    fn check(&self, group: &[Batch], network: &Hash, history: &dyn History, inbox: &Inbox) {
        let payments = Vec::from_iter(group.iter().flat_map(Batch::payments));
        let mut checked = check_payments(network, &payments);
        mark_funded(history, &payments, &mut checked);
        let mut checked = checked.into_iter();
        for batch in group {
            let checked = Vec::from_iter(checked.by_ref().take(batch.payment_count()));
            self.suspects.note(batch, &checked);
            let batch = batch.hash();
            let item = Item::Input(Input::Checked { batch, checked });
            inbox.push_without_waking(item, None, Urgency::Now);
        }
        inbox.wake_if_ready();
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

#[cfg(test)]
mod tests {
    use trellis_ledger::{Output, PaymentBuilder, SecretKey, check_batches};

    use super::*;

    const NETWORK: Hash = Hash([7; 32]);

    fn batch(lane: u8, number: u64, is_well_signed: bool) -> Batch {
        let key = SecretKey::from_seed([lane; 32]);
        let payment = PaymentBuilder {
            inputs: vec![number],
            outputs: vec![Output {
                owner: key.public(),
                asset: 0,
                amount: 1,
            }],
            ..PaymentBuilder::default()
        };
        let mut bytes = payment.sign(&NETWORK, &[&key]).unwrap().bytes().to_vec();
        *bytes.last_mut().unwrap() ^= u8::from(!is_well_signed);
        Batch::sign(&NETWORK, &key, number, Vec::new(), bytes).unwrap()
    }

    /// How many good payments shared a group with a bad one, and so were checked again.
    fn spoiled(suspects: &Suspects, batches: Vec<Batch>) -> usize {
        let (mut spoiled, mut unchecked) = (0, batches.len());
        for group in suspects.set_apart(batches) {
            let checked = check_batches(&NETWORK, &group);
            (group.iter().zip(&checked)).for_each(|(batch, it)| suspects.note(batch, it));
            let good = checked.concat().iter().filter(|it| it.is_signed()).count();
            spoiled += if good < group.len() { good } else { 0 };
            unchecked -= group.len();
        }
        assert_eq!(unchecked, 0);
        spoiled
    }

    #[test]
    fn a_lane_with_bad_signatures_spoils_only_one_group_of_the_others() {
        let suspects = Suspects::default();
        let group = |number| Vec::from_iter((0..10).map(|lane| batch(lane, number, lane != 4)));
        let counts = [1, 2, 3].map(|number| spoiled(&suspects, group(number)));
        assert_eq!(counts, [9, 0, 0]);
    }
}
