//! How long a validator gives a round.
//!
//! A leader has one *step* to nominate, its value has one more to earn our vote, and the round has two in all to reach a commit
//! certificate. The caller sets the step from what slots have lately taken.
//! A faulty leader is the likeliest reason for a timeout, so the first few change nothing.
//! After those the step doubles each time, until it is long enough for whatever the network has become.

use trellis_quorum::NodeSet;

/// How many of a slot's rounds may time out before the node stops blaming their leaders, and blames its timeouts.
pub const QUICK_ROUNDS: u32 = 4;
/// Doubling stops here, so that a slot ends soon after a long outage does.
const MAX_STEP_MS: u64 = 8_000;

/// The caller's view of time, which may change from one call to the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    /// When the slot should get its nomination. Until there is such a time no round is timed, and the first is not led.
    pub start_ms: Option<u64>,
    pub step_ms: u64,
    /// The validators that seem to be down, or have just failed as leaders. If one leads one of the first rounds, that is given up at once.
    pub absent: NodeSet,
}

/// What a node has seen of its round's leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leader {
    Absent,
    Silent,
    HasNominated,
    HasDoneItsPart,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Timer {
    /// When we entered the current round, unless that is the first.
    entered_ms: u64,
    /// When we first saw its leader's nomination.
    nominated_ms: Option<u64>,
    /// How many rounds we have waited out in vain. Rounds that others end early do not count, so liars cannot raise it quickly.
    timeouts: u32,
}

impl Timer {
    pub fn enter_round(&mut self, now_ms: u64) {
        (self.entered_ms, self.nominated_ms) = (now_ms, None);
    }

    pub fn entered_ms(&self) -> u64 {
        self.entered_ms
    }

    pub fn observe(&mut self, leader: Leader, now_ms: u64) {
        if leader == Leader::HasNominated {
            self.nominated_ms.get_or_insert(now_ms);
        }
    }

    pub fn deadline(&self, timing: &Timing, leader: Leader) -> Option<u64> {
        let doublings = (self.timeouts + 1).saturating_sub(QUICK_ROUNDS);
        let doubled_ms = timing.step_ms.saturating_mul(1 << doublings.min(16));
        let step_ms = doubled_ms.min(MAX_STEP_MS).max(timing.step_ms);
        let start_ms = timing.start_ms?;
        let began_ms = start_ms.max(self.entered_ms);
        Some(match leader {
            // Asked for this early, the next round is ready by the time that the slot should start.
            Leader::Absent => start_ms.saturating_sub(step_ms),
            Leader::Silent => began_ms + step_ms,
            Leader::HasNominated => {
                let nominated_ms = self.nominated_ms.unwrap_or(u64::MAX);
                nominated_ms.clamp(began_ms, began_ms + step_ms) + step_ms
            }
            Leader::HasDoneItsPart => began_ms + 2 * step_ms,
        })
    }

    pub fn expire(&mut self, leader: Leader) {
        self.timeouts += u32::from(leader != Leader::Absent);
    }
}
