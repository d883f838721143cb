//! Telling peers of our tip, and giving them the seals that they lack.

use std::collections::BTreeMap;

use trellis_ledger::{Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

use super::Seals;
use crate::context::{Class, Context, Cost, View};
use crate::durable::vote_journal::VoteJournal;
use crate::wire::summary::{Gap, Mark};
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
    ///
    /// Our log may have lost a ledger whose header our journal has. The peer may be unable to close that without us, and we
    /// cannot fetch it until it has.
    pub fn serve_own(
        &self,
        cx: &mut Context,
        journal: &VoteJournal,
        to: PublicKey,
        sequence: u64,
    ) -> Result<(), Halt> {
        if sequence <= cx.tip()
            && let Some(header) = cx.chain.header(sequence)?
        {
            let seal = Some(self.sign(cx, &header));
            cx.send(to, Message::Closed { header, seal });
        } else if let Some(header) = journal.closed(sequence).filter(|_| sequence > cx.tip()) {
            self.send_own(cx, to, header.clone());
        }
        Ok(())
    }

    /// `header` must be of our own chain.
    pub fn send_own(&self, cx: &mut Context, to: PublicKey, header: Header) {
        let seals = vec![self.sign(cx, &header)];
        cx.send(to, Message::Seals { header, seals });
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
        if !cx.peers.has_reached(&to, cx.tip()) && cx.charge(&to, Cost::SIGNATURE, Class::Errands) {
            let mut seals = self.on_our_ledger(cx, cx.tip())?;
            seals.retain(|seal| seal.signer == to);
            if !seals.is_empty() {
                let header = cx.state.tip().clone();
                cx.send(to, Message::Seals { header, seals });
            }
        }
        Ok(())
    }

    /// Sends the seals that a summary lacks in one slot. A node that has closed it says no more there, so its seal is all that
    /// there is to pass on.
    pub fn fill_gap(
        &mut self,
        cx: &mut Context,
        journal: &VoteJournal,
        gap: &Gap,
    ) -> Result<(), Halt> {
        let lacked = gap.authors.iter();
        let lacked = lacked.filter(|it| gap.theirs.lacks(it, Mark::Seal));
        let mut lacked = BTreeMap::from_iter(lacked.map(|it| (it.key, it.is_unheard)));
        if lacked.remove(&cx.key).is_some() {
            self.serve_own(cx, journal, gap.asker, gap.slot)?;
        }
        if lacked.is_empty() || cx.chain.needs_recall(gap.slot) {
            return Ok(());
        }
        for (header, mut seals) in self.by_header(cx, gap.slot)? {
            seals.retain(|seal| lacked.remove(&seal.signer).is_some());
            if !seals.is_empty() && cx.charge(&gap.asker, Cost::of_a_copy(0), Class::Errands) {
                cx.send(gap.asker, Message::Seals { header, seals });
            }
        }
        // An author may have sent its seal only to others, or when we no longer kept them. It is passed on when it comes.
        let unheard = lacked.iter().filter(|(_, is_unheard)| **is_unheard);
        let unheard = NodeSet::from_iter(unheard.filter_map(|(key, _)| cx.roster().id(key)));
        let signers = unheard & cx.recently_heard();
        if gap.is_late
            && gap.slot <= cx.tip()
            && !signers.is_empty()
            && cx.charge(
                &gap.asker,
                Cost::of_passing_on(signers.len()),
                Class::Errands,
            )
        {
            self.book.want(gap.slot);
            cx.send_to(signers, Message::WantSeal(gap.slot));
        }
        Ok(())
    }

    /// The seals on our ledger of this sequence, or on any if we have none yet.
    fn by_header(&self, view: &View, sequence: u64) -> Result<Vec<(Header, Vec<Seal>)>, Halt> {
        if sequence <= view.tip() {
            let seals = self.on_our_ledger(view, sequence)?;
            return Ok(Vec::from_iter(
                view.chain.header(sequence)?.zip(Some(seals)),
            ));
        }
        let with_seals = |header: &Header| {
            let seals = self.book.on(sequence).filter(|it| it.0 == header);
            (header.clone(), seals.map(|it| it.1).collect())
        };
        Ok(self.book.headers(sequence).map(with_seals).collect())
    }
}
