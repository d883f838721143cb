//! What waits for the replica's next turn: when that should begin, and in which order it takes things in.
//!
//! Waking the replica costs more than handling most messages, so wake-ups are coalesced. Urgent items, such as votes,
//! wake it at once. Others do too after a quiet spell, but while they keep coming they are collected at intervals.

use crate::{Channel, Input};

/// After items that were not urgent have been collected, further ones wait this long.
const COALESCING_MS: u64 = 10;
/// This many items begin a turn, urgent or not.
const MAX_COALESCED: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Now,
    /// It can wait a few milliseconds for others.
    Soon,
}

impl Urgency {
    pub fn of(input: &Input) -> Urgency {
        match input {
            Input::Message { message, .. } if message.channel() == Channel::Lanes => Urgency::Soon,
            Input::Recalled(_) | Input::SafetyChecked(_) => Urgency::Soon,
            _ => Urgency::Now,
        }
    }
}

/// Its times are by any one steady clock.
pub struct Intake<T> {
    urgent: Vec<T>,
    deferred: Vec<T>,
    defer_until_ms: u64,
}

impl<T> Default for Intake<T> {
    fn default() -> Intake<T> {
        Intake {
            urgent: Vec::new(),
            deferred: Vec::new(),
            defer_until_ms: 0,
        }
    }
}

impl<T> Intake<T> {
    pub fn push(&mut self, item: T, urgency: Urgency) {
        match urgency {
            Urgency::Now => self.urgent.push(item),
            Urgency::Soon => self.deferred.push(item),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.urgent.iter().chain(&self.deferred)
    }

    pub fn is_full(&self) -> bool {
        self.urgent.len() + self.deferred.len() >= MAX_COALESCED
    }

    /// From when on what waits is worth a turn. It may be in the past.
    pub fn ready_ms(&self) -> Option<u64> {
        match !self.urgent.is_empty() || self.is_full() {
            true => Some(0),
            false => (!self.deferred.is_empty()).then_some(self.defer_until_ms),
        }
    }

    /// Until then, an item that is not urgent begins no turn.
    pub fn defer_until_ms(&self) -> u64 {
        self.defer_until_ms
    }

    /// Moves all that waits into `items`, the urgent first.
    pub fn take(&mut self, now_ms: u64, items: &mut Vec<T>) {
        if !self.deferred.is_empty() {
            self.defer_until_ms = now_ms + COALESCING_MS;
        }
        items.append(&mut self.urgent);
        items.append(&mut self.deferred);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_go_first_and_batches_that_keep_coming_share_a_turn() {
        let (mut intake, mut taken) = (Intake::default(), Vec::new());
        intake.push("batch", Urgency::Soon);
        assert_eq!(intake.ready_ms(), Some(0));
        intake.push("vote", Urgency::Now);
        intake.take(100, &mut taken);
        assert_eq!((taken, intake.ready_ms()), (vec!["vote", "batch"], None));

        intake.push("batch", Urgency::Soon);
        assert_eq!(intake.ready_ms(), Some(100 + COALESCING_MS));
        intake.push("vote", Urgency::Now);
        assert_eq!(intake.ready_ms(), Some(0));
    }
}
