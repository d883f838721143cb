//! For a simulation, in which a hundred nodes share a thread and each checks the same signatures. A node never uses it.

use std::cell::RefCell;
use std::collections::HashSet;

use crate::Claim;

const MOST_REMEMBERED: usize = 1 << 16;

thread_local! {
    static HELD: RefCell<Option<HashSet<Claim>>> = const { RefCell::new(None) };
}

/// From now on [`Claim::holds`] skips, on this thread, claims that it has lately found to hold. No verdict changes.
pub fn remember_claims() {
    HELD.set(Some(HashSet::new()));
}

pub(crate) fn holds(claim: &Claim) -> bool {
    HELD.with_borrow_mut(|held| {
        let Some(held) = held else {
            return claim.verifies();
        };
        if held.len() >= MOST_REMEMBERED {
            held.clear();
        }
        held.contains(claim) || claim.verifies() && held.insert(*claim)
    })
}
