//! What stays fixed for the length of a slot.

use std::sync::Arc;

use trellis_quorum::{Fbas, NodeId};

#[derive(Clone, Debug)]
pub struct Config {
    pub fbas: Arc<Fbas>,
    pub node: NodeId,
    /// A node that does not vote follows in silence, and never counts itself toward a quorum.
    pub voting: bool,
    pub timing: Timing,
}

/// Timeouts grow by a fixed step with each round or counter, up to `max_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// With 0 this is in essence SCP as published, which takes seven message delays and which one liar can stall.
    /// Otherwise a leader names every ballot. The number itself is for whoever draws up the schedule: so many rounds go
    /// to leaders of good reputation, and the rest to all validators in an order that every node shares.
    pub led_rounds: u32,
    /// How long a node waits for a leader's value. It should cover two message delays.
    pub first_round_ms: u64,
    pub round_increment_ms: u64,
    /// How long a node waits for a ballot to be decided. It should cover five message delays.
    pub first_ballot_ms: u64,
    pub ballot_increment_ms: u64,
    pub max_ms: u64,
}

impl Timing {
    pub(crate) fn is_led(&self) -> bool {
        self.led_rounds > 0
    }

    pub(crate) fn round_ms(&self, round: u32) -> u64 {
        self.grown(self.first_round_ms, self.round_increment_ms, round)
    }

    pub(crate) fn ballot_ms(&self, counter: u32) -> u64 {
        self.grown(self.first_ballot_ms, self.ballot_increment_ms, counter)
    }

    fn grown(&self, first_ms: u64, increment_ms: u64, attempt: u32) -> u64 {
        first_ms
            .saturating_add(increment_ms.saturating_mul(attempt.saturating_sub(1).into()))
            .min(self.max_ms)
    }
}
