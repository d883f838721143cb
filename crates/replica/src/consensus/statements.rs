//! Receiving peers' statements, and making our own.

use std::ops::Range;

use trellis_ledger::{Hash, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;

use super::Consensus;

use crate::context::{Cause, Context, Cost, View};
use crate::{Envelope, Evidence, JournalEntry, Message, Vote};

impl Consensus {
    /// A statement under another node's key, from that node or relayed.
    pub fn on_statement(&mut self, cx: &mut Context, from: &PublicKey, envelope: Envelope) {
        let Some(node) = cx.roster().validator(&envelope.node) else {
            return;
        };
        let is_direct = envelope.node == *from;
        if let Some(open) = self.find_mut(envelope.slot).filter(|_| is_direct) {
            open.spoke.insert(node);
        }
        let (slot, newest) = (envelope.slot, self.journal.heard().get(&envelope.node));
        let rival = self.heard.statement(slot, &envelope.node);
        let is_newer_than =
            |held: Option<&Envelope>| held.is_none_or(|held| held.position() < envelope.position());
        let (is_newest, is_newest_in_slot) = (
            is_newer_than(newest),
            self.heard.has_room_for(cx, slot, &envelope.node) && is_newer_than(rival),
        );
        let is_open = self.open_slots().contains(&slot);
        if rival == Some(&envelope)
            || !(is_newest || is_newest_in_slot || is_open || rival.is_some())
        {
            return;
        }
        let rival = rival.filter(|rival| Evidence::is_between(rival, &envelope));
        let evidence =
            rival.map(|rival| Evidence::Statements(Box::new([rival.clone(), envelope.clone()])));
        if envelope.statement.check().is_err() {
            return;
        }
        // The link has already proved who sent a statement of its own. Its signature matters only to third parties,
        // and is checked by whoever gets it relayed, or keeps it as evidence.
        if !is_direct {
            if !cx.charge(from, Cost::SIGNATURE, Cause::ThirdParty)
                || !envelope.is_signed(cx.network)
            {
                return;
            }
            self.reminders.note_relayed(envelope.frontier());
            if is_newest {
                self.reminders
                    .note_relayed_news(envelope.node, cx.now.steady_ms);
            }
        }
        if let Some(evidence) = evidence {
            self.weigh_evidence(cx, from, evidence);
        }
        self.pacer.want(cx, slot);
        if let Some(open) = self.find_mut(slot) {
            open.scp.receive(node, &envelope.statement).ok();
        }
        if is_newest || is_newest_in_slot {
            cx.relay(from, &envelope.node, 0, || {
                Message::Statement(envelope.clone())
            });
        }
        if is_newest_in_slot {
            self.heard.keep_statement(cx, envelope.clone());
        }
        if is_newest {
            self.journal.hear(envelope);
        }
    }

    pub fn on_seal(&mut self, view: &View, header: &Header, seal: &Seal) {
        if let Some(open) = self.find_mut(header.sequence) {
            open.count_seal(view, header, seal);
        }
    }

    /// `nodes` have sealed a later header, which descends from a ledger that gives `slot` this value.
    pub fn count_as_externalized(&mut self, slot: u64, nodes: NodeSet, value: Hash) {
        for node in nodes.iter() {
            self.slot_mut(slot).count_as_externalized(node, value);
        }
    }

    /// Keeps `evidence`, which `from` gave rise to, if it is sound and the first against that node.
    pub fn weigh_evidence(&mut self, cx: &mut Context, from: &PublicKey, evidence: Evidence) {
        let is_news =
            evidence.is_contradiction() && !self.journal.evidence().contains_key(&evidence.liar());
        if is_news
            && cx.charge(from, Cost::SIGNATURE, Cause::ThirdParty)
            && evidence.holds(cx.network)
        {
            tracing::warn!(liar = %evidence.liar(), slot = evidence.slot(), "a validator contradicted itself");
            self.journal
                .record(JournalEntry::Evidence(Box::new(evidence)));
        }
    }

    /// Signs our statement if it has changed. It reaches the journal at the end of the turn, before it leaves.
    pub(super) fn send_statement(&mut self, cx: &mut Context, slot: u64) {
        let index = self.index(slot);
        let open = &mut self.slots[index];
        let Some(saved) = open.scp.take_statement() else {
            return;
        };
        let position = self.journal.next_position(slot);
        let envelope = Envelope::sign_at(
            cx.network,
            &cx.config.key,
            slot,
            position,
            saved.statement.clone(),
        );
        // Anyone may be following us as a leader: in our first statement after proposing, or in a later round.
        let is_announcing =
            open.proposed.is_some() && !std::mem::replace(&mut open.announced, true);
        let leads_later_round = open.is_leader_in(cx, 1..open.scp.round());
        let (at_once, later) = if is_announcing || leads_later_round || open.is_troubled() {
            (cx.peers.linked(), NodeSet::EMPTY)
        } else {
            let near = cx.membership.near_audience;
            (near, cx.membership.audience - near)
        };
        let (message, wait_ms) = (Message::Statement(envelope.clone()), self.piggyback_ms(cx));
        cx.send_to(at_once, message.clone());
        cx.piggyback_to(later, message, wait_ms);
        self.record_last_headers(cx);
        self.journal
            .record(JournalEntry::Vote(Box::new(Vote { envelope, saved })));
        cx.counters.statements_signed += 1;
    }

    /// Records the headers of the last window that the journal lacks. Peers may still be in any of those slots.
    fn record_last_headers(&mut self, view: &View) {
        for sequence in view.tip().saturating_sub(view.window() - 1)..=view.tip() {
            // One that cannot be read is for the repair to find.
            if self.journal.closed(sequence).is_none()
                && let Ok(Some(header)) = view.chain.header(sequence)
            {
                self.journal.record(JournalEntry::Closed(Box::new(header)));
            }
        }
    }

    /// Shows a node that has just started what it last said in each slot, in case it has forgotten.
    pub fn show_own_statements(&self, cx: &mut Context, to: PublicKey) {
        for envelope in self.heard.statements_by(&to) {
            if cx.charge(&to, Cost::of_passing_on(1), Cause::ThirdParty) {
                cx.send(to, Message::Statement(envelope.clone()));
            }
        }
    }

    /// Sends one peer again all that we have said in those of `slots` that are open.
    pub fn repeat_to(&self, cx: &mut Context, to: PublicKey, slots: Range<u64>) {
        for open in self
            .slots
            .iter()
            .filter(|open| slots.contains(&open.sequence))
        {
            if let Some(vote) = self.journal.vote_in(open.sequence).filter(|_| open.voting) {
                cx.send(to, Message::Statement(vote.envelope.clone()));
            }
        }
    }

    /// After a ledger that we saw agreed. A forgery that stayed a peer's newest statement would hide all its true
    /// ones, and give it amnesia at every start. A true one can expose an old disk, so it takes both our clock and
    /// our peers' silence about later ledgers to drop one.
    pub fn forget_forgeries(&mut self, view: &View) {
        if !self.is_left_behind(view) {
            let last_slot = view.chain.furthest_possible_slot(view.now);
            self.journal.forget_beyond(last_slot);
            self.heard.forget_beyond(last_slot);
        }
    }

    pub fn on_map_change(&mut self, view: &View) {
        self.heard.forget_retired(|key| view.chain.is_member(key));
        self.journal
            .forget_retired(view.tip(), |key| view.chain.is_member(key));
    }
}
