//! The batches that are in our log, and in no ledger yet. One that we have voted for stays until it is stale, or
//! that slot is over.

mod fair_share;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, BatchRef, Checked, Hash, PublicKey, State, check_authors};

pub(super) use self::fair_share::share_out;
use super::limits::{MIN_WEIGHT_BYTES, MOST_UNCHECKED_BYTES};
use crate::LOOSE_BATCH_WINDOWS;
use crate::wire::message::ShortHash;

/// What a batch counts as in budgets and shares.
pub(super) fn weight(batch: &Batch) -> u64 {
    (batch.size() as u64).max(MIN_WEIGHT_BYTES)
}

/// The hashes of those of `manifest`'s batches that the next ledger would take.
pub(super) fn fresh<'a>(state: &State, manifest: &'a [BatchRef]) -> impl Iterator<Item = &'a Hash> {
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
    /// Whether they found a bad signature, which no honest lane carries.
    pub has_bad_payment: bool,
    /// Whether its author's signature is good. `None` while only its author's link vouches for it.
    pub authentic: Option<bool>,
    /// Whether its author has had us forward it.
    pub forwarded: bool,
    /// The tip when it went into the log.
    pub kept_at: u64,
    /// When it reached us, or 0 if we had it from our disk.
    pub arrived_ms: u64,
    /// We had to ask for it, and no copy has come unasked since.
    pub was_fetched: bool,
    /// The first open slot with a valid proposal that lists it.
    pub listed_in: Option<u64>,
    /// The ids of the appends in it, once a client has asked after any.
    pub appends: OnceCell<Vec<Hash>>,
}

impl Held {
    /// A batch of which nothing is known yet.
    pub fn new(batch: Batch, kept_at: u64) -> Held {
        Held {
            batch,
            checked: None,
            has_bad_payment: false,
            authentic: None,
            forwarded: false,
            kept_at,
            arrived_ms: 0,
            was_fetched: false,
            listed_in: None,
            appends: OnceCell::new(),
        }
    }

    pub fn appends(&self, network: &Hash) -> &[Hash] {
        self.appends.get_or_init(|| {
            let payments = self.batch.payments().enumerate();
            let actions = payments.filter(|(_, it)| it.account().is_some());
            Vec::from_iter(actions.map(|(place, it)| match &self.checked {
                Some(checked) => checked[place].id(),
                None => it.id(network),
            }))
        })
    }

    /// Whether a ledger after `state` could take it, and the log would still bring it back after a restart.
    pub fn is_current(&self, state: &State) -> bool {
        state.tip().sequence < self.kept_until(state)
            && !state.is_stale(&self.batch.lane(), self.batch.number())
    }

    /// Whether every signature in it has been found good.
    pub fn is_sound(&self) -> bool {
        self.authentic == Some(true) && self.checked.is_some() && !self.has_bad_payment
    }

    /// Whether no earlier slot has listed it, and we will keep it until `slot` is over.
    pub fn waits_for(&self, state: &State, slot: u64) -> bool {
        self.listed_in.is_none_or(|it| it >= slot) && slot <= self.kept_until(state)
    }

    /// Whether we know of nothing that would keep it out of an honest proposal for good.
    fn may_be_listed(&self, state: &State) -> bool {
        self.authentic != Some(false)
            && !self.has_bad_payment
            && state.roster().validator(&self.batch.lane()).is_some()
            && self.is_current(state)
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
}

/// The pool, while every author's signature in it has been checked. A manifest that we propose or vote for must hold no
/// batch that others could refuse, so only this can choose or validate one.
pub(super) struct Authenticated<'a>(&'a Pool);

impl<'a> Authenticated<'a> {
    pub fn sound(self) -> impl Iterator<Item = &'a Held> {
        self.0.held.values().filter(|held| held.is_sound())
    }

    /// For each firm, the batches that `slot` might list, oldest first.
    pub fn waiting_by_firm(self, state: &State, slot: u64) -> Vec<Vec<&'a Held>> {
        let roster = state.roster();
        let mut queues = vec![Vec::new(); roster.map().firms.len()];
        for held in self.0.held.values() {
            if held.waits_for(state, slot)
                && held.may_be_listed(state)
                && let Some(author) = roster.validator(&held.batch.lane())
            {
                queues[roster.firm_index(author)].push(held);
            }
        }
        for queue in &mut queues {
            queue.sort_by_key(|held| (held.batch.number(), held.batch.lane()));
        }
        queues
    }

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
    /// How many batches it has ever taken in.
    arrivals: u64,
}

impl Pool {
    pub fn get(&self, hash: &Hash) -> Option<&Batch> {
        self.held.get(hash).map(|held| &held.batch)
    }

    pub fn arrived_ms(&self, batch: &Batch) -> Option<u64> {
        Some(self.held.get(&batch.hash())?.arrived_ms)
    }

    /// The whole hash of a batch that we hold.
    pub fn find(&self, name: &ShortHash) -> Option<Hash> {
        let least = Hash(std::array::from_fn(|at| name.get(at).copied().unwrap_or(0)));
        let (hash, _) = self.held.range(least..).next()?;
        hash.0.starts_with(name).then_some(*hash)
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

    /// Of a manifest whose batches we hold.
    pub fn unchecked_bytes(&self, state: &State, manifest: &[BatchRef]) -> usize {
        let held = fresh(state, manifest).filter_map(|it| self.held.get(it));
        let unchecked = held.filter(|it| it.checked.is_none());
        unchecked.map(|it| it.batch.size()).sum()
    }

    /// Whether little of `manifest` is unchecked, and none of that queues behind much else of its own firm's.
    pub fn is_nearly_checked(&self, state: &State, manifest: &[BatchRef]) -> bool {
        let roster = state.roster();
        let firm_of = |it: &Held| roster.id(&it.batch.lane()).map(|it| roster.firm_index(it));
        let mut queued = BTreeMap::<_, usize>::new();
        for held in self.held.values().filter(|it| it.checked.is_none()) {
            *queued.entry(firm_of(held)).or_default() += held.batch.size();
        }
        let mut listed = fresh(state, manifest).filter_map(|it| self.held.get(it));
        self.unchecked_bytes(state, manifest) <= MOST_UNCHECKED_BYTES
            && listed.all(|it| it.checked.is_some() || queued[&firm_of(it)] <= MOST_UNCHECKED_BYTES)
    }

    /// The checks of all of `manifest`'s payments in order, once they are all done.
    pub fn checks(&self, state: &State, manifest: &[BatchRef]) -> Option<Vec<Checked>> {
        let lists: Option<Vec<&[Checked]>> = fresh(state, manifest)
            .map(|hash| self.held.get(hash)?.checked.as_deref())
            .collect();
        lists.map(|lists| lists.concat())
    }

    /// The batches that a leader would list, or has.
    pub fn listable(&self, state: &State) -> impl Iterator<Item = &Held> {
        self.held.values().filter(|held| held.may_be_listed(state))
    }

    /// Those that no open slot has listed yet.
    pub fn unlisted(&self, state: &State) -> impl Iterator<Item = &Batch> {
        let unlisted = self.held.values().filter(|held| held.listed_in.is_none());
        unlisted
            .filter(|held| held.may_be_listed(state))
            .map(|held| &held.batch)
    }

    /// When the oldest batch arrived that has yet to be checked.
    pub fn unchecked_since_ms(&self) -> Option<u64> {
        let unchecked = self.held.values().filter(|held| held.checked.is_none());
        unchecked.map(|held| held.arrived_ms).min()
    }

    pub fn bytes_of(&self, lane: &PublicKey) -> u64 {
        self.lane_bytes.get(lane).copied().unwrap_or(0)
    }

    /// While this stays the same, a search of the pool finds nothing new. In a stall the pool is large and turns are
    /// many, so searching in each would take the processors that the network needs to recover.
    pub fn version(&self, state: &State) -> (u64, u64) {
        (state.tip().sequence, self.arrivals)
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn insert(&mut self, held: Held) {
        let (lane, size) = (held.batch.lane(), weight(&held.batch));
        if self.held.insert(held.batch.hash(), held).is_none() {
            *self.lane_bytes.entry(lane).or_default() += size;
            self.bytes += size;
            self.arrivals += 1;
        }
    }

    pub fn held(&self, hash: &Hash) -> Option<&Held> {
        self.held.get(hash)
    }

    pub fn held_mut(&mut self, hash: &Hash) -> Option<&mut Held> {
        self.held.get_mut(hash)
    }

    pub fn record_check(&mut self, hash: &Hash, checked: Vec<Checked>) {
        let Some(held) = self.held.get_mut(hash) else {
            return;
        };
        held.has_bad_payment = !checked.iter().all(Checked::is_signed);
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
        }
        Authenticated(self)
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
            batch: &held.batch,
        })
    }

    /// Drops the batches that the tip's ledger has made stale, and what has waited longer than the log would remember it.
    /// Returns those of them that were still unchecked.
    pub fn sweep(&mut self, state: &State) -> BTreeSet<Hash> {
        let mut unchecked = BTreeSet::new();
        for (hash, gone) in self.held.extract_if(.., |_, held| !held.is_current(state)) {
            unchecked.extend(gone.checked.is_none().then_some(hash));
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
        unchecked
    }
}
