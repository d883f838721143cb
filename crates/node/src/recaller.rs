//! Reads what peers' messages need of old ledgers, so that the replica's thread does not wait for the disk.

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

pub(crate) struct Recaller {
    waiting: Arc<Mutex<FairQueue<Box<Recall>>>>,
    /// Dropping it stops the thread.
    wake: SyncSender<()>,
    _thread: Thread,
}

/// Peers take turns, so that one who asks for much holds up nobody else.
struct FairQueue<T> {
    by_peer: BTreeMap<PublicKey, VecDeque<T>>,
    turns: VecDeque<PublicKey>,
}

impl Recaller {
    pub fn start(history: Arc<dyn History>, inbox: Arc<Inbox>) -> io::Result<Recaller> {
        let waiting = Arc::new(Mutex::new(FairQueue::<Box<Recall>>::new()));
        let ((wake, woken), queue) = (mpsc::sync_channel(1), waiting.clone());
        let work = move || {
            let next = || queue.lock().pop();
            for recall in woken.iter().flat_map(|()| std::iter::from_fn(next)) {
                let recalled = Box::new(recall.read(&*history));
                inbox.push(Item::Input(Input::Recalled(recalled)), None);
            }
        };
        Ok(Recaller {
            waiting,
            wake,
            _thread: Thread::spawn("recaller", Priority::Checks, work)?,
        })
    }

    pub fn recall(&self, recall: Box<Recall>) {
        self.waiting.lock().push(recall.from, recall);
        let _ = self.wake.try_send(());
    }
}

impl Drop for Recaller {
    fn drop(&mut self) {
        *self.waiting.lock() = FairQueue::new();
    }
}

impl<T> FairQueue<T> {
    fn new() -> FairQueue<T> {
        FairQueue {
            by_peer: BTreeMap::new(),
            turns: VecDeque::new(),
        }
    }

    fn push(&mut self, peer: PublicKey, item: T) {
        let items = self.by_peer.entry(peer).or_default();
        if items.is_empty() {
            self.turns.push_back(peer);
        }
        if items.len() < MAX_WAITING_PER_PEER {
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
        let mut queue = FairQueue::new();
        (0..1_000).for_each(|_| queue.push(PublicKey([1; 32]), "greedy"));
        queue.push(PublicKey([2; 32]), "modest");
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(
            (order[1], order.len()),
            ("modest", MAX_WAITING_PER_PEER + 1)
        );
    }
}
