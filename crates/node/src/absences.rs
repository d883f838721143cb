//! Counting the jumps of the clock. After one, the machine may have been put back from a snapshot with its memory, and have
//! forgotten ledgers that it has shown. Or it was only paused, while its peers may have found a fork and stopped.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use trellis_replica::Now;

use crate::clock::Clock;

const TICK: Duration = Duration::from_millis(250);
/// It takes longer than this to run on from a snapshot and be put back. A node that is merely busy has shorter gaps.
const ABSENCE_MS: u64 = 3_000;

pub(crate) struct Absences {
    clock: Clock,
    /// When any thread last looked, and the count by then.
    seen: Mutex<(Now, u64)>,
}

impl Absences {
    /// It must be started on the API's runtime.
    pub fn start(clock: Clock) -> Arc<Absences> {
        let seen = Mutex::new((clock.now(), 0));
        let absences = Arc::new(Absences { clock, seen });
        let ticking = absences.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(TICK).await;
                ticking.count();
            }
        });
        absences
    }

    /// This reads the clock itself, so whichever thread wakes first knows of an absence.
    pub fn count(&self) -> u64 {
        let (last, count) = &mut *self.seen.lock();
        let now = self.clock.now();
        // A restored machine's steady clock goes on from the snapshot, and only its wall clock is set right.
        let gap_ms = (now.steady_ms - last.steady_ms).max(now.wall_ms.abs_diff(last.wall_ms));
        if gap_ms >= ABSENCE_MS {
            *count += 1;
            tracing::warn!(
                gap_ms,
                "the clock has jumped; clients wait until a quorum has shown how far the ledger is"
            );
        }
        *last = now;
        *count
    }
}
