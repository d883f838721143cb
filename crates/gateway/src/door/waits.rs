//! How long work waits in the gateway's own queues. The door goes by this, and not by how long orders take, which is mostly up
//! to the network and to partners. A queue that can be the gateway's narrowest point must report here.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use super::recent::Least;

/// A disk that turns slow counts as an overload for this long.
const QUICKEST_MEMORY_MS: u64 = 5_000;

/// Since the door last looked. A process has one gateway.
static LONGEST_MS: AtomicU64 = AtomicU64::new(0);

pub fn note_wait(wait: Duration) {
    LONGEST_MS.fetch_max(wait.as_millis() as u64, Ordering::Relaxed);
}

pub(super) fn take_longest_ms() -> u64 {
    LONGEST_MS.swap(0, Ordering::Relaxed)
}

/// For a queue that is served in rounds. What even the quickest recent round took, as for a sync, no refusal could save.
pub struct Rounds {
    first: Instant,
    quickest: Least,
}

impl Rounds {
    pub fn new() -> Rounds {
        Rounds {
            first: Instant::now(),
            quickest: Least::default(),
        }
    }

    pub fn note_end(&mut self, began: Instant) {
        let [now_ms, took_ms] = [self.first, began].map(|it| it.elapsed().as_millis() as u64);
        let least_ms = self.quickest.add(now_ms, took_ms, QUICKEST_MEMORY_MS);
        note_wait(Duration::from_millis(took_ms - least_ms));
    }
}
