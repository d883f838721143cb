//! When a load has fallen behind. Its waits would then measure the load and not the network, so the run is void.

use crate::clock::{Micros, SECOND, seconds};

/// A payment is late if its client begins it this long after it was due.
const LATE: Micros = SECOND / 4;
const WINDOW: Micros = 5 * SECOND;
/// Fewer are a hiccup of the machine's, whatever share they are. Their waits count that time all the same.
const LEAST_LATE: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "the run is void: the load fell behind at {at_s:.0} s, when it began {late} of {begun} payments over {} s late; give it more cores, or lower the rate",
    seconds(LATE)
)]
pub struct FellBehind {
    at_s: f64,
    late: u64,
    begun: u64,
}

#[derive(Debug, Default)]
pub struct Lateness {
    window: u64,
    begun: u64,
    late: u64,
}

impl Lateness {
    /// Call it as a client begins each payment. It fails once enough of a window's were late to be its p99.
    pub fn note(&mut self, due: Micros, now: Micros) -> Result<(), FellBehind> {
        if now / WINDOW > self.window {
            (self.window, self.begun, self.late) = (now / WINDOW, 0, 0);
        }
        self.begun += 1;
        self.late += u64::from(now > due + LATE);
        let (at_s, late, begun) = (seconds(now), self.late, self.begun);
        match late >= LEAST_LATE.max(begun / 100) {
            true => Err(FellBehind { at_s, late, begun }),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a load of 10,000 payments a second for a minute is found void, if it begins each at that time.
    fn void_at_s(begins: impl Fn(Micros) -> Micros) -> Option<f64> {
        let mut lateness = Lateness::default();
        let mut due = (0..60 * SECOND).step_by(100);
        due.find_map(|due| Some(lateness.note(due, begins(due)).err()?.at_s))
    }

    #[test]
    fn a_load_that_is_a_tenth_too_slow_is_void_within_seconds() {
        assert!(void_at_s(|due| due + due / 10).is_some_and(|at_s| at_s < 3.0));
    }

    #[test]
    fn a_short_hiccup_voids_nothing() {
        let after_a_hiccup = |due: Micros| due.max(due / WINDOW * WINDOW + 300_000);
        assert_eq!(void_at_s(after_a_hiccup), None);
    }
}
