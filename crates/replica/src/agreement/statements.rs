//! Hearing statements, and making our own.

use trellis_ledger::PublicKey;

use crate::peers::{Cost, Peers};
use crate::{Envelope, Evidence, JournalEntry, Message, Now, Replica, Vote};

impl Replica {
    pub(crate) fn on_statement(&mut self, now: Now, from: &PublicKey, envelope: Envelope) {
        if envelope.node == self.key {
            if self.peers.charge(now, from, Cost::SIGNATURE) {
                self.on_own_statement(now, &envelope);
            }
            return;
        }
        let direct = envelope.node == *from;
        if direct {
            self.peers.reached(from, envelope.slot.saturating_sub(1));
        }
        let Some(node) = self.seat.roster.validator(&envelope.node) else {
            return;
        };
        if direct && envelope.slot == self.open.sequence {
            self.open.spoke.insert(node);
        }
        let held = self.memory.journal().heard.get(&envelope.node);
        let is_newest = held.is_none_or(|held| held.position() < envelope.position());
        let is_of_open_slot = envelope.slot == self.open.sequence;
        let rival = held.filter(|held| held.slot == envelope.slot);
        if held == Some(&envelope) || !(is_newest || is_of_open_slot || rival.is_some()) {
            return;
        }
        let evidence =
            rival.map(|rival| Evidence::Statements(Box::new([rival.clone(), envelope.clone()])));
        // The link has already proved who sent a statement of its own. Its signature matters only to third parties,
        // and is checked by whoever gets it relayed, or keeps it as evidence.
        let charge = if direct {
            Peers::charge
        } else {
            Peers::charge_if_spare
        };
        if envelope.statement.check().is_err()
            || !(direct
                || charge(&mut self.peers, now, from, Cost::SIGNATURE)
                    && envelope.is_signed(&self.network))
        {
            return;
        }
        if let Some(evidence) = evidence {
            self.weigh_evidence(now, from, evidence);
        }
        if is_of_open_slot {
            self.open.scp.receive(node, &envelope.statement).ok();
        }
        if !direct {
            self.relays.highest_slot = self.relays.highest_slot.max(envelope.slot);
        }
        if is_newest {
            self.relay(now, from, &envelope.node, || {
                Message::Statement(envelope.clone())
            });
            self.memory.hear(envelope);
        }
    }

    pub(super) fn weigh_evidence(&mut self, now: Now, from: &PublicKey, evidence: Evidence) {
        let is_news = evidence.is_contradiction()
            && !self
                .memory
                .journal()
                .evidence
                .contains_key(&evidence.liar());
        if is_news
            && self.peers.charge_if_spare(now, from, Cost::SIGNATURE)
            && evidence.holds(&self.network)
        {
            tracing::warn!(liar = %evidence.liar(), slot = evidence.slot(), "a validator contradicted itself");
            self.memory
                .record(JournalEntry::Evidence(Box::new(evidence)));
        }
    }

    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.memory.journal().evidence.values()
    }

    /// Signs our statement if it has changed. It reaches the journal at the end of the turn, before it leaves.
    pub(super) fn speak(&mut self) {
        let Some(saved) = self.open.scp.take_statement() else {
            return;
        };
        let slot = self.open.sequence;
        let serial = self
            .memory
            .vote_in(slot)
            .map_or(0, |vote| vote.envelope.serial + 1);
        let envelope = Envelope::sign(
            &self.network,
            &self.config.key,
            slot,
            serial,
            saved.statement.clone(),
        );
        // Anyone may be following us as a leader: on our first word after proposing, or in a later round.
        let announcing =
            self.open.proposed.is_some() && !std::mem::replace(&mut self.open.announced, true);
        let leads = self
            .open
            .leaders
            .iter()
            .take(self.open.scp.round() as usize)
            .skip(1)
            .any(|it| Some(*it) == self.seat.me);
        let to = if announcing || leads || self.open.is_troubled() {
            self.peers.linked()
        } else {
            self.seat.audience
        };
        self.send_to(to, Message::Statement(envelope.clone()));
        if serial == 0 {
            self.memory
                .record(JournalEntry::Closed(Box::new(self.state.tip().clone())));
        }
        self.memory
            .record(JournalEntry::Vote(Box::new(Vote { envelope, saved })));
        self.counters.statements_signed += 1;
    }

    /// Says again to one peer all that we have said in the open slot.
    pub(crate) fn repeat_ourselves(&mut self, to: PublicKey) {
        if let Some(value) = self.open.proposed {
            self.serve_proposal(to, &value);
        }
        if let Some(vote) = self
            .memory
            .vote_in(self.open.sequence)
            .filter(|_| self.open.voting)
        {
            self.send(to, Message::Statement(vote.envelope.clone()));
        }
    }
}
