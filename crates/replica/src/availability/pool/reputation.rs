//! Lane reputation: which lanes we leave out of our proposals, for carrying bad signatures or withholding batches.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};

use super::limits::{
    MAX_RELAPSES, MAX_WITHHOLDING_STRIKES, SPOT_CHECK_PAYMENTS, STRIKES_FOR_A_BAD_SIGNATURE,
    STRIKES_TO_PASS_OVER,
};

#[derive(Default)]
pub(super) struct LaneReputation {
    strikes: BTreeMap<PublicKey, u32>,
    /// Lanes that carried a bad signature since the last ledger.
    spoiled: BTreeSet<PublicKey>,
    /// Lanes that were struck for withholding in this window of ledgers.
    withheld: BTreeSet<PublicKey>,
    /// How often each lane has done so again after it was let back in.
    relapses: BTreeMap<PublicKey, u32>,
    /// The payments of each lane that were spot-checked in this window.
    spot_checked: BTreeMap<PublicKey, usize>,
}

impl LaneReputation {
    pub fn found_bad_signature(&mut self, lane: PublicKey) {
        self.spoiled.insert(lane);
    }

    /// After each ledger, strikes `withholders` and each lane that carried a bad signature. A lane is struck for
    /// withholding once in a window, and gets two strikes, since the window's end takes one away.
    pub fn strike(&mut self, withholders: BTreeSet<PublicKey>) {
        for lane in withholders
            .into_iter()
            .filter(|lane| self.withheld.insert(*lane))
        {
            let strikes = self.strikes.entry(lane).or_default();
            *strikes += 1 + u32::from(*strikes < MAX_WITHHOLDING_STRIKES);
        }
        for lane in std::mem::take(&mut self.spoiled) {
            let was_in = !self.passes_over(&lane);
            let relapse =
                |relapses: &mut u32| *relapses = (*relapses + u32::from(was_in)).min(MAX_RELAPSES);
            let relapses = *self.relapses.entry(lane).and_modify(relapse).or_default();
            let strikes = self.strikes.entry(lane).or_default();
            *strikes = (*strikes).max(STRIKES_FOR_A_BAD_SIGNATURE << (2 * relapses));
        }
    }

    pub fn end_window(&mut self) {
        self.withheld.clear();
        self.spot_checked.clear();
        self.strikes.retain(|_, strikes| {
            *strikes -= 1;
            *strikes > 0
        });
    }

    /// Whether checking this batch can wait until a valid proposal lists it.
    pub fn defers_check(&mut self, batch: &Batch) -> bool {
        if !self.passes_over(&batch.lane()) {
            return false;
        }
        let checked = self.spot_checked.entry(batch.lane()).or_default();
        *checked += batch.payment_count();
        *checked > SPOT_CHECK_PAYMENTS
    }

    pub fn has_strikes(&self, lane: &PublicKey) -> bool {
        self.strikes.contains_key(lane)
    }

    pub fn passes_over(&self, lane: &PublicKey) -> bool {
        self.strikes
            .get(lane)
            .is_some_and(|strikes| *strikes >= STRIKES_TO_PASS_OVER)
    }

    pub fn passed_over(&self) -> impl Iterator<Item = &PublicKey> {
        self.strikes.keys().filter(|lane| self.passes_over(lane))
    }
}
