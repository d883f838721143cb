//! For a simulation, in which a hundred nodes share a thread and each checks the same signatures. It checks each
//! once, and counts what the nodes asked for, so that it can charge them for that. A node never uses it.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;

use crate::Claim;
use crate::groups::check_in_groups;

const MOST_REMEMBERED: usize = 1 << 16;

thread_local! {
    static HELD: RefCell<Option<HashSet<Claim>>> = const { RefCell::new(None) };
    static EFFORT: Cell<Effort> = Cell::default();
}

/// How many claims were checked one by one, and how many in how many groups.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub single: u64,
    pub groups: u64,
    pub grouped: u64,
}

/// What this thread was asked to check since the last call, remembered or not.
pub fn take_effort() -> Effort {
    EFFORT.take()
}

/// From now on this thread skips claims that it has lately found to hold. No verdict changes.
pub fn remember_claims() {
    HELD.set(Some(HashSet::new()));
}

pub(crate) fn holds(claim: &Claim) -> bool {
    let mut effort = EFFORT.get();
    effort.single += 1;
    EFFORT.set(effort);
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

pub(crate) fn check(claims: &[Claim]) -> Vec<bool> {
    let mut effort = EFFORT.get();
    effort.groups += u64::from(!claims.is_empty());
    effort.grouped += claims.len() as u64;
    EFFORT.set(effort);
    HELD.with_borrow_mut(|held| {
        let Some(held) = held else {
            return check_in_groups(claims);
        };
        if held.len() >= MOST_REMEMBERED {
            held.clear();
        }
        let unknown = Vec::from_iter(claims.iter().filter(|it| !held.contains(it)).copied());
        let verdicts = unknown.iter().zip(check_in_groups(&unknown));
        held.extend(verdicts.filter(|(_, holds)| *holds).map(|(claim, _)| claim));
        claims.iter().map(|claim| held.contains(claim)).collect()
    })
}
