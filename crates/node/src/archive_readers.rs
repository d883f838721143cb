//! Keeping the API's few workers out of the archive, however slow it is.
//!
//! Work that comes to need the archive gives its worker back, and takes a place among the archive's readers for the rest of its time.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::OwnedSemaphorePermit;

/// Each holds a whole bundle in memory.
const MAX_READING: usize = 4;
/// Each holds a thread.
const MAX_WAITING: usize = 64;
const WAIT: Duration = Duration::from_secs(5);

enum Role {
    /// The thread is not working for a client.
    None,
    Worker {
        _permit: OwnedSemaphorePermit,
    },
    /// It has given its worker back, and has got no place.
    Waiting,
    Reader {
        _place: Place,
    },
}

thread_local! {
    static ROLE: RefCell<Role> = const { RefCell::new(Role::None) };
}

pub(crate) fn work_for_client<T>(worker: OwnedSemaphorePermit, work: impl FnOnce() -> T) -> T {
    ROLE.set(Role::Worker { _permit: worker });
    let outcome = work();
    ROLE.set(Role::None);
    outcome
}

#[derive(Default)]
pub(crate) struct ArchiveReaders {
    counts: Mutex<Counts>,
    has_room: Condvar,
}

#[derive(Default)]
struct Counts {
    reading: usize,
    waiting: usize,
}

struct Place(Arc<ArchiveReaders>);

impl ArchiveReaders {
    /// Call it before each request to the archive.
    pub fn admit_this_thread(self: &Arc<Self>) -> io::Result<()> {
        if ROLE.with_borrow(|it| matches!(it, Role::Worker { .. } | Role::Waiting)) {
            ROLE.set(Role::Waiting);
            let busy = || io::Error::other("too many requests are waiting for it");
            ROLE.set(Role::Reader {
                _place: self.wait_for_place().ok_or_else(busy)?,
            });
        }
        Ok(())
    }

    fn wait_for_place(self: &Arc<Self>) -> Option<Place> {
        let mut counts = self.counts.lock();
        if counts.waiting < MAX_WAITING {
            counts.waiting += 1;
            (self.has_room).wait_while_for(&mut counts, |it| it.reading == MAX_READING, WAIT);
            counts.waiting -= 1;
        }
        (counts.reading < MAX_READING).then(|| {
            counts.reading += 1;
            Place(self.clone())
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.counts.lock().reading -= 1;
        self.0.has_room.notify_one();
    }
}
