//! Rates over a sliding window.

use std::collections::{BTreeMap, VecDeque};

use super::limits::RATE_WINDOW_MS;
use super::shares::scaled;

/// The bytes a second that come from each source.
pub(super) struct Meter<K> {
    /// How long each sample took, and its bytes. The oldest is first.
    samples: VecDeque<(u64, BTreeMap<K, u64>)>,
    span_ms: u64,
}

impl<K> Default for Meter<K> {
    fn default() -> Meter<K> {
        Meter {
            samples: VecDeque::new(),
            span_ms: 0,
        }
    }
}

impl<K: Ord> Meter<K> {
    pub fn sample(&mut self, bytes: BTreeMap<K, u64>, over_ms: u64) {
        self.samples.push_back((over_ms, bytes));
        self.span_ms += over_ms;
        self.keep_only(RATE_WINDOW_MS);
    }

    /// Forgets all but the last `ms`, in whole samples.
    pub fn keep_only(&mut self, ms: u64) {
        while let Some((oldest_ms, _)) = self.samples.front()
            && self.span_ms - oldest_ms >= ms
        {
            self.span_ms -= oldest_ms;
            self.samples.pop_front();
        }
    }

    pub fn rate_of(&self, source: &K) -> u64 {
        self.rate(|bytes| bytes.get(source).copied().unwrap_or(0))
    }

    pub fn total_rate(&self) -> u64 {
        self.rate(|bytes| bytes.values().sum())
    }

    fn rate(&self, count: impl Fn(&BTreeMap<K, u64>) -> u64) -> u64 {
        let bytes = self.samples.iter().map(|(_, bytes)| count(bytes)).sum();
        scaled(bytes, 1_000, self.span_ms.max(1))
    }
}
