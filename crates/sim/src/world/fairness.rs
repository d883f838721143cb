//! Two oracles for scheduling and admission. Only a scenario knows which firms keep within their shares, and that its ledgers
//! and disks have room. So it must ask for each.

use trellis_replica::{Answer, Source, TryLater};

use super::World;
use crate::capacity::Direction;
use crate::oracle::{Verdict, ensure};

/// A processor that has this much work ahead of it has no room.
const FULL_US: u64 = 50_000;
/// Refusals may outlast a shortage by this long.
const AFTERMATH_MS: u64 = 10_000;

impl World {
    /// A firm within its share waits a bounded time, whatever the others send. From now on, each of these machines must handle
    /// every message of the others in the turn for which it was read, and hold none of them back.
    pub fn demand_fair_service(&mut self, modest: &[usize]) {
        self.fairness.modest = modest.to_vec();
    }

    /// From now on, no node may refuse a payment as overloaded while all processors and links have room.
    pub fn demand_that_room_is_used(&mut self) {
        self.fairness.excused_until_ms = Some(0);
    }

    /// Once a turn has taken all that its scheduler gives it.
    pub(super) fn check_service(&mut self, at: usize) -> Verdict {
        let (modest, machines) = (&self.fairness.modest, &self.machines);
        let Some(process) = (machines[at].process.as_ref()).filter(|_| modest.contains(&at)) else {
            return Ok(());
        };
        for source in process.scheduler.waiting() {
            let is_modest = matches!(source, Source::Peer(key, _) if modest.iter().any(|it| machines[*it].public == key));
            ensure!(
                !is_modest,
                Fairness,
                "it holds back {source:?}, whose firm is within its share"
            );
        }
        Ok(())
    }

    /// At the end of a turn.
    pub(super) fn note_shortage(&mut self, at: usize) {
        let (Some(capacity), Some(until_ms)) =
            (&mut self.capacity, &mut self.fairness.excused_until_ms)
        else {
            return;
        };
        let processor = &capacity.processors[at];
        let busy_until_us = processor.turn_until_us().max(processor.checks_until_us());
        let has_queue = |direction| capacity.pipe(at, direction).next_ms().is_some();
        if busy_until_us >= self.now_ms * 1_000 + FULL_US
            || [Direction::Up, Direction::Down].into_iter().any(has_queue)
        {
            *until_ms = self.now_ms + AFTERMATH_MS;
        }
    }

    pub(super) fn check_refusal(&self, answer: Answer) -> Verdict {
        let is_excused = (self.fairness.excused_until_ms).is_none_or(|it| self.now_ms < it);
        ensure!(
            is_excused || answer != Answer::TryLater(TryLater::Overloaded),
            Fairness,
            "it says that it is overloaded, though all processors and links have room"
        );
        Ok(())
    }
}
