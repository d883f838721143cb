//! Waits count from when a payment fell due, so a load that falls behind would blame the network for its own delay.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Void;
use crate::clock::{Micros, SECOND};

/// A run is void if more than one payment in a hundred leaves later than this after it was due.
pub const MOST_LATE: Micros = SECOND;

/// Tells during a run that it can no longer keep to that.
pub struct Punctuality {
    late: AtomicU64,
    allowed: u64,
}

impl Punctuality {
    /// For a run of at most so many payments.
    pub fn of(payments: u64) -> Punctuality {
        Punctuality {
            late: AtomicU64::new(0),
            allowed: payments / 100,
        }
    }

    /// A payment's first try is leaving.
    pub fn note(&self, due: Micros, now: Micros) {
        if now > due + MOST_LATE {
            self.late.fetch_add(1, Relaxed);
        }
    }

    pub fn check(&self) -> Result<(), Void> {
        match self.late.load(Relaxed) > self.allowed {
            true => Err(Void::Behind),
            false => Ok(()),
        }
    }
}
