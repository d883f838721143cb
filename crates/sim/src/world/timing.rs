//! Timing slots, as a client would feel them.

use super::World;
use crate::machine::EPOCH_MS;
use crate::oracle::Broken;

/// Far longer than any slot that ends at all.
const LONGEST_SLOT_MS: u64 = 60_000;
const OLDEST_MS: u64 = 1_500;

impl World {
    /// Runs until half of the machines have closed the next ledger, and returns how long after it was due that is.
    pub fn time_a_slot(&mut self) -> Result<u64, Broken> {
        let tip = self.chain.tip();
        let (sequence, ledger_ms) = (tip.sequence + 1, self.plan.charter.ledger_ms);
        // A liar's close time can be any age, and nodes do not go by one that is too old.
        let due_ms = (tip.close_time_ms - EPOCH_MS + ledger_ms)
            .max(self.now_ms + ledger_ms.saturating_sub(OLDEST_MS));
        let has_closed = |world: &World, at| {
            world
                .replica(at)
                .is_some_and(|it| it.state().tip().sequence >= sequence)
        };
        let began_ms = self.now_ms;
        self.run_until(LONGEST_SLOT_MS, |world| world.height() >= sequence)?;
        while self.now_ms < began_ms + LONGEST_SLOT_MS
            && 2 * (0..self.machine_count())
                .filter(|at| has_closed(self, *at))
                .count()
                < self.machine_count()
        {
            self.run_for(5)?;
        }
        Ok(self.now_ms.saturating_sub(due_ms))
    }
}
