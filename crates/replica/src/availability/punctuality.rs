//! Which firms' batches a leader lists *early*, while the voters' acknowledgements are still on their way.
//!
//! A batch leaves its author for all voters at once, so it usually reaches them before a proposal that lists it does. The
//! leader counts on that, and afterwards looks whether it was right. Only that leader's own choice of batches depends on
//! what it finds, so nodes need not agree on it, and a firm that is wrongly found late only waits for its acknowledgements.

use std::collections::{BTreeMap, BTreeSet};

use trellis_ledger::{Batch, PublicKey};

use super::limits::LATE_FIRM_LEDGERS;
use super::pool::Held;
use crate::basics::backoff::Penalties;
use crate::context::View;

#[derive(Default)]
pub(super) struct Punctuality {
    /// By slot, what we have listed early.
    unproved: BTreeMap<u64, Vec<Batch>>,
    penalties: Penalties,
    /// The lanes whose penalties are running.
    late: BTreeSet<PublicKey>,
}

impl Punctuality {
    /// Only payments are in such a hurry. Some voters may refuse a notice, and an empty batch is from a node that fears it is cut off.
    pub fn allows(&self, view: &View, held: &Held) -> bool {
        let (batch, lane) = (&held.batch, held.batch.lane());
        held.is_sound()
            && batch.payment_count() > 0
            && batch.notices().is_empty()
            && view.state.lane_tip(&lane) > 0
            // With no link, we have sent our own batches to nobody.
            && !view.peers.linked().is_empty()
            && !self.late.contains(&lane)
    }

    pub fn on_listed(&mut self, slot: u64, early: Vec<Batch>) {
        self.unproved.entry(slot).or_default().extend(early);
    }

    /// Judges what we listed early in the tip's slot.
    pub fn on_ledger(&mut self, view: &View, has_quorum: impl Fn(&Batch) -> bool) {
        let (roster, tip) = (view.roster(), view.tip());
        let early = self.unproved.remove(&tip).unwrap_or_default();
        let late = early.iter().filter(|batch| !has_quorum(batch));
        for author in BTreeSet::from_iter(late.filter_map(|it| roster.validator(&it.lane()))) {
            let lane = &roster.node(author).name;
            tracing::info!(lane, "a batch that we listed early reached the voters late");
            for node in roster.firm(author).validators() {
                self.penalties.impose(LATE_FIRM_LEDGERS, node.key, tip);
            }
        }
        self.late = self.penalties.ends_after(tip).map(|it| *it.0).collect();
        // Voters do not acknowledge what an earlier slot has listed. Another batch of the same number is no excuse.
        let taken = view.chain.last_ledgers().take(1).flat_map(|it| &it.batches);
        let taken = BTreeSet::from_iter(taken.map(Batch::hash));
        for early in self.unproved.values_mut() {
            early.retain(|it| !taken.contains(&it.hash()));
        }
    }
}
