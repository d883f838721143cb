//! A bound on ballot counters and rounds, so that nobody can use them up.

use crate::INFINITY;

const FIRST_CEILING: u32 = 1000;

/// The highest counter or round that others can bring us to. It rises by one a second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ceiling {
    first: u32,
    since_ms: u64,
}

impl Ceiling {
    pub fn new(reached: u32, now_ms: u64) -> Ceiling {
        Ceiling {
            first: reached.max(FIRST_CEILING),
            since_ms: now_ms,
        }
    }

    pub fn at(self, now_ms: u64) -> u32 {
        let seconds = now_ms.saturating_sub(self.since_ms) / 1000;
        self.first
            .saturating_add(seconds.try_into().unwrap_or(INFINITY))
    }
}
