//! Where each input goes, once its sender has paid for it.

use trellis_ledger::{Proposal, PublicKey};

use crate::peers::{Cost, Peers};
use crate::{Effect, Halt, HistoryRequest, Input, Message, Now, Replica};

impl Replica {
    pub fn handle(&mut self, now: Now, input: Input) -> Result<(), Halt> {
        match input {
            Input::Message { from, message } => return self.on_message(now, from, message),
            Input::LinkUp(peer) => self.on_link_up(now, peer),
            Input::LinkDown(peer) => {
                self.peers.link_down(&peer);
                self.reach.forget(&peer);
                self.open.reconsider_leaders();
                self.catch_up.forget_requests_to(&peer);
                self.repair.forget_requests_to(&peer);
                self.take_back_handoffs(now, &peer);
            }
            Input::Found(finding) => self.endorser.hear(&self.state, finding),
            Input::Checked { batch, checked } => self.pool.record_check(&batch, checked),
        }
        Ok(())
    }

    fn on_message(&mut self, now: Now, from: PublicKey, message: Message) -> Result<(), Halt> {
        self.peers.heard_from(now, &from);
        let charge = if self.is_for_others(&from, &message) {
            Peers::charge_if_spare
        } else {
            Peers::charge
        };
        if !charge(&mut self.peers, now, &from, Cost::of(&message)) {
            return Ok(());
        }
        match message {
            Message::WantProposal(_) | Message::WantBatches(_) | Message::HistoryRequest(_)
                if !self.may_read(&from) => {}
            Message::Statement(envelope) => self.on_statement(now, &from, envelope),
            Message::Proposal(proposal) => self.on_proposal(now, &from, proposal),
            Message::Closed {
                header,
                seal,
                can_lead,
            } => {
                self.peers.closed(&from, &header, can_lead);
                self.open.reconsider_leaders();
                self.compare_tips(now, from, &header)?;
                self.on_seals(now, &from, &header, seal.as_slice())?;
            }
            Message::Seals { header, seals } => self.on_seals(now, &from, &header, &seals)?,
            Message::Waiting { slot, unheard } => self.on_waiting(now, from, slot, &unheard)?,
            Message::WantProposal(value) => self.serve_proposal(from, &value),
            Message::WantBatches(hashes) => self.serve_batches(now, from, &hashes),
            Message::WantSeals(sequence) => self.serve_seals(from, sequence)?,
            Message::Ask {
                asker,
                nonce,
                unreached,
            } => self.on_ask(now, from, asker, nonce, &unreached),
            Message::Testimony(testimony) => self.on_testimony(now, &from, *testimony),
            Message::Ping(sent_ms) => {
                self.send(from, Message::Pong(now.wall_ms.saturating_sub(sent_ms)))
            }
            Message::Pong(way_ms) => {
                self.peers.measured(&from, way_ms);
                self.reach.answered(now, &from);
            }
            Message::Batch(batch) => self.on_batch(now, &from, batch)?,
            Message::Spread(batch) => self.on_spread(now, &from, batch)?,
            Message::LeavingOut => self.on_leaving_out(&from),
            Message::Rationing(alarm) => self.on_alarm(now, from, alarm),
            Message::Holding { slot, batches } => self.on_holding(&from, slot, batches),
            Message::Equivocated(pair) => self.on_equivocated(&pair),
            Message::WantDirect { until } => self.on_want_direct(from, until),
            Message::Handoff(payments) => self.on_handoff(now, &from, payments)?,
            Message::Edit(signed) => self.on_edit(&from, *signed),
            Message::HistoryRequest(request) => {
                if let HistoryRequest::Headers { from: next } = request {
                    self.send_newer_set(now, from, next);
                }
                self.effects.push(Effect::Serve { to: from, request })
            }
            Message::NewerSet(signed) => self.on_newer_set(&from, *signed),
            Message::HistoryReply(reply) => self.on_history(now, from, *reply)?,
        }
        Ok(())
    }

    /// Whether some third node, or a client, may have made `from` send this. Otherwise a liar could spend the credit
    /// that one honest node has with another, whose batches and proposals would then be dropped.
    fn is_for_others(&self, from: &PublicKey, message: &Message) -> bool {
        match message {
            Message::Ask { asker, .. } => asker != from,
            Message::Testimony(testimony) => {
                testimony.witness != *from || testimony.asker != self.key
            }
            Message::Proposal(Proposal { value, .. }) => {
                value.proposer != *from && !self.open.is_fetching(value)
            }
            Message::Batch(batch) => {
                batch.lane() != *from && !self.open.missing.contains(&batch.hash())
            }
            Message::WantSeals(_) => true,
            Message::Waiting { slot, .. } => self.peers.has_reached(from, *slot),
            _ => false,
        }
    }

    /// Whatever we sent while the link was down is lost, so the peer gets all that still matters.
    fn on_link_up(&mut self, now: Now, peer: PublicKey) {
        self.peers.link_up(now, peer, &self.seat.roster);
        self.open.reconsider_leaders();
        self.send(peer, self.closed_message(self.state.tip().clone()));
        self.send(peer, Message::Ping(now.wall_ms));
        self.ask_one(peer);
        self.repeat_ourselves(peer);
        self.resend_lane(peer);
    }
}
