//! Holds a peer's channel to its [`ReadingRate`], and to its share of the inbox. Both belong to the peer's key, and not to one link.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use trellis_replica::{Channel, ReadingRate, WHOLE_SHARE, share_of_intake};

pub(super) struct Allowance {
    channel: Channel,
    /// The rate's times count from here.
    start: Instant,
    rate: Mutex<ReadingRate>,
    share: Arc<Semaphore>,
}

impl Allowance {
    pub fn new(channel: Channel) -> Allowance {
        Allowance {
            channel,
            start: Instant::now(),
            rate: Mutex::default(),
            share: Arc::new(Semaphore::new(WHOLE_SHARE[channel as usize])),
        }
    }

    /// Waits until the peer's rate allows a message of this length.
    pub async fn pace(&self, length: usize) {
        let now_ms = self.start.elapsed().as_millis() as u64;
        self.rate.lock().charge(now_ms, self.channel, length);
        let paid_ms = self.rate.lock().paid_ms();
        if paid_ms > now_ms {
            tokio::time::sleep_until(self.start + Duration::from_millis(paid_ms)).await;
        }
    }

    /// Waits until the peer's share of the inbox has room for a message of this length.
    pub async fn place(&self, length: usize) -> Option<OwnedSemaphorePermit> {
        let bytes = share_of_intake(self.channel, length) as u32;
        self.share.clone().acquire_many_owned(bytes).await.ok()
    }
}
