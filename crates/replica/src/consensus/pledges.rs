//! Accepting a run of slots at once, for validators that need each other and are behind together.
//!
//! In lockstep each slot costs them a trip between them, and the others may close ledgers faster than that. So each
//! *pledges* to accept the values of a run that a whole quorum has sealed. A pledge is an acceptance that comes early: it
//! is in the journal before it leaves, it binds its node, and a slot still closes only on a quorum of the node's own.
//!
//! A pledge reaches past the window, but the fence needs no more room for it, since its ledgers have already been closed.
//! `proof/pledge.py` has the model.

use std::collections::BTreeMap;

use trellis_ledger::{Hash, PublicKey};
use trellis_quorum::NodeSet;
use trellis_scp::{Slot, Value};

use super::Consensus;
use crate::context::{Class, Context, Cost, View};
use crate::wire::pledge::MAX_PLEDGED_SLOTS;
use crate::{JournalEntry, Message, Pledge};

/// What peers have pledged in the slots after our tip. Only its link vouches for a pledge, so none is relayed.
#[derive(Default)]
pub(super) struct Pledges(BTreeMap<PublicKey, BTreeMap<u64, Hash>>);

impl Pledges {
    /// Tells `scp` what peers have pledged in its slot.
    pub fn show(&self, view: &View, slot: u64, scp: &mut Slot) {
        for (key, values) in &self.0 {
            if let Some((value, node)) = values.get(&slot).zip(view.roster().validator(key)) {
                scp.receive_pledge(node, Value(value.0));
            }
        }
    }
}

impl Consensus {
    /// `values` are those of the slots after the tip, in a run of headers whose last `sealers` have sealed.
    pub fn pledge(
        &mut self,
        cx: &mut Context,
        sealers: NodeSet,
        values: impl ExactSizeIterator<Item = Hash>,
    ) {
        let (tip, membership) = (cx.tip(), cx.membership);
        let reach = MAX_PLEDGED_SLOTS.min(values.len() as u64);
        let pledged = self.journal.last_pledged().saturating_sub(tip);
        let behind = (membership.audience & cx.peers.linked()) - cx.peers.at_least(tip + reach);
        let is_of_use = reach > pledged.max(cx.window())
            && pledged <= MAX_PLEDGED_SLOTS / 2
            && !(behind & membership.closure).is_empty();
        if !(is_of_use && membership.federation.holds_a_quorum(&sealers)) {
            return;
        }
        let pledge = Pledge {
            first: tip + 1,
            values: values.take(reach as usize).collect(),
        };
        if (pledge.slots()).any(|(slot, value)| self.journal.contradicts(slot, value)) {
            return;
        }
        for (open, value) in self.slots.iter_mut().zip(&pledge.values) {
            open.scp.bind_to(Value(value.0));
        }
        self.journal.record(JournalEntry::Pledge(pledge.clone()));
        cx.send_to(behind, Message::Pledge(pledge));
    }

    /// A peer is waiting in `slot`, so it may lack what we have pledged from there on.
    pub fn repeat_pledge(&self, cx: &mut Context, to: PublicKey, slot: u64) {
        let slots = slot..=self.journal.last_pledged();
        let values = Vec::from_iter(slots.map_while(|it| self.journal.pledged(it)));
        let cost = Cost::of_sending(size_of_val(&values[..]));
        if values.len() as u64 > cx.window() && cx.charge(&to, cost, Class::Errands) {
            let first = slot;
            cx.send(to, Message::Pledge(Pledge { first, values }));
        }
    }

    pub fn on_pledge(&mut self, view: &View, from: PublicKey, pledge: &Pledge) {
        let Some(node) = view.roster().validator(&from) else {
            return;
        };
        // Our own pledge can take the peer as far ahead of us as it then pledges itself.
        let wanted = view.tip() + 1..=view.tip() + 2 * MAX_PLEDGED_SLOTS;
        let held = self.pledges.0.entry(from).or_default();
        held.retain(|slot, _| wanted.contains(slot));
        for (slot, value) in pledge.slots().filter(|(slot, _)| wanted.contains(slot)) {
            let open = self.slots.get_mut((slot - wanted.start()) as usize);
            let value = held.entry(slot).or_insert(value);
            if let Some(open) = open {
                open.scp.receive_pledge(node, Value(value.0));
            }
        }
    }

    /// Its link has ended, and it may come back without its journal.
    pub(super) fn forget_pledges_of(&mut self, peer: &PublicKey) {
        self.pledges.0.remove(peer);
    }
}
