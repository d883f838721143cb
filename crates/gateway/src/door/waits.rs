//! How long work waits in the gateway's own queues. The door goes by this, and not by how long orders take, which is mostly up
//! to the network and to partners. A queue that can be the gateway's narrowest point must report here.
//!
//! Only a **standing** wait counts, as in CoDel: the least that a queue has had for a while. One slow commit or a large ledger
//! makes a queue that goes away by itself, and refusing orders for it would leave the machine idle.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::recent::Least;
use crate::clock::millis;

/// A wait stands once none has been shorter for this long.
const STANDING_MS: u64 = 300;
/// A queue that has reported nothing for this long has been empty.
const SILENCE_MS: u64 = 5_000;
/// A disk that turns slow counts as an overload for this long.
const QUICKEST_MEMORY_MS: u64 = 5_000;
/// Group commit meets more load with longer rounds, and a request waits for two. Until those have grown by this much it is keeping
/// up, and a refusal would cost a second to save a tenth of one.
const GROWING_ROOM_MS: u64 = 400;

#[derive(Clone, Copy)]
pub(super) enum Queue {
    Processors,
    Writer,
    Database,
}

/// For each queue, the longest standing wait since the door last looked. A process has one gateway.
static LONGEST_MS: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];

impl Queue {
    pub const ALL: [Queue; 3] = [Queue::Processors, Queue::Writer, Queue::Database];

    pub fn name(self) -> &'static str {
        match self {
            Queue::Processors => "processors",
            Queue::Writer => "writer",
            Queue::Database => "database",
        }
    }

    pub fn take_longest_ms(self) -> u64 {
        LONGEST_MS[self as usize].swap(0, Ordering::Relaxed)
    }
}

/// One queue's standing wait. It is told the time.
#[derive(Default)]
pub(super) struct Standing {
    least: Least,
    /// When the last wait was noted, and that wait. A round may be longer than [`STANDING_MS`].
    last_ms: Option<(u64, u64)>,
}

impl Standing {
    pub fn add(&mut self, now_ms: u64, wait_ms: u64) -> u64 {
        let last = self.last_ms.replace((now_ms, wait_ms));
        let last = last.filter(|(at_ms, _)| now_ms <= at_ms + wait_ms + SILENCE_MS);
        let Some((_, last_wait_ms)) = last else {
            return self.least.add(now_ms, 0, STANDING_MS);
        };
        self.least
            .add(now_ms, wait_ms, STANDING_MS)
            .min(last_wait_ms)
    }
}

/// Reports one queue's waits to the door.
pub(super) struct Watch {
    queue: Queue,
    first: Instant,
    standing: Standing,
}

impl Watch {
    pub fn new(queue: Queue) -> Watch {
        Watch {
            queue,
            first: Instant::now(),
            standing: Standing::default(),
        }
    }

    pub fn note(&mut self, wait: Duration) {
        let standing_ms = (self.standing).add(millis(self.first.elapsed()), millis(wait));
        LONGEST_MS[self.queue as usize].fetch_max(standing_ms, Ordering::Relaxed);
    }
}

/// For the writer's queue, at each turn.
pub fn note_wait(wait: Duration) {
    static WRITER: LazyLock<Mutex<Watch>> = LazyLock::new(|| Watch::new(Queue::Writer).into());
    WRITER.lock().note(wait);
}

/// For a queue that the database serves in rounds. What even the quickest recent request took, as for a sync, no refusal could save.
pub struct Rounds {
    watch: Watch,
    quickest: Least,
}

impl Rounds {
    pub fn new() -> Rounds {
        Rounds {
            watch: Watch::new(Queue::Database),
            quickest: Least::default(),
        }
    }

    /// `came` is when the round's first request did.
    pub fn note_end(&mut self, came: Instant) {
        let [now_ms, took_ms] = [self.watch.first, came].map(|it| millis(it.elapsed()));
        let least_ms = self.quickest.add(now_ms, took_ms, QUICKEST_MEMORY_MS);
        let excess_ms = (took_ms - least_ms).saturating_sub(GROWING_ROOM_MS);
        self.watch.note(Duration::from_millis(excess_ms));
    }
}
