//! Paces new connections to one partner.
//!
//! A connection is a stranger's until its first message has been read, and a gateway reads 256 KiB a second from all strangers
//! together. Hundreds of long messages on new connections would all run out of time, and so would their retries.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// Encrypted and in its envelope, a message this short is read at once.
const FREE_BYTES: usize = 2 << 10;
/// In base64 that is a quarter of the strangers' share, so four partners can open connections at once.
const OPENING_BYTES_PER_S: u32 = 48 << 10;
/// The HTTP client closes a connection that has been idle for a little longer than this.
const IDLE_TIME: Duration = Duration::from_secs(30);

pub struct Connections {
    /// One for each connection that should be open and idle.
    idle: Arc<Semaphore>,
    next_opening: Instant,
    /// That many have stayed idle since then.
    unused: (usize, Instant),
}

impl Connections {
    pub fn new() -> Connections {
        let now = Instant::now();
        Connections {
            idle: Semaphore::new(0).into(),
            next_opening: now,
            unused: (0, now),
        }
    }

    /// Waits until one is idle, or another may be opened for a message of `bytes`. Forget the permit if the message fails.
    pub async fn take(&mut self, bytes: usize) -> OwnedSemaphorePermit {
        if self.unused.1.elapsed() > IDLE_TIME {
            let is_all_idle = self.unused.1.elapsed() > 2 * IDLE_TIME;
            self.idle.forget_permits(if is_all_idle {
                usize::MAX
            } else {
                self.unused.0
            });
            self.unused = (usize::MAX, Instant::now());
        }
        loop {
            let idle = match self.idle.clone().try_acquire_owned() {
                Ok(permit) => Some(permit),
                Err(_) if self.next_opening <= Instant::now() => None,
                Err(_) => timeout_at(self.next_opening, self.idle.clone().acquire_owned())
                    .await
                    .ok()
                    .and_then(Result::ok),
            };
            if let Some(permit) = idle {
                self.unused.0 = self.unused.0.min(self.idle.available_permits());
                return permit;
            }
            let cost =
                Duration::from_secs(bytes.saturating_sub(FREE_BYTES) as u64) / OPENING_BYTES_PER_S;
            self.next_opening = Instant::now() + cost;
            self.idle.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_long_messages_on_new_connections_wait() {
        let (mut connections, began, mut held) = (Connections::new(), Instant::now(), Vec::new());
        let long = FREE_BYTES + OPENING_BYTES_PER_S as usize;
        for _ in 0..100 {
            held.push(connections.take(FREE_BYTES).await);
        }
        held.clear();
        for _ in 0..103 {
            held.push(connections.take(long).await);
        }
        assert_eq!(began.elapsed(), Duration::from_secs(2));
    }
}
