//! How long a validator gives a round.
//!
//! A leader has one *step* to nominate, its value has one more to earn our vote, and the round has two in all to reach a commit
//! certificate. The caller sets the step from what slots have lately taken.
//! A faulty leader is the likeliest reason for a timeout, so the first few change nothing.
//! After those the step doubles each time, until it is long enough for whatever the network has become.
//!
//! A node that leaves a round may not vote there again, and the next round needs a quorum just as this one does. So once it has
//! voted, it stays for as long as a quorum has neither voted nor left, within a bound. It also waits longer for a leader without whom
//! there is no quorum. Slow peers then cost time, but no round.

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
    /// The voters that seem to be down. The caller may leave it empty while the round is in its first step, unless a leader is
    /// `absent` or some node has [deserted](crate::Slot::deserters) it.
    pub down: NodeSet,
    /// How long a round may outlast its steps while it waits only for slow voters...
    pub overtime_ms: u64,
    /// ...or for a leader without whom there is no quorum.
    pub leader_overtime_ms: u64,
}

/// What a node has seen of its round's leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leader {
    Absent,
    Silent,
    HasNominated,
    HasDoneItsPart,
    /// It did its part for us, but too many others have left or were shown another value.
    HasLostItsQuorum,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Timer {
    /// When we entered the current round, unless that is the first.
    entered_ms: u64,
    /// When we first saw its leader's nomination.
    nominated_ms: Option<u64>,
    /// How many rounds we have waited out in vain. Rounds that others end early do not count, so liars cannot raise it quickly.
    timeouts: u32,
    /// The round's time was up when we last looked, but it was waiting only for slow nodes.
    is_in_overtime: bool,
}

impl Timer {
    pub fn enter_round(&mut self, now_ms: u64) {
        (self.entered_ms, self.nominated_ms) = (now_ms, None);
        self.is_in_overtime = false;
    }

    pub fn set_overtime(&mut self, is_in_overtime: bool) {
        self.is_in_overtime = is_in_overtime;
    }

    pub fn is_in_overtime(&self) -> bool {
        self.is_in_overtime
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
        let deadline_ms = match leader {
            // Asked for this early, the next round is ready by the time that the slot should start.
            Leader::Absent => start_ms.saturating_sub(step_ms),
            Leader::Silent | Leader::HasLostItsQuorum => began_ms + step_ms,
            Leader::HasNominated => {
                let nominated_ms = self.nominated_ms.unwrap_or(u64::MAX);
                nominated_ms.clamp(began_ms, began_ms + step_ms) + step_ms
            }
            Leader::HasDoneItsPart => began_ms + 2 * step_ms,
        };
        let overtime_ms = match leader {
            Leader::HasDoneItsPart => timing.overtime_ms,
            _ => timing.leader_overtime_ms,
        };
        Some(deadline_ms + overtime_ms * u64::from(self.is_in_overtime))
    }

    pub fn expire(&mut self, leader: Leader) {
        self.timeouts += u32::from(leader != Leader::Absent);
    }
}
