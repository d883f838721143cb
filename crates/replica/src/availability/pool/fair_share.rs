//! Choosing a manifest: everything that is waiting, or when that is more than a ledger holds, an equal share for each
//! firm that can use one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use trellis_ledger::{Batch, BatchRef, Charter, MAX_MANIFEST_BATCHES, PublicKey, State};

use super::{Authenticated, Pool, weight};

impl Authenticated<'_> {
    /// For `slot`, leaving out what earlier slots have listed. A lane in `stops` is
    /// taken only below that number. `tie_break` is random, so that no firm always goes last.
    pub fn choose(
        &self,
        state: &State,
        charter: &Charter,
        slot: u64,
        stops: &BTreeMap<PublicKey, u64>,
        tie_break: u64,
    ) -> Vec<BatchRef> {
        let mut queues = self.0.queues_by_firm(state, slot);
        for queue in &mut queues {
            queue.retain(|batch| {
                stops
                    .get(&batch.lane())
                    .is_none_or(|stop| batch.number() < *stop)
            });
        }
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
            // A firm whose next batch does not fit is done: taking later ones could make that one stale.
            if size <= room
                && served <= charter.max_firm_bytes
                && manifest.len() < MAX_MANIFEST_BATCHES
            {
                manifest.extend(state.refer_to(batch));
                room -= size;
                least_served.push(Reverse((served, turn, firm)));
            }
        }
        manifest
    }
}

impl Pool {
    /// For each firm, its batches with the oldest last.
    fn queues_by_firm(&self, state: &State, slot: u64) -> Vec<Vec<&Batch>> {
        let roster = state.roster();
        let mut queues = vec![Vec::new(); roster.map().firms.len()];
        for held in self
            .held
            .values()
            .filter(|held| held.authentic == Some(true))
        {
            let is_wanted = held.listed_in.is_none_or(|listed_in| listed_in >= slot)
                && self.may_list(state, held);
            if let Some(author) = roster.validator(&held.batch.lane()).filter(|_| is_wanted) {
                queues[roster.firm_index(author)].push(&held.batch);
            }
        }
        for queue in &mut queues {
            queue.sort_by_key(|batch| Reverse((batch.number(), batch.lane())));
            // An author that equivocates has two batches of one number.
            queue.dedup_by_key(|batch| (batch.number(), batch.lane()));
        }
        queues
    }
}
