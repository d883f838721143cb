//! The time for which this node has been listening.
//!
//! Silence says nothing about a peer while our own process is frozen or starved. So, like the ticks of a Raft library,
//! this clock drops what it misses. So that a starved node still finds a cut in time, its polls also go by [`crate::Listened`].

use super::limits::MAX_GAP_MS;
use crate::Now;

#[derive(Default)]
pub(super) struct ListeningClock {
    pub listened_ms: u64,
    /// By the steady clock.
    pub read_at_ms: u64,
    /// When it last dropped some time, by the steady clock.
    pub resumed_ms: u64,
}

impl ListeningClock {
    pub fn read(&mut self, now: Now) -> u64 {
        let gap_ms = now.steady_ms.saturating_sub(self.read_at_ms);
        self.listened_ms += gap_ms.min(MAX_GAP_MS);
        self.read_at_ms += gap_ms;
        if gap_ms > MAX_GAP_MS {
            self.resumed_ms = now.steady_ms;
        }
        self.listened_ms
    }
}
