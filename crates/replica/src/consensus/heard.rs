//! What peers have said about the slots after our tip, whether or not those are open here yet.

use std::collections::BTreeMap;

use trellis_ledger::{Proposal, PublicKey};

use super::limits::HEARD_WINDOWS;
use crate::Envelope;
use crate::context::View;

#[derive(Default)]
pub(super) struct Heard {
    /// For each slot, each validator's newest statement.
    statements: BTreeMap<u64, BTreeMap<PublicKey, Envelope>>,
    /// For each proposer, its proposals for slots that are not open yet: a window's worth at most.
    proposals: BTreeMap<PublicKey, BTreeMap<u64, Proposal>>,
}

impl Heard {
    /// Whether we keep statements of this slot.
    pub fn covers(view: &View, slot: u64) -> bool {
        (view.tip() + 1..=view.tip() + view.windows(HEARD_WINDOWS)).contains(&slot)
    }

    pub fn statement(&self, slot: u64, node: &PublicKey) -> Option<&Envelope> {
        self.statements.get(&slot)?.get(node)
    }

    pub fn statements(&self, slot: u64) -> impl Iterator<Item = &Envelope> {
        self.statements
            .get(&slot)
            .into_iter()
            .flat_map(BTreeMap::values)
    }

    pub fn keep_statement(&mut self, envelope: Envelope) {
        self.statements
            .entry(envelope.slot)
            .or_default()
            .insert(envelope.node, envelope);
    }

    pub fn keep_proposal(&mut self, view: &View, proposal: Proposal) {
        let kept = self.proposals.entry(proposal.value.proposer).or_default();
        kept.insert(proposal.value.sequence, proposal);
        if kept.len() as u64 > view.window() {
            kept.pop_first();
        }
    }

    pub fn take_proposals(&mut self, slot: u64) -> Vec<Proposal> {
        self.proposals
            .values_mut()
            .filter_map(|kept| kept.remove(&slot))
            .collect()
    }

    pub fn forget_up_to(&mut self, tip: u64) {
        self.statements = self.statements.split_off(&(tip + 1));
        self.proposals.retain(|_, kept| !kept.is_empty());
    }
}
