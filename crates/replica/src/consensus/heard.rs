//! What peers have said: about the slots after our tip, and about those that they themselves may still have open.

use std::collections::BTreeMap;

use trellis_ledger::PublicKey;
use trellis_scp::Kind;

use super::limits::{FORGER_MEMORY_MS, HEARD_WINDOWS};
use crate::Envelope;
use crate::context::View;

/// One validator's newest statement of each kind in each slot.
type Said = BTreeMap<(u64, Kind), Envelope>;

#[derive(Default)]
pub(super) struct Heard(BTreeMap<PublicKey, Said>);

/// The keys whose statements we have lately dropped because no ledger is near their slots, and until when that counts.
#[derive(Default)]
pub(super) struct Forgers(BTreeMap<PublicKey, u64>);

impl Forgers {
    pub fn note(&mut self, view: &View, keys: impl Iterator<Item = PublicKey>) {
        let now_ms = view.now.steady_ms;
        self.0.retain(|_, until_ms| now_ms < *until_ms);
        self.0
            .extend(keys.map(|key| (key, now_ms + FORGER_MEMORY_MS)));
    }

    /// Whether `envelope` is by one of them, and might have to be dropped too. A slot that time allows just before a
    /// ledger closes may be impossible just after, so these keys get no allowance for time.
    pub fn is_at_it_again(&self, view: &View, envelope: &Envelope) -> bool {
        (self.0.get(&envelope.node)).is_some_and(|until_ms| view.now.steady_ms < *until_ms)
            && envelope.frontier() > view.chain.furthest_near_slot()
    }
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

fn last_slot(said: &Said) -> u64 {
    said.last_key_value().map_or(0, |((slot, _), _)| *slot)
}

fn in_slot(said: &Said, slot: u64) -> impl Iterator<Item = &Envelope> {
    let of_slot = said.range((slot, Kind::Request)..=(slot, Kind::Attest));
    of_slot.map(|(_, envelope)| envelope)
}

impl Heard {
    /// Tells `scp` all that we have heard in its slot.
    pub fn show(&self, view: &View, slot: u64, scp: &mut trellis_scp::Slot) {
        for envelope in self.statements(slot) {
            if let Some(node) = view.roster().validator(&envelope.node) {
                scp.receive(envelope.signed_by(node), false);
            }
        }
    }

    /// Whether we would keep `envelope`, since it says more than we hold.
    pub fn is_news(&self, view: &View, envelope: &Envelope) -> bool {
        let Envelope {
            slot, statement, ..
        } = envelope;
        self.0.get(&envelope.node).is_none_or(|said| {
            let held = said.get(&(*slot, statement.kind()));
            is_worth_keeping(view, *slot, last_slot(said))
                && held.is_none_or(|held| held.statement.round() < statement.round())
        })
    }

    pub fn statements_of(&self, node: &PublicKey, slot: u64) -> impl Iterator<Item = &Envelope> {
        let said = self.0.get(node).into_iter();
        said.flat_map(move |said| in_slot(said, slot))
    }

    pub fn statements_by(&self, node: &PublicKey) -> impl Iterator<Item = &Envelope> {
        self.0.get(node).into_iter().flat_map(BTreeMap::values)
    }

    pub fn statements(&self, slot: u64) -> impl Iterator<Item = &Envelope> {
        self.0.values().flat_map(move |said| in_slot(said, slot))
    }

    pub fn keep(&mut self, view: &View, envelope: Envelope) {
        let (said, slot) = (self.0.entry(envelope.node).or_default(), envelope.slot);
        let opens_a_slot = in_slot(said, slot).next().is_none();
        said.insert((slot, envelope.statement.kind()), envelope);
        if opens_a_slot {
            let last = last_slot(said);
            said.retain(|(slot, _), _| is_worth_keeping(view, *slot, last));
        }
    }

    /// Drops the statements for slots after `last_slot`.
    pub fn forget_beyond(&mut self, last_slot: u64) {
        for said in self.0.values_mut() {
            while let Some(last) = said.last_entry().filter(|last| last.key().0 > last_slot) {
                last.remove();
            }
        }
    }

    pub fn forget_retired(&mut self, is_member: impl Fn(&PublicKey) -> bool) {
        self.0.retain(|key, _| is_member(key));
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
