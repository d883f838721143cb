//! The batches that are in our log, and in no ledger yet. One that we have voted for stays until it is stale, or
//! that slot is over.

mod fair_share;
mod limits;
mod reputation;

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, BatchRef, Checked, Hash, Ledger, PublicKey, State, check_authors};
use trellis_quorum::NodeSet;

use self::limits::MIN_WEIGHT_BYTES;
use self::reputation::LaneReputation;
use crate::LOOSE_BATCH_WINDOWS;
use crate::context::{Context, View};

/// What a batch counts as in budgets and shares.
fn weight(batch: &Batch) -> u64 {
    (batch.size() as u64).max(MIN_WEIGHT_BYTES)
}

/// The hashes of those of `manifest`'s batches that the next ledger would take.
fn fresh<'a>(state: &State, manifest: &'a [BatchRef]) -> impl Iterator<Item = &'a Hash> {
    manifest
        .iter()
        .filter(|entry| state.is_fresh(entry))
        .map(|entry| &entry.hash)
}

/// A batch in the pool, and what we know about it.
pub(super) struct Held {
    pub batch: Batch,
    /// The checks of its payments, once they are done.
    pub checked: Option<Vec<Checked>>,
    /// We leave its lane out of our proposals, so its payments are not checked unless a valid proposal lists it.
    pub check_deferred: bool,
    /// It came while its lane was out for bad signatures. We never list it, or all such would be checked at once when the lane
    /// is back. Its author has handed any good payments in it to others.
    pub is_shunned: bool,
    /// Whether its author's signature is good. `None` while only its author's link vouches for it.
    pub authentic: Option<bool>,
    /// Whether its author has had us forward it.
    pub forwarded: bool,
    /// The tip when it went into the log.
    pub kept_at: u64,
    /// When it reached us, unless we had to ask for it, or had it from our disk.
    pub delivered_ms: Option<u64>,
    /// The first open slot with a valid proposal that lists it.
    pub listed_in: Option<u64>,
}

impl Held {
    /// A batch of which nothing is known yet.
    pub fn new(batch: Batch, kept_at: u64) -> Held {
        Held {
            batch,
            checked: None,
            check_deferred: false,
            is_shunned: false,
            authentic: None,
            forwarded: false,
            kept_at,
            delivered_ms: None,
            listed_in: None,
        }
    }

    /// Whether a ledger after `state` could take it, and the log would still bring it back after a restart.
    pub fn is_current(&self, state: &State) -> bool {
        state.tip().sequence < self.kept_until(state)
            && !state.is_stale(&self.batch.lane(), self.batch.number())
    }

    /// The last slot for which the log brings it back.
    fn kept_until(&self, state: &State) -> u64 {
        self.kept_at + LOOSE_BATCH_WINDOWS * state.window()
    }
}

/// A manifest's fresh batches.
pub(super) struct Lookup {
    pub held: Vec<Batch>,
    pub missing: Vec<Hash>,
}

/// A batch that we are about to vote for.
pub(super) struct Listed<'a> {
    pub batch: &'a Batch,
    /// The log would forget it before its slot is over, so it must be appended again.
    pub needs_keeping: bool,
    /// The check of its payments was deferred, and must begin now.
    pub needs_checking: bool,
}

/// The pool, while every author's signature in it has been checked. A manifest that we propose or vote for must hold no
/// batch that others could refuse, so only this can choose or validate one.
pub(super) struct Authenticated<'a>(&'a Pool);

impl Authenticated<'_> {
    /// `manifest`'s fresh batches, if we hold them all and their authors did sign them.
    pub fn batches(&self, state: &State, manifest: &[BatchRef]) -> Option<Vec<Batch>> {
        let authentic = |hash| {
            self.0
                .held
                .get(hash)
                .filter(|held| held.authentic == Some(true))
        };
        fresh(state, manifest)
            .map(|hash| authentic(hash).map(|held| held.batch.clone()))
            .collect()
    }
}

#[derive(Default)]
pub(super) struct Pool {
    held: BTreeMap<Hash, Held>,
    /// The weight of each lane's batches, and of all.
    lane_bytes: BTreeMap<PublicKey, u64>,
    bytes: u64,
    /// The bytes that were checked of each lane since they were last asked for.
    checked_bytes: BTreeMap<PublicKey, u64>,
    reputation: LaneReputation,
    /// How many batches it has ever taken in.
    arrivals: u64,
}

impl Pool {
    pub fn get(&self, hash: &Hash) -> Option<&Batch> {
        self.held.get(hash).map(|held| &held.batch)
    }

    pub fn delivered_ms(&self, batch: &Batch) -> Option<u64> {
        self.held.get(&batch.hash())?.delivered_ms
    }

    /// In the order of their hashes.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Batch> {
        self.held.values().map(|held| &held.batch)
    }

    /// The same with their hashes, which are at hand here without reading each batch.
    pub fn by_hash(&self) -> impl Iterator<Item = (Hash, &Batch)> {
        self.held.iter().map(|(hash, held)| (*hash, &held.batch))
    }

    pub fn look_up(&self, state: &State, manifest: &[BatchRef]) -> Lookup {
        let (mut held, mut missing) = (Vec::new(), Vec::new());
        for hash in fresh(state, manifest) {
            match self.get(hash) {
                Some(batch) => held.push(batch.clone()),
                None => missing.push(*hash),
            }
        }
        Lookup { held, missing }
    }

    /// The checks of all of `manifest`'s payments in order, once they are all done.
    pub fn checks(&self, state: &State, manifest: &[BatchRef]) -> Option<Vec<Checked>> {
        let lists: Option<Vec<&[Checked]>> = fresh(state, manifest)
            .map(|hash| self.held.get(hash)?.checked.as_deref())
            .collect();
        lists.map(|lists| lists.concat())
    }

    /// The batches of good lanes that had reached us by `since_ms`, and that `ledger`, which `state` has applied, left out.
    pub fn overlooked(
        &self,
        state: &State,
        ledger: &Ledger,
        since_ms: u64,
    ) -> impl Iterator<Item = &Batch> {
        // Only a batch's first window counts. Otherwise a lane that leaders rightly pass over would count against them.
        let new_since = ledger
            .header
            .sequence
            .saturating_sub(2 * state.window() - 1);
        let waiting = self.held.values().filter(move |held| {
            held.kept_at >= new_since
                && held.delivered_ms.is_some_and(|at_ms| at_ms <= since_ms)
                && !held.is_shunned
                && !self.reputation.is_in_doubt(&held.batch.lane())
                && held.is_current(state)
        });
        waiting.map(|held| &held.batch)
    }

    /// The batches that a leader would list, and that no open slot has listed yet.
    pub fn unlisted(&self, state: &State) -> impl Iterator<Item = &Batch> {
        let unlisted = self.held.values().filter(|held| held.listed_in.is_none());
        unlisted
            .filter(|held| self.may_list(state, held))
            .map(|held| &held.batch)
    }

    fn may_list(&self, state: &State, held: &Held) -> bool {
        let lane = held.batch.lane();
        held.authentic != Some(false)
            && !held.is_shunned
            && !self.reputation.passes_over(&lane)
            && state.roster().validator(&lane).is_some()
            && held.is_current(state)
    }

    pub fn bytes_of(&self, lane: &PublicKey) -> u64 {
        self.lane_bytes.get(lane).copied().unwrap_or(0)
    }

    /// Of the batches whose checks are under way, or waiting their turn.
    pub fn unchecked_bytes(&self) -> u64 {
        let unchecked = self
            .held
            .values()
            .filter(|held| held.checked.is_none() && !held.check_deferred);
        unchecked.map(|held| held.batch.size() as u64).sum()
    }

    /// While this stays the same, a search of the pool finds nothing new. In a stall the pool is large and turns are
    /// many, so searching in each would take the processors that the network needs to recover.
    pub fn version(&self, state: &State) -> (u64, u64) {
        (state.tip().sequence, self.arrivals)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn insert(&mut self, held: Held) {
        if held.checked.is_some() {
            *self.checked_bytes.entry(held.batch.lane()).or_default() += held.batch.size() as u64;
        }
        let (lane, size) = (held.batch.lane(), weight(&held.batch));
        if self.held.insert(held.batch.hash(), held).is_none() {
            *self.lane_bytes.entry(lane).or_default() += size;
            self.bytes += size;
            self.arrivals += 1;
        }
    }

    pub fn held_mut(&mut self, hash: &Hash) -> Option<&mut Held> {
        self.held.get_mut(hash)
    }

    pub fn record_check(&mut self, hash: &Hash, checked: Vec<Checked>) {
        let Some(held) = self.held.get_mut(hash) else {
            return;
        };
        if checked.iter().any(|payment| !payment.is_signed()) {
            self.reputation.found_bad_signature(held.batch.lane());
        }
        *self.checked_bytes.entry(held.batch.lane()).or_default() += held.batch.size() as u64;
        held.checked = Some(checked);
    }

    /// Checks the authors' signatures that were put off, all together, which costs a tenth of checking each on arrival.
    pub fn authenticate(&mut self, network: &Hash) -> Authenticated<'_> {
        let unsure: Vec<&mut Held> = self
            .held
            .values_mut()
            .filter(|held| held.authentic.is_none())
            .collect();
        let verdicts = check_authors(network, unsure.iter().map(|held| &held.batch));
        for (held, authentic) in unsure.into_iter().zip(verdicts) {
            held.authentic = Some(authentic);
            if !authentic {
                self.reputation.found_bad_signature(held.batch.lane());
            }
        }
        Authenticated(self)
    }

    /// Whether checking this batch can wait until a valid proposal lists it.
    pub fn defers_check(&mut self, batch: &Batch) -> bool {
        self.reputation.defers_check(batch)
    }

    /// Notes that a valid proposal for `slot` lists `hash`. Returns what must be done before we vote for it.
    pub fn list(&mut self, state: &State, slot: u64, hash: &Hash) -> Option<Listed<'_>> {
        let held = self.held.get_mut(hash)?;
        held.listed_in = Some(held.listed_in.map_or(slot, |earlier| earlier.min(slot)));
        let needs_keeping = held.kept_until(state) < slot;
        if needs_keeping {
            held.kept_at = state.tip().sequence;
        }
        Some(Listed {
            needs_keeping,
            needs_checking: std::mem::take(&mut held.check_deferred),
            batch: &held.batch,
        })
    }

    pub fn take_checked_bytes(&mut self) -> BTreeMap<PublicKey, u64> {
        std::mem::take(&mut self.checked_bytes)
    }

    /// Drops the batches that the tip's ledger has made stale, and what has waited longer than the log would remember it.
    pub fn sweep(&mut self, state: &State) {
        for (_, gone) in self.held.extract_if(.., |_, held| !held.is_current(state)) {
            let (lane, size) = (gone.batch.lane(), weight(&gone.batch));
            self.lane_bytes
                .entry(lane)
                .and_modify(|bytes| *bytes -= size);
            self.bytes -= size;
        }
        self.lane_bytes.retain(|_, bytes| *bytes > 0);
        for held in self.held.values_mut() {
            held.listed_in.take_if(|slot| *slot <= state.tip().sequence);
        }
    }

    pub fn reputation(&self) -> &LaneReputation {
        &self.reputation
    }

    /// Leaves `lanes` out at once, for as long as if they had been late again and again.
    pub fn leave_out(&mut self, view: &View, lanes: NodeSet) {
        for lane in lanes.iter() {
            self.reputation.leave_out_as_late(view, view.key_of(lane));
        }
    }

    /// Updates the lanes' reputations after a ledger, whose slot the `late` batches held up.
    pub fn judge_lanes(&mut self, cx: &mut Context, late: &BTreeSet<Hash>) {
        let lanes = late
            .iter()
            .filter_map(|hash| self.get(hash))
            .map(Batch::lane);
        // A lane cannot be expected to reach us without a link.
        let lanes = lanes.filter(|lane| cx.peers.is_linked(lane)).collect();
        self.reputation.judge(cx, lanes);
    }
}
