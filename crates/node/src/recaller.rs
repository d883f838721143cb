//! Reads what peers' messages need of old ledgers, so that the replica's thread does not wait for the disk.
//!
//! An archive may hang. So each message is first answered from the folder, and a second thread adds the seals that were pruned.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

use parking_lot::Mutex;
use trellis_ledger::PublicKey;
use trellis_replica::{History, Input, Recall};

use crate::inbox::{Inbox, Item};
use crate::threads::{Priority, Thread};

/// The messages of one peer that may wait. Any more are lost. A peer that gathers seals asks for 16 ledgers' at once.
const MAX_WAITING_PER_PEER: usize = 64;
/// The same for the archive. A peer repeats its request five times a second, so a longer queue would hold only copies.
const MAX_ARCHIVED_PER_PEER: usize = 2;

pub(crate) struct Recaller(Reader);

/// A thread, and the recalls that wait for it.
struct Reader {
    waiting: Arc<Mutex<FairQueue<Box<Recall>>>>,
    /// Dropping it stops the thread.
    wake: SyncSender<()>,
    _thread: Thread,
}

/// Peers take turns, so that one who asks for much holds up nobody else.
struct FairQueue<T> {
    by_peer: BTreeMap<PublicKey, VecDeque<T>>,
    turns: VecDeque<PublicKey>,
    most_per_peer: usize,
}

impl Recaller {
    pub fn start(history: Arc<dyn History>, inbox: Arc<Inbox>) -> io::Result<Recaller> {
        let deliver = move |it| inbox.push(Item::Input(Input::Recalled(Box::new(it))), None);
        let (old_history, deliver_old) = (history.clone(), deliver.clone());
        let read_archived = move |recall: Box<Recall>| match recall.read_archived(&*old_history) {
            Ok(recalled) => deliver_old(recalled),
            Err(error) => tracing::debug!("cannot serve archived seals: {error}"),
        };
        let archived = Reader::start(
            "recaller-old",
            Priority::Background,
            MAX_ARCHIVED_PER_PEER,
            read_archived,
        )?;
        let read = move |recall: Box<Recall>| {
            if recall.needs_archive(&*history) {
                archived.push(recall.clone());
            }
            deliver(recall.read(&*history));
        };
        Reader::start("recaller", Priority::Checks, MAX_WAITING_PER_PEER, read).map(Recaller)
    }

    pub fn recall(&self, recall: Box<Recall>) {
        self.0.push(recall);
    }
}

impl Reader {
    fn start(
        name: &str,
        priority: Priority,
        most_per_peer: usize,
        read: impl Fn(Box<Recall>) + Send + 'static,
    ) -> io::Result<Reader> {
        let waiting = Arc::new(Mutex::new(FairQueue::new(most_per_peer)));
        let ((wake, woken), queue) = (mpsc::sync_channel(1), waiting.clone());
        let work = move || {
            let next = || queue.lock().pop();
            (woken.iter().flat_map(|()| std::iter::from_fn(next))).for_each(read);
        };
        Ok(Reader {
            waiting,
            wake,
            _thread: Thread::spawn(name, priority, work)?,
        })
    }

    fn push(&self, recall: Box<Recall>) {
        self.waiting.lock().push(recall.from, recall);
        let _ = self.wake.try_send(());
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        *self.waiting.lock() = FairQueue::new(0);
    }
}

impl<T> FairQueue<T> {
    fn new(most_per_peer: usize) -> FairQueue<T> {
        FairQueue {
            by_peer: BTreeMap::new(),
            turns: VecDeque::new(),
            most_per_peer,
        }
    }

    fn push(&mut self, peer: PublicKey, item: T) {
        let items = self.by_peer.entry(peer).or_default();
        if items.is_empty() {
            self.turns.push_back(peer);
        }
        if items.len() < self.most_per_peer {
            items.push_back(item);
        }
    }

    fn pop(&mut self) -> Option<T> {
        let peer = self.turns.pop_front()?;
        let mut items = self.by_peer.remove(&peer)?;
        let item = items.pop_front();
        if !items.is_empty() {
            self.by_peer.insert(peer, items);
            self.turns.push_back(peer);
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_asks_for_much_holds_up_another_by_one_read_and_fills_only_its_own_room() {
        let mut queue = FairQueue::new(MAX_WAITING_PER_PEER);
        (0..1_000).for_each(|_| queue.push(PublicKey([1; 32]), "greedy"));
        queue.push(PublicKey([2; 32]), "modest");
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(
            (order[1], order.len()),
            ("modest", MAX_WAITING_PER_PEER + 1)
        );
    }
}
