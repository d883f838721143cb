//! How much has happened lately. By Little's law, a queue that holds no more than has left it in the last second is a second long.

use std::collections::VecDeque;

/// What happens within this time counts as one event, which bounds the memory.
const GRAIN_MS: u64 = 10;

#[derive(Default)]
pub struct Recent {
    /// The time of each event, and the total before it.
    events: VecDeque<(u64, usize)>,
    total: usize,
}

impl Recent {
    pub const MEMORY_MS: u64 = 4_000;

    pub fn add(&mut self, now_ms: u64, amount: usize) {
        if (self.events.back()).is_none_or(|(at_ms, _)| at_ms + GRAIN_MS <= now_ms) {
            self.events.push_back((now_ms, self.total));
            let is_old = |(at_ms, _): &mut (u64, usize)| *at_ms + Self::MEMORY_MS <= now_ms;
            while self.events.pop_front_if(is_old).is_some() {}
        }
        self.total += amount;
    }

    /// The sum over the last `span_ms`, which is at most [`Self::MEMORY_MS`].
    pub fn within(&self, now_ms: u64, span_ms: u64) -> usize {
        let first = (self.events).partition_point(|(at_ms, _)| at_ms + span_ms <= now_ms);
        (self.events.get(first)).map_or(0, |(_, before)| self.total - before)
    }
}

/// The least of recent values.
#[derive(Default)]
pub struct Least {
    /// Those that no later one has beaten, with their times.
    values: VecDeque<(u64, u64)>,
}

impl Least {
    /// Returns the least of the last `span_ms`.
    pub fn add(&mut self, now_ms: u64, value: u64, span_ms: u64) -> u64 {
        let values = &mut self.values;
        while values.pop_back_if(|it| it.1 >= value).is_some() {}
        while values.pop_front_if(|it| it.0 + span_ms < now_ms).is_some() {}
        values.push_back((now_ms, value));
        values[0].1
    }
}
