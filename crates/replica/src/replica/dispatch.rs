//! Routing each input to the components that it concerns, at its sender's cost.

use trellis_ledger::{Header, PublicKey, Seal};
use trellis_quorum::MAX_NODES;

use super::Replica;
use super::admission::Submitter;
use crate::context::{Class, Cost, OVERDUE_MS};
use crate::jobs::recall::ledgers_named_by;
use crate::recovery::{Records, later_changes_of_keys};
use crate::seals::Received;
use crate::{
    Effect, Envelope, Halt, HistoryReply, Input, JournalEntry, Message, Now, Recall, Recalled,
};

impl Replica {
    pub fn handle(&mut self, now: Now, input: Input) -> Result<(), Halt> {
        if self.halt.is_some() {
            return Ok(());
        }
        self.shared.set_time(now);
        let outcome = self.on_input(now, input);
        self.halt_when_durable(outcome)
    }

    fn on_input(&mut self, now: Now, input: Input) -> Result<(), Halt> {
        match input {
            Input::Message { .. } if self.shared.is_deaf() => {}
            Input::Message { from, message } => {
                self.shared.peers_mut().heard_from(now, &from);
                self.consensus.on_heard(&mut self.shared.context(), from);
                self.on_message(from, message)?;
            }
            Input::LinkUp(peer) => self.on_link_up(peer),
            Input::LinkDown(peer) => self.on_link_down(&peer),
            Input::HistoryArriving(peer) => {
                self.recovery.on_history_arriving(&self.shared.view(), peer)
            }
            Input::SafetyChecked(result) => self.governance.on_result(&self.shared.view(), result),
            Input::Recalled(recalled) => self.on_recalled(*recalled)?,
            Input::Checked { batch, checked } => {
                self.mempool.on_checked(&self.shared.view(), &checked);
                self.availability.on_checked(&batch, checked)
            }
        }
        Ok(())
    }

    /// Whatever we sent while the link was down is lost, so the peer gets all that still matters.
    fn on_link_up(&mut self, peer: PublicKey) {
        self.shared.link_up(peer);
        let cx = &mut self.shared.context();
        if self.recovery.declines_live_messages(cx) && !self.recovery.is_in_lockstep() {
            cx.send(peer, Message::FarBehind);
        }
        self.seals.send_tip(cx, peer);
        cx.send(peer, cx.ping());
        cx.send(peer, Message::CanRun(cx.config.newest_protocol));
        self.recovery.on_link_up(cx, self.consensus.journal(), peer);
        self.availability
            .repeat_proposals(cx, peer, self.consensus.open_slots());
        self.consensus
            .repeat_to(cx, peer, self.consensus.open_slots());
        self.availability.on_link_up(cx, peer);
        self.governance.roll_call().on_link_up(cx, peer);
    }

    fn on_link_down(&mut self, peer: &PublicKey) {
        self.shared.link_down(peer);
        self.consensus.on_link_down(&self.shared.view(), peer);
        self.liveness.on_link_down(peer);
        self.recovery.on_link_down(peer);
        self.mempool.on_link_down(&self.shared.view(), peer);
    }

    fn on_message(&mut self, from: PublicKey, message: Message) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        if !cx.charge(&from, Cost::of(&message), Class::of(&message)) {
            return Ok(());
        }
        let ledgers = match message {
            Message::WantLaterEdits { tip } => later_changes_of_keys(cx, &from, tip),
            _ => ledgers_named_by(&message, cx.window()),
        };
        if !ledgers.iter().any(|it| cx.chain.needs_recall(*it)) {
            return self.route(from, message);
        }
        if !cx.charge(&from, Cost::RECALL, Class::Errands) {
            return Ok(());
        }
        cx.emit(Effect::Recall(Box::new(Recall {
            from,
            message,
            ledgers,
        })));
        Ok(())
    }

    fn on_recalled(&mut self, Recalled { recall, records }: Recalled) -> Result<(), Halt> {
        self.shared.set_recalled(records?);
        let routed = self.route(recall.from, recall.message);
        self.shared.set_recalled(Vec::new());
        routed
    }

    fn route(&mut self, from: PublicKey, message: Message) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        let Replica {
            consensus,
            availability,
            seals,
            mempool,
            recovery,
            ..
        } = self;
        match message {
            Message::WantProposal(_)
            | Message::WantBatches(_)
            | Message::WantOutlined(_)
            | Message::WantAcknowledged(_)
            | Message::HistoryRequest(_)
            | Message::WantCommits(_)
            | Message::WantLaterEdits { .. }
            | Message::WantSnapshots { .. }
                if !seals.may_read(cx, &from) => {}

            Message::Statement(envelope) => self.on_statement(&from, envelope),
            Message::Proposal(_)
            | Message::Outline(_)
            | Message::Batch(_)
            | Message::Spread { .. }
            | Message::Forwarded(_)
            | Message::WantProposal(_)
            | Message::WantBatches(_)
            | Message::WantOutlined(_)
            | Message::WantAcknowledged(_)
            | Message::Acknowledgement(_) => availability.on_message(cx, from, message)?,
            Message::Certificate { slot, certificate } => {
                let me = cx.membership.validator();
                let ours = me.and_then(|me| Envelope::certified(cx.key, me, slot, &certificate));
                consensus.on_certificate(cx, &from, slot, certificate);
                let last = consensus.journal().last_vote().map(Envelope::position);
                if let Some(ours) = ours.filter(|it| Some(it.position()) > last) {
                    self.on_statement(&from, ours);
                }
            }
            Message::Pledge(pledge) => consensus.on_pledge(cx, from, &pledge),
            Message::RoundTrips(each) => consensus.on_round_trips(cx, &from, each),
            Message::Summary(summary) => self.on_summary(from, &summary)?,
            Message::Carrying { to, is_late } => consensus.on_carrying(cx, from, to, is_late),

            Message::FarBehind => {
                seals.send_tip(cx, from);
                let until_ms = cx.now.steady_ms + OVERDUE_MS;
                self.shared.peers_mut().is_far_behind(from, until_ms);
            }
            Message::Closed { header, seal } => {
                seals.compare_tips(cx, from, &header)?;
                consensus.on_activity(cx, header.sequence);
                self.shared.peers_mut().reached(&from, header.sequence);
                self.on_seals(&from, &header, seal.as_slice())?;
            }
            Message::Seals { header, seals } => self.on_seals(&from, &header, &seals)?,
            Message::EarlySeal {
                sequence,
                header,
                signature,
            } => seals.receive_early(cx, from, sequence, header, signature),
            Message::WantSeals(sequence) | Message::WantSeal(sequence) => {
                match (recovery.left_out_header(cx, from, sequence), message) {
                    (Some(header), _) => seals.send_own(cx, from, header),
                    (None, Message::WantSeals(_)) => seals.serve(cx, from, sequence)?,
                    (None, _) => seals.serve_own(cx, consensus.journal(), from, sequence)?,
                }
            }
            Message::WantCommits(last) => seals.serve_commits(cx, from, last)?,
            Message::Commits(commits) => {
                seals.on_commits(cx, &from, &commits)?;
                recovery.on_commits(cx, &from, &commits, seals.book())?;
            }
            Message::Due(slot) => consensus.on_activity(cx, slot),

            Message::Region(region) => self.shared.peers_mut().is_in(&from, region),
            Message::Have(batches) => mempool.on_have(cx, &from, &batches),
            Message::Handoff(payments) => {
                // Another firm's node gets what any client would.
                let submitter = match cx.membership.is_colleague(&from) {
                    true => Submitter::Watcher,
                    false => Submitter::OtherFirm,
                };
                for (checked, payment) in mempool.check_handoff(cx, &from, payments) {
                    self.admit(payment, checked, submitter)?;
                }
            }
            Message::Edit(signed) => {
                if cx.membership.carries_edits_for(&from) {
                    // The watcher sends it again if it is lost here.
                    self.submit_edit(*signed).ok();
                }
            }

            Message::WantInstalled { restart, unheard } => {
                (self.governance.roll_call()).answer(cx, from, restart, &unheard)
            }
            Message::Installed(word) => self.governance.roll_call().on_word(cx, &from, word),

            Message::CanRun(protocol) => self.shared.peers_mut().can_run(&from, protocol),
            Message::Ping(ping) => {
                self.clock_monitor.on_report(cx, from, ping.sent_ms);
                let answered_ms = cx.now.wall_ms;
                cx.send(from, Message::Pong { ping, answered_ms });
            }
            Message::Pong { ping, .. } if !cx.has_sent(&ping) => {}
            Message::Pong { ping, answered_ms } => {
                let now = cx.now;
                self.liveness.on_pong(now, &from);
                self.shared
                    .peers_mut()
                    .measured(now, &from, ping.sent_ms, answered_ms);
            }

            Message::HistoryReply(reply) => self.on_history(from, reply)?,
            Message::RecoveryRequest { .. }
            | Message::RecoveryResponse(_)
            | Message::HistoryRequest(_)
            | Message::WantSnapshots { .. }
            | Message::Snapshots(_)
            | Message::WantLaterEdits { .. }
            | Message::LaterEdits(_)
            | Message::NewerSet(_) => {
                let has_started = matches!(message, Message::RecoveryRequest { requester, .. } if requester == from);
                if has_started {
                    // Before the response, which may be the last that it waits for.
                    seals.show_own_seal(cx, from)?;
                }
                consensus.record(recovery.on_message(cx, consensus.journal(), from, message)?);
                if has_started {
                    consensus.show_own_statements(cx, from);
                }
            }
        }
        Ok(())
    }

    fn on_statement(&mut self, from: &PublicKey, envelope: Envelope) {
        if envelope.node == self.shared.key() {
            let cx = &mut self.shared.context();
            if cx.charge(from, Cost::SIGNATURE, Class::Votes) {
                let entries =
                    self.recovery
                        .on_own_statement(cx, self.consensus.journal(), &envelope);
                self.consensus.record(entries);
            }
            return;
        }
        if envelope.node == *from {
            let applied = envelope.frontier().saturating_sub(self.state().window());
            self.shared.peers_mut().reached(from, applied);
        }
        self.consensus
            .on_statement(&mut self.shared.context(), from, envelope);
    }

    pub(super) fn on_seals(
        &mut self,
        from: &PublicKey,
        header: &Header,
        seals: &[Seal],
    ) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        if !self.seals.accepts(cx, header.sequence) {
            return Ok(());
        }
        let (hash, mut is_contradicted) = (header.hash(), false);
        for seal in seals.iter().take(MAX_NODES) {
            match self.seals.receive(cx, from, header, hash, seal) {
                Received::New => {
                    self.consensus.on_seal(cx, header, seal);
                    if seal.signer != *from {
                        self.consensus.on_relayed_seal(cx, *from, seal.signer);
                    }
                    if seal.signer == cx.key {
                        let journal = self.consensus.journal();
                        let found = self.recovery.on_own_seal(cx, journal, header.sequence);
                        self.consensus.record(found);
                    }
                }
                Received::Contradiction(evidence) => {
                    is_contradicted = true;
                    self.consensus.weigh_evidence(cx, from, evidence)
                }
                Received::Ignored => {}
            }
        }
        let (seals_held, journal) = (self.seals.book(), self.consensus.journal());
        let records = Records {
            seals: seals_held,
            journal,
        };
        self.recovery.note_later_ledger(cx, records, header);
        if is_contradicted
            && let Some(fork) =
                self.recovery
                    .fork_proved_by(cx, self.consensus.journal(), from, header, seals)?
        {
            return self.halt_on(fork);
        }
        self.halt_if_forked(header.sequence)
    }

    /// A node that holds the proof of a fork records it and stops, until its operator gives it an empty folder.
    pub(super) fn halt_if_forked(&mut self, sequence: u64) -> Result<(), Halt> {
        let Some(fork) = self
            .recovery
            .find_fork(&self.shared.view(), self.records(), sequence)?
        else {
            return Ok(());
        };
        self.halt_on(fork)
    }

    fn halt_on(&mut self, fork: crate::Fork) -> Result<(), Halt> {
        let halt = Halt::from(&fork);
        self.consensus
            .record(Some(JournalEntry::Fork(Box::new(fork))));
        Err(halt)
    }

    fn on_history(&mut self, from: PublicKey, reply: Box<HistoryReply>) -> Result<(), Halt> {
        self.recovery
            .on_history_arrived(&self.shared.view(), &from, &reply);
        if let HistoryReply::Headers { headers, seals } = *reply {
            return self.on_headers(from, headers, &seals);
        }
        if let HistoryReply::HeaderRun { run, seals } = *reply {
            // Replies are not charged for, and unpacking this one takes a hash for each 48 bytes.
            return match self.recovery.awaits_headers_from(&from) {
                true => self.on_headers(from, run.headers(), &seals),
                false => Ok(()),
            };
        }
        let (cx, message) = (&mut self.shared.context(), Message::HistoryReply(reply));
        if self.availability.has_asked_for(&message) {
            self.availability.on_message(cx, from, message.clone())?;
        }
        let entries = self
            .recovery
            .on_message(cx, self.consensus.journal(), from, message)?;
        self.consensus.record(entries);
        Ok(())
    }

    fn on_headers(
        &mut self,
        from: PublicKey,
        headers: Vec<Header>,
        seals: &[Seal],
    ) -> Result<(), Halt> {
        let cx = &mut self.shared.context();
        if self.recovery.on_left_out_headers(cx, from, &headers) {
            return Ok(());
        }
        let Some(last) = self.recovery.on_headers(cx, from, headers) else {
            return Ok(());
        };
        // A node that trails hears of its peers' tips only once a second, and would find nobody to ask for the bodies.
        if self.recovery.is_trailing() {
            self.shared.peers_mut().reached(&from, last.sequence);
        }
        self.seals.collect_proof_of(last.sequence);
        self.on_seals(&from, &last, seals)?;
        self.prove_headers();
        if !self.recovery.is_replaying() {
            let cx = &mut self.shared.context();
            if let Some(earlier) = self.recovery.earlier_to_prove(cx, last.sequence) {
                self.seals.collect_proof_of(earlier);
                self.seals.request_for_proof(cx, earlier);
            }
            match self.recovery.is_trailing() {
                true => self.seals.request_sparingly(cx, from, last.sequence),
                false => self.seals.request_for_proof(cx, last.sequence),
            }
        }
        Ok(())
    }
}
