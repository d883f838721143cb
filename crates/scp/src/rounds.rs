//! Nomination's rounds: each adds one leader from a schedule that all nodes share.
//!
//! Where leaders name the ballots, these rounds keep pace with theirs, and the timer here is not used.

use trellis_quorum::NodeId;

use crate::Timing;

/// After its last round, a schedule starts over.
pub(crate) fn leader_in(schedule: &[NodeId], round: u32) -> Option<NodeId> {
    let place = (round as usize)
        .checked_sub(1)?
        .checked_rem(schedule.len())?;
    Some(schedule[place])
}

#[derive(Clone, Debug)]
pub(crate) struct Rounds {
    timing: Timing,
    schedule: Vec<NodeId>,
    round: u32,
    ends_ms: u64,
    /// Everyone who has led so far (L), earliest first.
    leaders: Vec<NodeId>,
}

impl Rounds {
    pub fn new(timing: Timing) -> Rounds {
        Rounds {
            timing,
            schedule: Vec::new(),
            round: 1,
            ends_ms: 0,
            leaders: Vec::new(),
        }
    }

    pub fn set_schedule(&mut self, schedule: Vec<NodeId>, start_ms: u64) {
        self.schedule = schedule;
        self.ends_ms = (1..=self.round)
            .map(|round| self.timing.round_ms(round))
            .fold(start_ms, u64::saturating_add);
        self.admit_leaders();
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn leaders(&self) -> &[NodeId] {
        &self.leaders
    }

    pub fn schedule(&self) -> &[NodeId] {
        &self.schedule
    }

    pub fn next_leader(&self) -> Option<NodeId> {
        self.schedule.get(self.round as usize).copied()
    }

    /// The last round of the schedule never ends.
    pub fn deadline(&self) -> Option<u64> {
        self.next_leader().map(|_| self.ends_ms)
    }

    /// Rounds end at fixed times from the start, so nodes stay in step however early or late one of them moves on.
    pub fn start_next(&mut self) {
        self.round += 1;
        self.ends_ms = self
            .ends_ms
            .saturating_add(self.timing.round_ms(self.round));
        self.admit_leaders();
    }

    fn admit_leaders(&mut self) {
        for leader in self.schedule.iter().take(self.round as usize) {
            if !self.leaders.contains(leader) {
                self.leaders.push(*leader);
            }
        }
    }
}
