//! Timing slots, as a client would feel them.

use trellis_replica::Replica;

use super::World;
use crate::oracle::Broken;

/// Far longer than any slot that ends at all.
const LONGEST_SLOT_MS: u64 = 60_000;

impl World {
    /// Runs until half of the machines have closed the next ledger, and returns how long after half had begun its slot that is.
    /// It suits a window of one slot, where none has begun before the last has closed.
    pub fn time_a_slot(&mut self) -> Result<u64, Broken> {
        let sequence = self.height() + 1;
        let has_closed = |it: &Replica| it.state().tip().sequence >= sequence;
        self.run_until_half(|it| it.has_begun(sequence) || has_closed(it))?;
        let began_ms = self.now_ms;
        self.run_until_half(has_closed)?;
        Ok(self.now_ms - began_ms)
    }

    fn run_until_half(&mut self, test: impl Fn(&Replica) -> bool) -> Result<bool, Broken> {
        self.run_until(LONGEST_SLOT_MS, |world| {
            let replicas = (0..world.machine_count()).filter_map(|at| world.replica(at));
            2 * replicas.filter(|it| test(it)).count() >= world.machine_count()
        })
    }
}
