//! Turning leaders' [`Outline`]s back into proposals, and keeping those whose batches have yet to arrive.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use trellis_ledger::{Batch, BatchRef, Hash, MAX_MANIFEST_BATCHES, Proposal, PublicKey, Value};

use super::Availability;
use super::limits::OUTLINE_WINDOWS;
use super::pool::Pool;
use crate::common::bodies::BodyEvent;
use crate::context::{Context, View};
use crate::wire::message::MAX_WANTED_BATCHES;
use crate::wire::outline::Draft;
use crate::{Outline, ShortIds};

/// By slot and proposer. Each gets one, and `None` marks one that is done with. With more, a leader could go on getting
/// new batches past our budgets.
#[derive(Default)]
pub(super) struct Outlines(BTreeMap<(u64, PublicKey), Option<Unfilled>>);

struct Unfilled {
    draft: Draft,
    value: Hash,
    /// The tip and the trust map when it was last tried.
    tried_at: u64,
    tried_under: Hash,
    /// The pool's version then, and what it lacked.
    lacked: Option<((u64, u64), ShortIds)>,
    /// The batches that it lacks, if SCP is waiting for it. They get past every budget, so there may be only a few.
    /// For more, we ask for the proposal, which says whose they are.
    missing: Option<ShortIds>,
}

impl Outlines {
    fn find(&mut self, slot: u64, value: &Hash) -> Option<&mut Unfilled> {
        let mut of_slot = self.0.iter_mut().filter(|((it, _), _)| *it == slot);
        of_slot.find_map(|(_, unfilled)| unfilled.as_mut().filter(|it| it.value == *value))
    }

    pub fn proposer_of(&self, value: &Hash) -> Option<PublicKey> {
        let unfilled = self.0.values().flatten().find(|it| it.value == *value)?;
        Some(unfilled.draft.outline.value.proposer)
    }

    pub fn values_in(&self, slot: u64) -> impl Iterator<Item = &Value> {
        let values = self.0.values().flatten().map(|it| &it.draft.outline.value);
        values.filter(move |value| value.sequence == slot)
    }

    /// The proposer of a wanted outline that lacks this batch.
    pub fn leader_missing(&self, batch: &Batch) -> Option<PublicKey> {
        self.0.iter().find_map(|((_, leader), unfilled)| {
            let missing = unfilled.as_ref()?.missing.as_ref()?;
            missing.contains(&batch.hash()).then_some(*leader)
        })
    }

    /// Also drops the outlines of slots before `first_slot`.
    pub fn forget_missing(&mut self, first_slot: u64) {
        self.0.retain(|(slot, _), unfilled| {
            unfilled.iter_mut().for_each(|it| it.missing = None);
            *slot >= first_slot
        });
    }

    /// What to ask for, in the place of the proposal of `value`.
    pub fn lacking(&mut self, slot: u64, value: &Hash) -> Option<ShortIds> {
        self.find(slot, value)?.missing.clone()
    }

    /// Drops the outline of a proposal that has come whole.
    /// A false manifest counts only from the proposer, or anyone could have us drop an honest outline.
    pub fn finish(&mut self, proposal: &Proposal, is_direct: bool) {
        let value = &proposal.value;
        let is_finished = |it: &mut Unfilled| {
            it.draft.outline.value == *value && (is_direct || proposal.is_whole())
        };
        if let Some(unfilled) = self.0.get_mut(&(value.sequence, value.proposer)) {
            unfilled.take_if(is_finished);
        }
    }
}

impl Unfilled {
    fn new(view: &View, outline: Outline) -> Unfilled {
        Unfilled {
            value: outline.value.hash(),
            draft: Draft::new(outline),
            tried_at: 0,
            tried_under: view.roster().hash(),
            lacked: None,
            missing: None,
        }
    }

    /// A leader may list batches that an earlier slot has taken since, so each of the last ledgers is searched once, as
    /// well as the pool.
    fn fill_in(&mut self, view: &View, pool: &Pool) -> Result<Proposal, ShortIds> {
        let version = pool.version(view.state);
        if let Some((_, ids)) = self.lacked.as_ref().filter(|(it, _)| *it == version) {
            return Err(ids.clone());
        }
        // Entries name lanes by their numbers in the map.
        if std::mem::replace(&mut self.tried_under, view.roster().hash()) != view.roster().hash() {
            (self.draft, self.tried_at) = (Draft::new(self.draft.outline.clone()), 0);
        }
        let slot = self.draft.outline.value.sequence;
        let since = slot
            .saturating_sub(view.windows(2))
            .max(std::mem::replace(&mut self.tried_at, view.tip()) + 1);
        let ledgers = view
            .chain
            .last_ledgers()
            .take_while(|it| it.header.sequence >= since);
        let taken = ledgers
            .flat_map(|ledger| &ledger.batches)
            .map(|batch| (batch.hash(), batch));
        let refer = |batch| move || -> Option<BatchRef> { view.state.refer_to(batch) };
        let known = pool.by_hash().chain(taken);
        let filled = (self.draft).fill_in(known.map(|(hash, batch)| (hash, refer(batch))));
        filled.inspect_err(|ids| self.lacked = Some((version, ids.clone())))
    }
}

impl Availability {
    /// Only its proposer sends an outline, so the link vouches for it until it is filled in.
    pub(super) fn on_outline(&mut self, cx: &mut Context, from: &PublicKey, outline: Outline) {
        let slot = outline.value.sequence;
        if outline.value.proposer != *from
            || cx.roster().validator(from).is_none()
            || outline.batches.len() > MAX_MANIFEST_BATCHES
        {
            return;
        }
        let mut unfilled = Unfilled::new(cx, outline);
        if let Ok(proposal) = unfilled.fill_in(cx, &self.pool) {
            self.on_proposal(cx, from, proposal);
        } else if (cx.tip() + 1..=cx.tip() + cx.windows(OUTLINE_WINDOWS)).contains(&slot)
            && let Entry::Vacant(place) = self.outlines.0.entry((slot, *from))
        {
            if !unfilled.draft.outline.value.is_signed() {
                return;
            }
            if self.slots.contains_key(&slot) {
                let (value, arrived_ms) = (unfilled.draft.outline.value.clone(), cx.now.steady_ms);
                self.events.push(BodyEvent::Proposed { value, arrived_ms });
            }
            place.insert(Some(unfilled));
        }
    }

    /// Tries again to fill in the outline of a value that SCP is waiting for, if we have one.
    pub(super) fn retry_outline(&mut self, cx: &mut Context, slot: u64, value: &Hash) {
        let Some(unfilled) = self.outlines.find(slot, value) else {
            return;
        };
        match unfilled.fill_in(cx, &self.pool) {
            Ok(proposal) => self.on_proposal(cx, &proposal.value.proposer.clone(), proposal),
            Err(missing) => {
                unfilled.missing = (missing.count() <= MAX_WANTED_BATCHES).then_some(missing)
            }
        }
    }
}
