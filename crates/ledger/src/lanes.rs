//! Which batches of each lane the ledgers have taken, so that none is taken twice.
//!
//! Leaders of overlapping slots do not wait for each other, so a lane's batches can be agreed slightly out of order.
//! Each lane therefore has a sliding window, like the anti-replay window of IPsec: the few highest numbers that were
//! taken, and a floor at or below which no number can be taken any more.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::PublicKey;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lanes(BTreeMap<PublicKey, Taken>);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Taken {
    floor: u64,
    /// In rising order, all above the floor.
    above: Vec<u64>,
}

impl Lanes {
    /// Tells whether no later ledger can take the lane's batch of a number. Once true, it stays true.
    pub fn stale_numbers(&self, lane: &PublicKey) -> impl Fn(u64) -> bool {
        let taken = self.0.get(lane);
        move |number| match taken {
            Some(taken) => number <= taken.floor || taken.above.contains(&number),
            None => number == 0,
        }
    }

    pub fn highest(&self, lane: &PublicKey) -> u64 {
        self.0
            .get(lane)
            .map_or(0, |taken| *taken.above.last().unwrap_or(&taken.floor))
    }

    /// Notes a batch that was not stale, and keeps at most `kept` numbers above the lane's floor.
    pub fn take(&mut self, lane: PublicKey, number: u64, kept: usize) {
        let taken = self.0.entry(lane).or_default();
        taken
            .above
            .insert(taken.above.partition_point(|lower| *lower < number), number);
        if taken.above.len() > kept {
            taken.floor = taken.above.remove(0);
        }
    }
}
