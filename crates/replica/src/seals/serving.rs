//! Telling peers of our tip, and giving them the seals that they lack.

use std::ops::Range;

use trellis_ledger::PublicKey;
use trellis_quorum::{MAX_NODES, NodeSet};

use super::Seals;
use crate::context::{Cause, Context, Cost, View};
use crate::vote_journal::VoteJournal;
use crate::{Halt, Message};

impl Seals {
    fn tip_message(&self, view: &View) -> Message {
        let header = view.state.tip().clone();
        Message::Closed {
            seal: self.own_seal(view, &header),
            header,
        }
    }

    pub fn send_tip(&self, cx: &mut Context, to: PublicKey) {
        cx.send(to, self.tip_message(cx));
    }

    /// Sends our seal on a new tip to the near audience of our statements. The others need only know that we keep up, and
    /// hear of that once in a window, at a ledger that differs from node to node. Peers can close the ledger without
    /// the seal, so it may wait up to `piggyback_ms` for our next statement.
    pub fn announce_agreed(&self, cx: &mut Context, piggyback_ms: u64) {
        let (membership, every) = (cx.membership, cx.window());
        let is_our_turn =
            (cx.tip() + membership.me.map_or(0, |me| me.0.into())).is_multiple_of(every);
        if is_our_turn || cx.chain.has_just_changed_map() {
            return self.announce_tip(cx);
        }
        let message = self.tip_message(cx);
        cx.piggyback_to(
            membership.near_audience | membership.colleagues,
            message,
            piggyback_ms,
        );
    }

    /// Tells every linked peer, in our map or not.
    pub fn announce_tip(&self, cx: &mut Context) {
        let message = self.tip_message(cx);
        let linked = cx.peers.keys_at_least(0);
        for stranger in Vec::from_iter(linked.filter(|key| cx.roster().id(key).is_none())) {
            cx.send(stranger, message.clone());
        }
        cx.broadcast(message);
    }

    /// A receipt needs a whole quorum, and after keys have changed only each signer has its seal on an old ledger. With
    /// overlapping slots its reader may also rely on validators that we do not, which send us only some of their seals.
    pub(super) fn request_from_outsiders(&self, cx: &mut Context, sequence: u64) {
        let wanted = if cx.window() > 1 {
            cx.roster().validators()
        } else {
            cx.membership.closure
        };
        cx.send_to(
            wanted - cx.membership.trusted(),
            Message::WantSeal(sequence),
        );
    }

    /// Sends our own seal on a ledger. A watcher seals it too: it may have been a validator then, and one that the peer
    /// cannot do without. If it was not, its seal counts for nothing.
    pub fn serve_own(&self, cx: &mut Context, to: PublicKey, sequence: u64) -> Result<(), Halt> {
        if sequence <= cx.tip()
            && let Some(header) = cx.chain.header(sequence)?
        {
            let seal = Some(self.sign(cx, &header));
            cx.send(to, Message::Closed { header, seal });
        }
        Ok(())
    }

    /// An old ledger's seals are served only once they have been recalled.
    pub fn serve(&self, cx: &mut Context, to: PublicKey, sequence: u64) -> Result<(), Halt> {
        if !cx.chain.needs_recall(sequence)
            && let Some(header) = cx.chain.header(sequence)?
        {
            let mut seals = self.on_our_ledger(cx, sequence)?;
            if seals.iter().all(|seal| seal.signer != cx.key) {
                seals.push(self.sign(cx, &header));
            }
            cx.send(to, Message::Seals { header, seals });
        }
        Ok(())
    }

    /// Shows a node that has just started its own seal on our tip, unless it says that it has come as far.
    pub fn show_own_seal(&self, cx: &mut Context, to: PublicKey) -> Result<(), Halt> {
        if !cx.peers.has_reached(&to, cx.tip())
            && cx.charge(&to, Cost::SIGNATURE, Cause::ThirdParty)
        {
            let mut seals = self.on_our_ledger(cx, cx.tip())?;
            seals.retain(|seal| seal.signer == to);
            if !seals.is_empty() {
                let header = cx.state.tip().clone();
                cx.send(to, Message::Seals { header, seals });
            }
        }
        Ok(())
    }

    /// Answers a peer that is waiting in `slots` with our tip, and with our seals on their ledgers. Our log may have lost
    /// some whose headers our journal has. The peer may be unable to close those without us, and we cannot fetch them until it has.
    pub fn on_waiting(
        &self,
        cx: &mut Context,
        journal: &VoteJournal,
        from: PublicKey,
        slots: Range<u64>,
    ) -> Result<(), Halt> {
        // A node with nothing to say still shows that its link works.
        if !slots.is_empty() && !slots.contains(&cx.tip()) {
            self.send_tip(cx, from);
        }
        for sequence in slots {
            self.serve_own(cx, from, sequence)?;
            if let Some(header) = journal.closed(sequence).filter(|_| sequence > cx.tip()) {
                let (seals, header) = (vec![self.sign(cx, header)], header.clone());
                cx.send(from, Message::Seals { header, seals });
            }
        }
        Ok(())
    }

    /// Gets a peer the seals that it cannot hear, on the ledgers of its window.
    pub fn relay_unheard(
        &mut self,
        cx: &mut Context,
        to: PublicKey,
        slots: Range<u64>,
        unheard: &[PublicKey],
    ) -> Result<(), Halt> {
        let mut late = NodeSet::EMPTY;
        for sequence in slots.clone() {
            self.serve(cx, to, sequence)?;
            if sequence > cx.tip() {
                self.pass_on_early_seals(cx, to, sequence, unheard);
            } else {
                late = late | self.expect_late_seals(cx, sequence, unheard)?;
            }
        }
        cx.send_to(
            late,
            Message::Waiting {
                slot: slots.start,
                unheard: Vec::new(),
            },
        );
        Ok(())
    }

    /// A node that has closed a slot that we are still in says no more in it, so its seal is all that there is to relay.
    fn pass_on_early_seals(
        &self,
        cx: &mut Context,
        to: PublicKey,
        slot: u64,
        unheard: &[PublicKey],
    ) {
        for signer in unheard.iter().take(MAX_NODES) {
            if let Some((header, seal)) = self.book.held(slot, signer) {
                cx.send(
                    to,
                    Message::Seals {
                        header: header.clone(),
                        seals: vec![seal],
                    },
                );
            }
        }
    }

    /// A node that closed a ledger long after us sent its seal when we no longer kept them. The peer may need just
    /// that one, and it is relayed when it comes. Returns whom to ask.
    fn expect_late_seals(
        &mut self,
        cx: &View,
        slot: u64,
        unheard: &[PublicKey],
    ) -> Result<NodeSet, Halt> {
        let roster = cx.roster();
        let sealed: NodeSet = self
            .on_our_ledger(cx, slot)?
            .iter()
            .filter_map(|seal| roster.id(&seal.signer))
            .collect();
        let unheard: NodeSet = unheard.iter().filter_map(|key| roster.id(key)).collect();
        let late = (unheard & cx.recently_heard()) - sealed;
        if !late.is_empty() {
            self.book.want(slot);
        }
        Ok(late)
    }
}
