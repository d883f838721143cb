//! What happens when a slot is overdue: reminding everyone to repeat themselves, and going around broken links.
//!
//! Nothing is resent or relayed in a slot that goes well. A node that is waiting pulls what it lacks, and asks a peer
//! to carry statements, seals, proposals and batches both ways between it and those whom it cannot hear.

use trellis_ledger::PublicKey;
use trellis_quorum::{MAX_NODES, NodeId, NodeSet};

use super::Consensus;
use super::limits::{LEFT_BEHIND_LEDGERS, LOCKSTEP_REMINDER_MS, RELAYS_ASKED};
use crate::Message;
use crate::context::{Cause, Context, Cost, OVERDUE_MS, View};

impl Consensus {
    /// For a slot that still needs something from the network.
    pub fn remind_if_overdue(&mut self, cx: &mut Context, in_lockstep: bool) {
        if cx.membership.me.is_none() {
            return;
        }
        // Nodes that need each other, and fell behind together, find no seals that prove history to any of them. They
        // have to agree on each slot in turn, faster than the others go on. Lockstep keeps slots from ever being
        // overdue, so this is also what gets such a node its relays.
        if self.is_left_behind(cx) || in_lockstep {
            self.missed_up_to = cx.tip() + LEFT_BEHIND_LEDGERS;
        }
        let open = &self.open;
        let first_ms = open.opened_ms + if in_lockstep { LOCKSTEP_REMINDER_MS } else { 0 };
        let must_ask_at_once = open.reminders == 0 && self.has_missed_slot() && cx.is_due(first_ms);
        if must_ask_at_once || cx.is_due(open.due_ms.max(open.reminded_ms) + OVERDUE_MS) {
            self.open.reminders += 1;
            self.remind(cx);
        }
    }

    /// Whether nothing more of the open slot will come unless we ask for it.
    pub(super) fn has_missed_slot(&self) -> bool {
        self.open.sequence <= self.missed_up_to
    }

    /// Like [`View::is_behind_by`], but it counts those whom we hear only through a relay, and any quorum will do:
    /// those who went on may be unable to block us without a node that is as far behind as we are.
    pub fn is_left_behind(&self, view: &View) -> bool {
        let (roster, far) = (view.roster(), view.tip() + LEFT_BEHIND_LEDGERS);
        let linked = view.peers.at_least(far);
        if linked.is_empty() && self.highest_relayed_slot <= far {
            return false;
        }
        let heard = self
            .journal
            .heard()
            .values()
            .filter(|envelope| envelope.slot > far);
        let ahead = linked
            | heard
                .filter_map(|envelope| roster.validator(&envelope.node))
                .collect();
        view.membership.is_blocking(&ahead) || roster.holds_a_quorum(&ahead)
    }

    /// Tells every peer that we are waiting in the open slot.
    pub fn remind(&mut self, cx: &mut Context) {
        self.open.reminded_ms = cx.now.steady_ms;
        cx.wake_at(cx.now.steady_ms + OVERDUE_MS);
        let (slot, relays) = (self.open.sequence, self.ask_for_relays(cx));
        cx.send_to(
            cx.peers.linked() - relays,
            Message::Waiting {
                slot,
                unheard: Vec::new(),
            },
        );
        self.open.spoke = NodeSet::EMPTY;
    }

    /// Validators that we need, and that no longer repeat their statements when reminded. One that has lost its journal still
    /// answers on its link, but what it said before may be all that we lack, and only other peers hold that.
    fn silent_in_slot(&self, view: &View) -> NodeSet {
        if self.open.reminders < 2 || self.has_missed_slot() {
            return NodeSet::EMPTY;
        }
        view.membership.closure - self.open.spoke - view.peers.at_least(self.open.sequence)
    }

    /// Asks a few peers to relay between us and the validators that we do not hear. Returns whom it asked.
    pub fn ask_for_relays(&self, cx: &mut Context) -> NodeSet {
        let (slot, heard) = (self.open.sequence, cx.recently_heard());
        // Those outside our closure send us nothing between two seals. They are silent only once they ignore a reminder.
        let is_first = self.open.reminders == 1 && !self.has_missed_slot();
        let quiet = if is_first {
            cx.peers.at_least(cx.tip()) - cx.membership.closure
        } else {
            NodeSet::EMPTY
        };
        let unheard = (cx.roster().validators() - heard - quiet) | self.silent_in_slot(cx);
        let unheard = unheard - cx.membership.only_me();
        let unheard = unheard.iter().map(|node| cx.key_of(node)).collect();
        let candidates: Vec<NodeId> = heard.iter().collect();
        let relays: NodeSet = (0..RELAYS_ASKED)
            .filter_map(|_| cx.rng.pick(&candidates))
            .collect();
        cx.send_to(relays, Message::Waiting { slot, unheard });
        relays
    }

    /// Relays between a peer whose `slot` is overdue and those whom it cannot hear. Returns whether we agreed to.
    pub fn relay_unheard(
        &self,
        cx: &mut Context,
        from: PublicKey,
        slot: u64,
        unheard: &[PublicKey],
    ) -> bool {
        let cost = Cost::of_passing_on(unheard.len());
        if unheard.is_empty()
            || cx.roster().id(&from).is_none()
            || !cx.charge(&from, cost, Cause::Sender)
        {
            return false;
        }
        let (now, heard) = (cx.now, cx.recently_heard());
        for node in unheard.iter().take(MAX_NODES) {
            // A watcher of our map may be a validator of the peer's.
            let Some(id) = cx.roster().id(node) else {
                continue;
            };
            let both_ways = heard.contains(id) && *node != from;
            cx.subscriptions().subscribe(now, from, *node, both_ways);
            if let Some(envelope) = self
                .journal
                .heard()
                .get(node)
                .filter(|envelope| envelope.slot >= slot)
                && cx.subscriptions().pay(now, &from)
            {
                cx.send(from, Message::Statement(envelope.clone()));
            }
        }
        true
    }
}
