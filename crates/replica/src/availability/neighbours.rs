//! Making up for a forwarder that has failed, from next door.
//!
//! A batch that a group of voters lacks may find no quorum, and then no proposal would show them what to ask for. So each voter's
//! two neighbours, who have other forwarders, also get its acknowledgements. They ask it for whatever has not reached them soon after.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};
use trellis_quorum::{NodeId, NodeSet};

use super::Availability;
use super::budget::Budget;
use super::limits::{GRACE_MS, MAX_GAPS};
use crate::Message;
use crate::context::{Context, View};
use crate::wire::message::{MAX_WANTED_BATCHES, ShortHash, short_hash};

/// Proposals and batches are sent to everyone. So one that was lost on its way to us is most likely held next door, a few
/// milliseconds away, long before any vote says who has it. These are two of `fit` there that are unlikely to have
/// lost it with us.
pub(super) fn neighbours(view: &View, fit: NodeSet) -> NodeSet {
    let mut nearest: Vec<NodeId> = (fit - view.membership.colleagues).iter().collect();
    nearest.sort_by_cached_key(|node| view.peers.one_way_ms(&view.key_of(*node)));
    let is_ours = |region: &NodeSet| nearest.first().is_some_and(|node| region.contains(*node));
    if let Some(region) = view.peers.by_region().into_values().find(is_ours)
        && let region = Vec::from_iter((region & fit).iter())
        && region.len() >= 2
    {
        // A region is dealt out to its groups in turn, so the nodes on either side of us have another forwarder.
        let next = region.partition_point(|node| Some(*node) < view.membership.me);
        let around = region.iter().cycle().skip(next + region.len() - 1);
        return around.take(2).copied().collect();
    }
    let mut firms = BTreeSet::new();
    nearest.retain(|node| firms.insert(view.roster().firm_index(*node)));
    nearest.into_iter().take(2).collect()
}

/// A voter's neighbours among the voters.
#[derive(Default)]
pub(super) struct Neighbours {
    pub nodes: NodeSet,
    /// The batches that one of them has acknowledged and we lack.
    gaps: BTreeMap<ShortHash, Gap>,
    /// It is apart from that of the open slots, since a neighbour may make batches up.
    budget: Budget,
}

struct Gap {
    holder: PublicKey,
    /// It is forgotten once this slot is over.
    slot: u64,
    /// When to ask for it, until we have.
    ask_ms: Option<u64>,
}

impl Neighbours {
    pub fn on_ledger(&mut self, view: &View) {
        let voters = view.membership.federation.voters();
        self.nodes = match view.spreads() && view.membership.is_voter() {
            true => neighbours(view, view.fit() & voters),
            false => NodeSet::EMPTY,
        };
        self.gaps.retain(|_, gap| gap.slot > view.tip());
    }

    pub fn has_asked_for(&self, batch: &Batch) -> bool {
        (self.gaps.get(&short_hash(&batch.hash()))).is_some_and(|gap| gap.ask_ms.is_none())
    }

    /// For a batch that is new to us.
    pub fn on_arrival(&mut self, batch: &Batch, was_fetched: bool) {
        self.gaps.remove(&short_hash(&batch.hash()));
        self.budget.on_arrival(was_fetched);
    }

    /// A batch that we had fetched was on its way after all.
    pub fn on_waste(&mut self) {
        self.budget.spend(1);
    }
}

impl Availability {
    pub(super) fn note_gaps(&mut self, view: &View, holder: NodeId, slot: u64, held: &[ShortHash]) {
        if !self.neighbours.nodes.contains(holder) {
            return;
        }
        let (gaps, holder) = (&mut self.neighbours.gaps, view.key_of(holder));
        let room = MAX_GAPS - gaps.values().filter(|it| it.holder == holder).count();
        let lacked = held.iter().filter(|name| self.pool.find(name).is_none());
        let ask_ms = Some(view.now.steady_ms + GRACE_MS);
        for name in lacked.take(room) {
            gaps.entry(*name).or_insert(Gap {
                holder,
                slot,
                ask_ms,
            });
        }
    }

    pub(super) fn fill_gaps(&mut self, cx: &mut Context) {
        let queue_ms = self.transit.extra_wait_ms(cx);
        let Neighbours { gaps, budget, .. } = &mut self.neighbours;
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for (name, gap) in gaps {
            if gap.ask_ms.take_if(|ms| cx.is_due(*ms + queue_ms)).is_some() && budget.copies(1) > 1
            {
                budget.spend(1);
                wanted.entry(gap.holder).or_default().push(*name);
            }
        }
        for (holder, names) in wanted {
            for names in names.chunks(MAX_WANTED_BATCHES) {
                cx.send(holder, Message::WantAcknowledged(names.to_vec()));
            }
        }
    }

    pub(super) fn serve_acknowledged(&self, cx: &mut Context, to: PublicKey, names: &[ShortHash]) {
        let held = (names.iter().take(MAX_WANTED_BATCHES)).filter_map(|it| self.pool.find(it));
        self.serve_batches(cx, to, &Vec::from_iter(held));
    }
}
