//! Choosing a manifest: everything that is waiting, or when that is more than a ledger holds, an equal share for each
//! firm that can use one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trellis_ledger::{Batch, BatchRef, MAX_MANIFEST_BATCHES, State};

use super::weight;

/// `queues` has each firm's batches, oldest first. `tie_break` is random, so that no firm always goes last.
pub(in crate::availability) fn share_out(
    state: &State,
    mut queues: Vec<Vec<&Batch>>,
    tie_break: u64,
) -> Vec<BatchRef> {
    for queue in &mut queues {
        // An author that equivocates has two batches of one number.
        queue.dedup_by_key(|batch| (batch.number(), batch.lane()));
        queue.reverse();
    }
    let charter = &state.rulebook().charter;
    let firms = queues.len();
    let turn = |firm: usize| (firm + tie_break as usize % firms) % firms;
    let mut least_served: BinaryHeap<_> = (0..firms)
        .map(|firm| Reverse((0, turn(firm), firm)))
        .collect();
    let (mut manifest, mut room) = (Vec::new(), charter.max_ledger_bytes);
    while let Some(Reverse((served, turn, firm))) = least_served.pop() {
        let Some(batch) = queues[firm].pop() else {
            continue;
        };
        let (size, served) = (batch.size() as u64, served + weight(batch));
        let ceiling = (state.rulebook()).ceiling_of(&state.roster().map().firms[firm].name);
        // A firm whose next batch does not fit is done: taking later ones could make that one stale.
        if size <= room && served <= ceiling && manifest.len() < MAX_MANIFEST_BATCHES {
            manifest.extend(state.refer_to(batch));
            room -= size;
            least_served.push(Reverse((served, turn, firm)));
        }
    }
    manifest
}
