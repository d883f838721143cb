//! A payment request takes one authorization at a time, and the writer gives the next to whoever has waited longest. A partner that
//! always had offers waiting there could keep all other payers out. So its next offer waits here until its last has ended.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard};
use trellis_books::{Id, Text};

/// By partner and payment request.
#[derive(Default)]
pub struct Turns(Mutex<Queues>);

type Queues = HashMap<(Text, Id), Weak<Queue<()>>>;

/// It ends when it is dropped.
pub struct Turn {
    pub request: Id,
    _held: OwnedMutexGuard<()>,
}

impl Turns {
    pub async fn take(&self, firm: &Text, request: Id) -> Turn {
        let _held = self.queue(firm, request).lock_owned().await;
        Turn { request, _held }
    }

    fn queue(&self, firm: &Text, request: Id) -> Arc<Queue<()>> {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, it| it.strong_count() > 0);
        }
        let known = all.entry((firm.clone(), request)).or_default();
        let queue = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&queue);
        queue
    }
}
