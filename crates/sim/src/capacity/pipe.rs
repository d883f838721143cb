//! An uplink or a downlink. When it is full, the connections that use it take turns, as TCP's flows roughly do.

use std::collections::{BTreeMap, VecDeque};

use trellis_replica::{Channel, SLOW_REPLY_MS};

use super::connections::{Route, Write};

/// How much of one connection's bytes pass in its turn.
const TURN_BYTES: u64 = 1_500;

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Up,
    Down,
}

pub struct Pipe {
    pub kbit_s: u64,
    /// When all that it has begun to pass will be through, in nanoseconds since the run began.
    busy_until_ns: u64,
    /// Each write with the bytes that have yet to pass. The connections' sockets bound how many wait here.
    queues: BTreeMap<Route, VecDeque<(u64, Write)>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<Route>,
    /// For each connection of history in `queues`, when its first write began to pass, or was last reported as slow.
    reported_ms: BTreeMap<Route, u64>,
    /// The connections on which more of a slow reply of history has passed, since this was last taken.
    pub slow_replies: Vec<Route>,
}

impl Pipe {
    pub fn new(kbit_s: u64) -> Pipe {
        Pipe {
            kbit_s,
            busy_until_ns: 0,
            queues: BTreeMap::new(),
            turns: VecDeque::new(),
            reported_ms: BTreeMap::new(),
            slow_replies: Vec::new(),
        }
    }

    /// Returns the write if it passes within this millisecond. Otherwise [`Pipe::drain`] will.
    pub fn offer(&mut self, now_ms: u64, bytes: u64, write: Write) -> Option<Write> {
        if self.turns.is_empty() {
            self.busy_until_ns = self.busy_until_ns.max(now_ms * 1_000_000);
            let through_ns = self.busy_until_ns + self.passing_ns(bytes);
            if through_ns / 1_000_000 <= now_ms {
                self.busy_until_ns = through_ns;
                return Some(write);
            }
        }
        let queue = self.queues.entry(write.route).or_default();
        if queue.is_empty() {
            self.turns.push_back(write.route);
        }
        queue.push_back((bytes, write));
        None
    }

    /// When to call [`Pipe::drain`], if anything waits.
    pub fn next_ms(&self) -> Option<u64> {
        let (left, _) = self.queues[self.turns.front()?].front()?;
        Some((self.busy_until_ns + self.passing_ns(TURN_BYTES.min(*left))) / 1_000_000)
    }

    /// The writes whose last byte passes by the end of this millisecond.
    pub fn drain(&mut self, now_ms: u64) -> Vec<Write> {
        let mut passed = Vec::new();
        while self.next_ms().is_some_and(|next_ms| next_ms <= now_ms)
            && let Some(route) = self.turns.pop_front()
            && let Some(queue) = self.queues.get_mut(&route)
        {
            let bytes = TURN_BYTES.min(queue[0].0);
            queue[0].0 -= bytes;
            let done = queue.pop_front_if(|(left, _)| *left == 0);
            if done.is_some() {
                self.reported_ms.remove(&route);
            } else if route.channel == Channel::History {
                let reported_ms = self.reported_ms.entry(route).or_insert(now_ms);
                if *reported_ms + SLOW_REPLY_MS <= now_ms {
                    *reported_ms = now_ms;
                    self.slow_replies.push(route);
                }
            }
            passed.extend(done.map(|(_, write)| write));
            match queue.is_empty() {
                true => _ = self.queues.remove(&route),
                false => self.turns.push_back(route),
            }
            self.busy_until_ns += self.passing_ns(bytes);
        }
        passed
    }

    /// Takes out the writes of connections that have ended.
    pub fn remove(&mut self, is_ended: impl Fn(&Route) -> bool) -> Vec<Write> {
        self.turns.retain(|route| !is_ended(route));
        self.reported_ms.retain(|route, _| !is_ended(route));
        let ended = self.queues.extract_if(.., |route, _| is_ended(route));
        let writes = ended.flat_map(|(_, queue)| queue);
        writes.map(|(_, write)| write).collect()
    }

    fn passing_ns(&self, bytes: u64) -> u64 {
        bytes * 8_000_000 / self.kbit_s
    }
}
