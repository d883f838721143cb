//! A limit on how fast a group of connections is read: all of one client's, or all strangers'.
//!
//! Decoding headers costs the server time before any request can be refused. A connection that is over the limit
//! is left unread, so TCP slows its sender down and nobody else.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Sleep, sleep};

use crate::token_bucket::TokenBucket;

/// The limit for all strangers together, and the least for any client. The costliest headers take about 2% of a core
/// to decode at this rate.
pub const MIN_BYTES_PER_S: usize = 256 << 10;
/// Short, so that a group cannot save up for a long stretch of the thread's time.
const BURST: Duration = Duration::from_millis(20);

pub struct ReadLimit {
    bytes: TokenBucket,
}

impl ReadLimit {
    pub fn new(bytes_per_s: usize) -> ReadLimit {
        ReadLimit {
            bytes: TokenBucket::new(bytes_per_s.max(MIN_BYTES_PER_S) as f64, BURST),
        }
    }

    /// `None` if the caller may read at once. Otherwise it joins the queue, behind all who have reserved before.
    pub(crate) fn reserve(self: &Arc<Self>, bytes: usize) -> Option<Reservation> {
        let wait = self.bytes.debt();
        (!wait.is_zero()).then(|| {
            self.bytes.take(bytes);
            Reservation {
                limit: self.clone(),
                bytes,
                due: Box::pin(sleep(wait)),
            }
        })
    }

    pub fn count(&self, bytes: usize) {
        self.bytes.take(bytes);
    }

    /// The body of an admitted request has bounds and a cost of its own, so it does not count here.
    pub fn exempt(&self, bytes: usize) {
        self.bytes.give_back(bytes);
    }
}

/// A place in the queue for reading. It holds up nobody if its connection stops asking. Dropping it returns the reserved
/// bytes, so that what is then read is counted in their place.
pub struct Reservation {
    limit: Arc<ReadLimit>,
    bytes: usize,
    due: Pin<Box<Sleep>>,
}

impl Reservation {
    pub fn is_with(&self, limit: &Arc<ReadLimit>) -> bool {
        Arc::ptr_eq(&self.limit, limit)
    }

    pub fn poll_due(&mut self, context: &mut Context) -> Poll<()> {
        self.due.as_mut().poll(context)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.limit.bytes.give_back(self.bytes);
    }
}
