//! What peers have said: about the slots after our tip, and about those that they themselves may still have open.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;

use super::limits::HEARD_WINDOWS;
use crate::Envelope;
use crate::context::View;

#[derive(Default)]
pub(super) struct Heard {
    /// For each validator, its newest statement in each slot.
    statements: BTreeMap<PublicKey, BTreeMap<u64, Envelope>>,
}

/// Whether a statement in `slot` is worth keeping, from a node whose highest is in slot `last`.
///
/// We need those of the slots after our tip. A node's last window is kept however far behind it is: it may be stuck
/// there with a peer that hears it only through us, or be about to lose its disk.
fn is_worth_keeping(view: &View, slot: u64, last: u64) -> bool {
    (view.tip() + 1..=view.tip() + view.windows(HEARD_WINDOWS)).contains(&slot)
        || is_in_last_window(slot, last, view.window())
}

fn is_in_last_window(slot: u64, last: u64, window: u64) -> bool {
    last.saturating_sub(slot) < window
}

fn last_slot(said: &BTreeMap<u64, Envelope>) -> u64 {
    said.last_key_value().map_or(0, |(slot, _)| *slot)
}

impl Heard {
    /// Whether we would keep a statement of `node` in `slot`.
    pub fn has_room_for(&self, view: &View, slot: u64, node: &PublicKey) -> bool {
        is_worth_keeping(view, slot, self.statements.get(node).map_or(0, last_slot))
    }

    pub fn statement(&self, slot: u64, node: &PublicKey) -> Option<&Envelope> {
        self.statements.get(node)?.get(&slot)
    }

    pub fn statements(&self, slot: u64) -> impl Iterator<Item = &Envelope> {
        self.statements
            .values()
            .filter_map(move |said| said.get(&slot))
    }

    /// In the order of their slots.
    pub fn statements_by(&self, node: &PublicKey) -> impl Iterator<Item = &Envelope> {
        self.statements
            .get(node)
            .into_iter()
            .flat_map(BTreeMap::values)
    }

    pub fn keep_statement(&mut self, view: &View, envelope: Envelope) {
        let said = self.statements.entry(envelope.node).or_default();
        if said.insert(envelope.slot, envelope).is_none() {
            let last = last_slot(said);
            said.retain(|slot, _| is_worth_keeping(view, *slot, last));
        }
    }

    /// Drops the statements for slots after `last_slot`.
    pub fn forget_beyond(&mut self, last_slot: u64) {
        for said in self.statements.values_mut() {
            while let Some(last) = said.last_entry().filter(|last| *last.key() > last_slot) {
                last.remove();
            }
        }
    }

    pub fn forget_retired(&mut self, is_member: impl Fn(&PublicKey) -> bool) {
        self.statements.retain(|key, _| is_member(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that was taken for news but not kept would be news each time, and relays would pass it round without end.
    #[test]
    fn a_statement_for_the_highest_slot_number_is_kept_like_any_other() {
        for last in [100, u64::MAX] {
            assert!(is_in_last_window(last, last, 5) && is_in_last_window(last - 4, last, 5));
            assert!(!is_in_last_window(last - 5, last, 5));
        }
    }
}
