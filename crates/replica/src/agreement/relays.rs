//! What happens when a slot is overdue: asking everyone to repeat themselves, and going around broken links.
//!
//! Nothing is resent or relayed in a slot that goes well. A node that is waiting pulls what it lacks, and asks a peer
//! to carry statements, seals, proposals and batches both ways between it and those whom it cannot hear.

use trellis_ledger::PublicKey;
use trellis_quorum::{MAX_NODES, NodeSet};

use super::closing::LAST_LEDGERS;
use super::leases::Leases;
use crate::peers::Cost;
use crate::{Effect, Halt, Message, Now, Replica};

/// A slot is overdue this long after its proposal was due. Later reminders come as far apart.
const OVERDUE_MS: u64 = 2_000;
/// A linked peer that has said nothing for this long, though reminded, is taken to be cut off from us.
pub(super) const UNHEARD_MS: u64 = 2 * OVERDUE_MS;
const LEFT_BEHIND: u64 = LAST_LEDGERS as u64 + 1;
/// How long a missed slot gets to finish in lockstep before we ask. Asking more often would spend all our credit.
const LOCKSTEP_MS: u64 = 25;
/// How many peers are asked to relay at a time. They are drawn afresh at each reminder.
const RELAYS_ASKED: usize = 2;

#[derive(Default)]
pub(crate) struct Relays {
    leases: Leases,
    /// What was said in the slots up to this one went by while we were too far behind to keep it.
    missed_up_to: u64,
    /// The furthest slot of any statement that was relayed to us, true or not.
    pub(super) highest_slot: u64,
}

impl Replica {
    pub(crate) fn is_overdue(&self, now: Now, times: u64) -> bool {
        now.steady_ms >= self.open.due_ms + times * OVERDUE_MS
    }

    pub(crate) fn step_relays(&mut self, now: Now) {
        if self.seat.me.is_none() || self.catch_up.is_replaying() || self.holds_decided_body() {
            return;
        }
        // Nodes that need each other, and fell behind together, find no seals that prove history to any of them. They
        // have to agree on each slot in turn, faster than the others go on. Lockstep keeps slots from ever being
        // overdue, so this is also what gets such a node its relays.
        if self.is_left_behind() || self.is_in_lockstep() {
            self.relays.missed_up_to = self.tip() + LEFT_BEHIND;
        }
        let ask_ms = self.open.opened_ms
            + if self.is_in_lockstep() {
                LOCKSTEP_MS
            } else {
                0
            };
        let left_behind =
            self.open.reminders == 0 && self.has_missed_slot() && self.is_due(now, ask_ms);
        if left_behind
            || self.is_due(
                now,
                self.open.due_ms.max(self.open.reminded_ms) + OVERDUE_MS,
            )
        {
            self.open.reminders += 1;
            self.remind(now);
        }
    }

    /// Whether nothing more of the open slot will come unless we ask for it.
    pub(super) fn has_missed_slot(&self) -> bool {
        self.open.sequence <= self.relays.missed_up_to
    }

    /// Like [`Replica::is_behind_by`], but it counts those whom we hear only through a relay, and any quorum will do:
    /// those who went on may be unable to block us without a node that is as far behind as we are.
    pub(crate) fn is_left_behind(&self) -> bool {
        let far = self.tip() + LEFT_BEHIND;
        let linked = self.peers.at_least(far);
        if linked.is_empty() && self.relays.highest_slot <= far {
            return false;
        }
        let heard = self
            .memory
            .journal()
            .heard
            .values()
            .filter(|envelope| envelope.slot > far);
        let ahead = linked
            | heard
                .filter_map(|envelope| self.seat.roster.validator(&envelope.node))
                .collect();
        self.seat.is_blocking(&ahead) || self.seat.roster.holds_a_quorum(&ahead)
    }

    pub(crate) fn remind(&mut self, now: Now) {
        self.open.reminded_ms = now.steady_ms;
        self.wake_at(now.steady_ms + OVERDUE_MS);
        let (slot, relays) = (self.open.sequence, self.ask_for_relays(now));
        self.send_to(
            self.peers.linked() - relays,
            Message::Waiting {
                slot,
                unheard: Vec::new(),
            },
        );
        self.open.spoke = NodeSet::EMPTY;
    }

    /// Validators that we need, and that no longer repeat their statements when reminded. One that has lost its journal still
    /// answers on its link, but what it said before may be all that we lack, and only other peers hold that.
    fn silent_in_slot(&self) -> NodeSet {
        if self.open.reminders < 2 || self.has_missed_slot() {
            return NodeSet::EMPTY;
        }
        self.seat.closure - self.open.spoke - self.peers.at_least(self.open.sequence)
    }

    /// Returns whom it asked.
    pub(crate) fn ask_for_relays(&mut self, now: Now) -> NodeSet {
        let (slot, heard) = (
            self.open.sequence,
            self.peers
                .heard_since(now.steady_ms.saturating_sub(UNHEARD_MS)),
        );
        // Those outside our closure owe us no word between two seals. They are silent only once they ignore a reminder.
        let is_first = self.open.reminders == 1 && !self.has_missed_slot();
        let quiet = if is_first {
            self.peers.at_least(self.tip()) - self.seat.closure
        } else {
            NodeSet::EMPTY
        };
        let unheard = ((self.seat.roster.validators() - heard - quiet) | self.silent_in_slot())
            .iter()
            .map(|node| self.key_of(node));
        let unheard: Vec<PublicKey> = unheard.filter(|key| *key != self.key).collect();
        let candidates: Vec<_> = heard.iter().collect();
        let relays: NodeSet = (0..RELAYS_ASKED)
            .filter_map(|_| self.dice.pick(&candidates))
            .collect();
        self.send_to(relays, Message::Waiting { slot, unheard });
        relays
    }

    pub(crate) fn on_waiting(
        &mut self,
        now: Now,
        from: PublicKey,
        slot: u64,
        unheard: &[PublicKey],
    ) -> Result<(), Halt> {
        self.peers.reached(&from, slot.saturating_sub(1));
        // Our tip goes to everyone who asks, so that a silent node shows that its link works.
        if slot != self.tip() {
            self.send(from, self.closed_message(self.state.tip().clone()));
        }
        if let Some(seal) = self.seal_from_journal(slot) {
            self.send(from, seal);
        } else if slot == self.open.sequence {
            self.repeat_ourselves(from);
        } else if let Some(header) = self.header(slot)?.filter(|_| slot <= self.tip()) {
            self.send(from, self.sealed_message(header));
        }
        if self.seat.roster.id(&from).is_none()
            || !self
                .peers
                .charge(now, &from, Cost::of_passing_on(unheard.len()))
        {
            return Ok(());
        }
        let heard = self
            .peers
            .heard_since(now.steady_ms.saturating_sub(UNHEARD_MS));
        for node in unheard.iter().take(MAX_NODES) {
            // A watcher of our map may be a validator of the asker's.
            let Some(id) = self.seat.roster.id(node) else {
                continue;
            };
            self.relays
                .leases
                .grant(now, from, *node, heard.contains(id) && *node != from);
            if let Some(envelope) = self
                .memory
                .journal()
                .heard
                .get(node)
                .filter(|envelope| envelope.slot >= slot)
                && self.relays.leases.pay(now, &from)
            {
                self.send(from, Message::Statement(envelope.clone()));
            }
        }
        if !unheard.is_empty() {
            self.serve_seals(from, slot)?;
            self.pass_on_early_seals(from, slot, unheard);
            self.fetch_late_seals(slot, unheard, heard)?;
        }
        Ok(())
    }

    /// One who has closed a slot that we are still in says no more in it, so its seal is all that there is to relay.
    fn pass_on_early_seals(&mut self, to: PublicKey, slot: u64, unheard: &[PublicKey]) {
        if slot <= self.tip() {
            return;
        }
        for signer in unheard.iter().take(MAX_NODES) {
            if let Some((header, seal)) = self.seals.held(slot, signer) {
                self.send(
                    to,
                    Message::Seals {
                        header: header.clone(),
                        seals: vec![seal],
                    },
                );
            }
        }
    }

    /// A node that closed a ledger long after us sent its seal when we had stopped listening. The asker may need just
    /// that one, so we have it said again, and it is relayed when it comes.
    fn fetch_late_seals(
        &mut self,
        slot: u64,
        unheard: &[PublicKey],
        heard: NodeSet,
    ) -> Result<(), Halt> {
        if slot > self.tip() {
            return Ok(());
        }
        let (sealed, roster) = (self.seals(slot)?, &self.seat.roster);
        let sealed: NodeSet = sealed
            .iter()
            .filter_map(|seal| roster.id(&seal.signer))
            .collect();
        let unheard: NodeSet = unheard.iter().filter_map(|key| roster.id(key)).collect();
        let late = (unheard & heard) - sealed;
        if !late.is_empty() {
            self.seals.want(slot);
            self.send_to(
                late,
                Message::Waiting {
                    slot,
                    unheard: Vec::new(),
                },
            );
        }
        Ok(())
    }

    /// Passes on news of `node`, which came by way of `from`, to those who cannot hear it themselves.
    pub(super) fn relay(
        &mut self,
        now: Now,
        from: &PublicKey,
        node: &PublicKey,
        message: impl FnOnce() -> Message,
    ) {
        self.relay_bytes(now, from, node, 0, message);
    }

    /// The same for a batch or a proposal, which is passed on only when it comes straight from its author.
    pub(crate) fn relay_body(
        &mut self,
        now: Now,
        author: &PublicKey,
        bytes: usize,
        message: impl FnOnce() -> Message,
    ) {
        self.relay_bytes(now, author, author, bytes, message);
    }

    /// Each copy uses up credit that we have with its receiver. So `from` pays, or a liar could spend ours everywhere.
    fn relay_bytes(
        &mut self,
        now: Now,
        from: &PublicKey,
        node: &PublicKey,
        bytes: usize,
        message: impl FnOnce() -> Message,
    ) {
        let to = self.relays.leases.listeners(now, node, from);
        if !to.is_empty()
            && self
                .peers
                .charge_if_spare(now, from, Cost::of_relaying(to.len(), bytes))
        {
            self.effects.push(Effect::Send {
                to,
                message: message(),
            });
        }
    }
}
