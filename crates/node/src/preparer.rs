//! Prepares fetched ledgers ahead of their replay, so that a node that is catching up keeps a second core busy.

use std::io;
use std::sync::Weak;
use std::sync::mpsc::{self, SyncSender};

use trellis_ledger::Hash;
use trellis_replica::Fetched;

use crate::threads::{Priority, Thread};

/// A ledger that finds no room here is left to the replica.
const MAX_WAITING: usize = 1_024;

pub(crate) struct Preparer {
    /// Dropping it stops the thread.
    waiting: SyncSender<Weak<Fetched>>,
    _thread: Thread,
}

impl Preparer {
    pub fn start(network: Hash) -> io::Result<Preparer> {
        let (waiting, queue) = mpsc::sync_channel::<Weak<Fetched>>(MAX_WAITING);
        let work = move || {
            queue
                .iter()
                .filter_map(|it| it.upgrade())
                .for_each(|fetched| fetched.prepare(&network))
        };
        Ok(Preparer {
            waiting,
            _thread: Thread::spawn("preparer", Priority::Checks, work)?,
        })
    }

    pub fn prepare(&self, fetched: Weak<Fetched>) {
        let _ = self.waiting.try_send(fetched);
    }
}
