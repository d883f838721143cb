//! The batches that are in our log, and in no ledger yet. One leaves only when a ledger closes, so whatever we have
//! voted for stays until its slot is over.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, Checked, Hash, Ledger, PublicKey, State, check_authors};

use crate::LOOSE_BATCH_LEDGERS;

/// A lane with this many more bad ledgers than good ones lately is left out of our proposals.
const STRIKES_TO_PASS_OVER: u32 = 3;
const MOST_STRIKES: u32 = 8;
/// No honest lane ever carries a bad signature, and a bad one costs many times as much to check as a good one. A lane
/// stays out for two ledgers after the last that is found, and four times as long each time that it comes back to
/// offend again. So a firm that was mended is soon back, and one that lies by turns is soon out for long.
const STRIKES_FOR_A_BAD_SIGNATURE: u32 = STRIKES_TO_PASS_OVER + 2;
const MOST_RELAPSES: u32 = 4;
/// How many payments of a lane that is passed over are still checked in each slot, to see whether it has stopped.
const SPOT_CHECK_PAYMENTS: usize = 64;
const LEAST_WEIGHT_BYTES: u64 = 4 << 10;

/// What a batch counts as in budgets and shares. Each costs a message, a signature and a place in the manifest, so
/// an empty one must not be nearly free.
pub(super) fn weight(batch: &Batch) -> u64 {
    (batch.size() as u64).max(LEAST_WEIGHT_BYTES)
}

pub(super) struct Held {
    pub batch: Batch,
    pub checked: Option<Vec<Checked>>,
    /// Its lane is passed over, so its payments are not checked unless a valid proposal lists it.
    pub check_put_off: bool,
    /// Whether its author's signature is good. `None` while we have only the word of the author's link for it.
    pub authentic: Option<bool>,
    /// Whether its author has had us pass it on to our colleagues.
    pub passed_on: bool,
    /// The tip when it went into the log.
    pub kept_at: u64,
    /// When it reached us, unless we had to ask for it, or had it from our disk.
    pub delivered_ms: Option<u64>,
    /// Some ledger had taken it or passed it by before it came. Only a liar lists one, so it counts against nobody.
    pub is_outdated: bool,
}

#[derive(Default)]
pub(crate) struct Pool {
    pub(super) held: BTreeMap<Hash, Held>,
    lane_bytes: BTreeMap<PublicKey, u64>,
    bytes: u64,
    /// The bytes that have come from each lane since they were last asked for.
    arrivals: BTreeMap<PublicKey, u64>,
    strikes: BTreeMap<PublicKey, u32>,
    /// Lanes that carried a bad signature since the last ledger.
    spoiled: BTreeSet<PublicKey>,
    /// How often each lane has done so again after it was let back in.
    relapses: BTreeMap<PublicKey, u32>,
    /// The payments of each lane that were spot-checked since the last ledger.
    spot_checked: BTreeMap<PublicKey, usize>,
}

impl Pool {
    pub(super) fn insert(&mut self, held: Held) {
        *self.arrivals.entry(held.batch.lane()).or_default() += held.batch.size() as u64;
        self.hold(held);
    }

    fn hold(&mut self, held: Held) {
        let (lane, size) = (held.batch.lane(), weight(&held.batch));
        if self.held.insert(held.batch.hash(), held).is_none() {
            *self.lane_bytes.entry(lane).or_default() += size;
            self.bytes += size;
        }
    }

    pub fn record_check(&mut self, hash: &Hash, checked: Vec<Checked>) {
        let Some(held) = self.held.get_mut(hash) else {
            return;
        };
        if checked.iter().any(|payment| !payment.signed) {
            self.spoiled.insert(held.batch.lane());
        }
        held.checked = Some(checked);
    }

    /// Checks the authors' signatures that were put off, all together, which costs a tenth of checking each on arrival.
    /// A manifest that we propose or vote for must hold none that others could refuse.
    pub fn authenticate(&mut self, network: &Hash) {
        let unsure: Vec<&mut Held> = self
            .held
            .values_mut()
            .filter(|held| held.authentic.is_none())
            .collect();
        let verdicts = check_authors(network, unsure.iter().map(|held| &held.batch));
        for (held, authentic) in unsure.into_iter().zip(verdicts) {
            held.authentic = Some(authentic);
            self.spoiled.extend((!authentic).then(|| held.batch.lane()));
        }
    }

    /// Those of `manifest`'s batches whose checks were put off, and must begin now.
    pub fn take_put_off(&mut self, manifest: &[Hash]) -> Vec<Batch> {
        let put_off = |hash| {
            let held = self.held.get_mut(hash)?;
            std::mem::take(&mut held.check_put_off).then(|| held.batch.clone())
        };
        manifest.iter().filter_map(put_off).collect()
    }

    pub fn get(&self, hash: &Hash) -> Option<&Batch> {
        self.held.get(hash).map(|held| &held.batch)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn take_arrivals(&mut self) -> BTreeMap<PublicKey, u64> {
        std::mem::take(&mut self.arrivals)
    }

    /// Of the batches whose checks are under way, or waiting their turn.
    pub fn unchecked_bytes(&self) -> u64 {
        let unchecked = self
            .held
            .values()
            .filter(|held| held.checked.is_none() && !held.check_put_off);
        unchecked.map(|held| held.batch.size() as u64).sum()
    }

    pub fn bytes_of(&self, lane: &PublicKey) -> u64 {
        self.lane_bytes.get(lane).copied().unwrap_or(0)
    }

    /// Those of `manifest`'s batches that we hold, and those that we lack.
    pub fn sort_out(&self, manifest: &[Hash]) -> (Vec<Batch>, Vec<Hash>) {
        let (mut held, mut missing) = (Vec::new(), Vec::new());
        for hash in manifest {
            match self.get(hash) {
                Some(batch) => held.push(batch.clone()),
                None => missing.push(*hash),
            }
        }
        (held, missing)
    }

    /// `manifest`'s batches, if we hold them all and have found them authentic.
    pub fn batches(&self, manifest: &[Hash]) -> Option<Vec<Batch>> {
        let authentic = |hash| {
            self.held
                .get(hash)
                .filter(|held| held.authentic == Some(true))
        };
        manifest
            .iter()
            .map(|hash| authentic(hash).map(|held| held.batch.clone()))
            .collect()
    }

    /// The checks of all of `manifest`'s payments in order, once they are all done.
    pub fn checks(&self, manifest: &[Hash]) -> Option<Vec<Checked>> {
        let lists: Option<Vec<&[Checked]>> = manifest
            .iter()
            .map(|hash| self.held.get(hash)?.checked.as_deref())
            .collect();
        lists.map(|lists| lists.concat())
    }

    /// Drops what the tip's ledger took or passed by, and what has waited longer than the log would remember it.
    pub fn sweep(&mut self, state: &State) {
        let held = std::mem::take(&mut self.held);
        (self.lane_bytes, self.bytes) = (BTreeMap::new(), 0);
        for held in held.into_values() {
            let fresh = state.tip().sequence < held.kept_at + LOOSE_BATCH_LEDGERS;
            if fresh && held.batch.number() > state.lane_tip(&held.batch.lane()) {
                self.hold(held);
            }
        }
    }

    /// The lanes of those `listed` batches that came only because we asked for them.
    pub(super) fn undelivered_lanes<'a>(
        &self,
        listed: impl Iterator<Item = &'a Hash>,
    ) -> BTreeSet<PublicKey> {
        let held = listed.filter_map(|hash| self.held.get(hash));
        let undelivered = held.filter(|held| held.delivered_ms.is_none() && !held.is_outdated);
        undelivered.map(|held| held.batch.lane()).collect()
    }

    /// After each ledger, strikes `withholders` and each lane that carried a bad signature.
    pub fn judge_lanes(&mut self, withholders: BTreeSet<PublicKey>) {
        for lane in withholders {
            let strikes = self.strikes.entry(lane).or_default();
            *strikes += 1 + u32::from(*strikes < MOST_STRIKES);
        }
        for lane in std::mem::take(&mut self.spoiled) {
            let was_in = !self.passes_over(&lane);
            let relapse =
                |relapses: &mut u32| *relapses = (*relapses + u32::from(was_in)).min(MOST_RELAPSES);
            let relapses = *self.relapses.entry(lane).and_modify(relapse).or_default();
            let strikes = self.strikes.entry(lane).or_default();
            *strikes = (*strikes).max(STRIKES_FOR_A_BAD_SIGNATURE << (2 * relapses));
        }
        self.spot_checked.clear();
        self.strikes.retain(|_, strikes| {
            *strikes -= 1;
            *strikes > 0
        });
    }

    /// Whether checking this batch can wait until a valid proposal lists it.
    pub(super) fn puts_off_check(&mut self, batch: &Batch) -> bool {
        if !self.passes_over(&batch.lane()) {
            return false;
        }
        let checked = self.spot_checked.entry(batch.lane()).or_default();
        *checked += batch.payment_count();
        *checked > SPOT_CHECK_PAYMENTS
    }

    pub(super) fn passes_over(&self, lane: &PublicKey) -> bool {
        self.strikes
            .get(lane)
            .is_some_and(|strikes| *strikes >= STRIKES_TO_PASS_OVER)
    }

    pub fn passed_over(&self) -> impl Iterator<Item = &PublicKey> {
        self.strikes.keys().filter(|lane| self.passes_over(lane))
    }

    /// The batches that `ledger` left out, of good lanes, that had reached us by `since_ms`.
    pub fn overlooked(&self, ledger: &Ledger, since_ms: u64) -> impl Iterator<Item = &Batch> {
        let taken: BTreeSet<Hash> = ledger.proposal.manifest.iter().copied().collect();
        let sequence = ledger.header.sequence;
        let waiting = self.held.iter().filter(move |(hash, held)| {
            // Only a batch's first ledger counts. Otherwise a lane that leaders rightly pass over would count against them.
            let is_new =
                held.kept_at + 1 == sequence && !self.strikes.contains_key(&held.batch.lane());
            let was_waiting =
                !held.is_outdated && held.delivered_ms.is_some_and(|at_ms| at_ms <= since_ms);
            is_new && was_waiting && !taken.contains(hash)
        });
        waiting.map(|(_, held)| &held.batch)
    }
}
