//! The idempotency keys that the door has lately refused. Only the order of service depends on it, so a hash stands for a key.

use std::collections::HashMap;

/// Keys are kept in two generations, each of which ends after this time or at this size. Both take 36 MB at most.
const GENERATION_MS: u64 = 20_000;
const GENERATION_KEYS: usize = 900_000;

#[derive(Default)]
pub(super) struct RefusedKeys {
    /// With when each was told to come again.
    newer: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
    began_ms: u64,
}

impl RefusedKeys {
    pub fn due_ms(&self, key: u64) -> Option<u64> {
        self.newer.get(&key).or(self.older.get(&key)).copied()
    }

    pub fn insert(&mut self, now_ms: u64, key: u64, due_ms: u64) {
        self.age(now_ms);
        self.newer.insert(key, due_ms);
    }

    pub fn age(&mut self, now_ms: u64) {
        if now_ms >= self.began_ms + GENERATION_MS || self.newer.len() >= GENERATION_KEYS {
            (self.older, self.began_ms) = (std::mem::take(&mut self.newer), now_ms);
        }
    }
}
