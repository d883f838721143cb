//! How fast a peer's channel is read, and how much of it may wait for the replica. Both belong to the peer's key, and
//! not to one link.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trellis_net::TokenBucket;
use trellis_replica::Channel;

/// By channel, the bytes that one peer may have waiting in the inbox. A lane's last for a long turn at any rate that it may send.
const INBOX_BYTES: [usize; 3] = [
    Channel::Votes.max_message_bytes(),
    4 << 20,
    Channel::History.max_message_bytes(),
];
/// However short they are, no more of its messages than this. It caps that peer's part of a turn.
const INBOX_MESSAGES: usize = 128;
/// A peer that relays for a whole network of 250, with ledgers back to back, stays below this.
const MAX_MESSAGES_PER_S: f64 = 2_000.0;
/// By channel, each this many bytes count as one more message. Decoding and checking a long one is that much more work.
const BYTES_PER_MESSAGE: [usize; 3] = [1 << 10, 32 << 10, usize::MAX];
const BURST: Duration = Duration::from_secs(2);

pub(super) struct Allowance {
    channel: Channel,
    rate: TokenBucket,
    share: Arc<Semaphore>,
}

impl Allowance {
    pub fn new(channel: Channel) -> Allowance {
        Allowance {
            channel,
            rate: TokenBucket::new(MAX_MESSAGES_PER_S, BURST),
            share: Arc::new(Semaphore::new(INBOX_BYTES[channel as usize])),
        }
    }

    /// Waits until the peer's rate allows a message of this length.
    pub async fn pace(&self, length: usize) {
        let messages = 1 + length / BYTES_PER_MESSAGE[self.channel as usize];
        self.rate.wait_for(messages).await;
    }

    /// Waits until the peer's share of the inbox has room for a message of this length.
    pub async fn place(&self, length: usize) -> Option<OwnedSemaphorePermit> {
        let bytes = length.max(INBOX_BYTES[self.channel as usize] / INBOX_MESSAGES);
        self.share
            .clone()
            .acquire_many_owned(bytes as u32)
            .await
            .ok()
    }
}
