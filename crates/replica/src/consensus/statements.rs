//! Giving SCP what peers send, and sending what it says.

use std::ops::Range;

use trellis_ledger::{Hash, Header, PublicKey, Seal};
use trellis_quorum::NodeSet;
use trellis_scp::{Certificate, Kind, Output, Phase, QUICK_ROUNDS, Timing, Value};

use super::Consensus;
use super::host::Host;
use super::limits::{LAST_FREE_ROUND, OVERTIME_MS};
use super::open_slot::begin_scp;
use crate::common::seal_book::SealBook;
use crate::context::writes::MAX_LEDGERS;
use crate::context::{Class, Context, Cost, Relayed, View};
use crate::{Envelope, Evidence, JournalEntry, Message, Position, Vote};

impl Consensus {
    /// A statement under another node's key, from that node or relayed.
    pub fn on_statement(&mut self, cx: &mut Context, from: &PublicKey, envelope: Envelope) {
        let Some(node) = cx.roster().validator(&envelope.node) else {
            return;
        };
        // To take it would cost a sync of the journal at the next ledger, to drop it again. As then, our clock alone is not enough.
        if self.forgers.is_at_it_again(cx, &envelope) && !self.is_left_behind(cx) {
            let is_impossible = envelope.frontier() > cx.chain.furthest_possible_slot(cx.now);
            if is_impossible && envelope.node == *from {
                cx.fine(from, Cost::LIE);
            }
            return;
        }
        let (slot, newest) = (envelope.slot, self.journal.heard().get(&envelope.node));
        let is_newest = newest.is_none_or(|held| held.position() < envelope.position());
        let is_news = self.heard.is_news(cx, &envelope);
        let rival = (self.heard.statements_of(&envelope.node, slot))
            .find(|held| Evidence::is_between(held, &envelope));
        let evidence =
            rival.map(|it| Evidence::Statements(Box::new([it.clone(), envelope.clone()])));
        if !(is_newest || is_news || evidence.is_some()) || !envelope.statement.is_well_formed() {
            return;
        }
        // The link has already proved who sent a statement of its own. Its signature matters only to third parties,
        // and is checked by whoever gets it relayed, or puts it in a certificate or in evidence.
        // An attestation is nothing but a proof for them.
        let is_relayed = envelope.node != *from;
        let is_verified = is_relayed || envelope.statement.kind() == Kind::Attest;
        if is_verified {
            let relayed = match self.open_slots().contains(&slot) {
                true => Relayed::News(Class::Votes),
                false => Relayed::Stale,
            };
            let is_signed = |view: &View| envelope.is_signed(view.network);
            if !cx.check_relayed(from, &envelope.node, relayed, is_signed) {
                return;
            }
        }
        if is_relayed {
            self.behind.note_relayed(envelope.frontier());
            if is_news && slot > cx.tip() {
                self.exchange.on_news(cx, *from, envelope.node);
            }
            if is_newest {
                self.exchange.on_newest_relayed(cx, envelope.node);
            }
        }
        if let Some(evidence) = evidence {
            self.weigh_evidence(cx, from, evidence);
        }

        if is_news {
            self.pacer.want(cx, slot);
            // Askers pay for these, so a liar must pay more for its endless ones.
            if (envelope.statement.round() <= LAST_FREE_ROUND
                || cx.charge(&envelope.node, Cost::of_passing_on(1), Class::Errands))
                && slot <= cx.chain.furthest_possible_slot(cx.now)
            {
                let message = || Message::Statement(envelope.clone());
                cx.pass_on(from, &envelope.node, 0, message);
            }
            if let Some(open) = self.find_mut(slot) {
                open.time_vote(cx, node, &envelope.statement);
                open.scp.receive(envelope.signed_by(node), is_verified);
            }
            self.heard.keep(cx, envelope.clone());
        }
        if is_newest {
            self.journal.hear(envelope);
        }
    }

    pub fn on_certificate(
        &mut self,
        cx: &mut Context,
        from: &PublicKey,
        slot: u64,
        certificate: Certificate,
    ) {
        let position = self.journal.next_position(slot);
        let signatures = certificate.statements().count();
        if let Some(open) = self.find_mut(slot)
            && open.scp.wants(&certificate)
            && cx.charge(from, Cost::of_checking(signatures), Class::Votes)
        {
            let (view, proposals) = (**cx, &open.proposals);
            let host = &mut Host {
                view,
                slot,
                proposals,
                position,
            };
            open.scp.receive_certificate(certificate.clone(), host);
            if open.scp.wants(&certificate) {
                cx.charge(from, Cost::of_checking_singly(signatures), Class::Votes);
            }
            self.pacer.want(cx, slot);
        }
    }

    /// `by` has brought us a seal of `signer` that we lacked.
    pub fn on_relayed_seal(&mut self, view: &View, by: PublicKey, signer: PublicKey) {
        self.exchange.on_news(view, by, signer);
    }

    pub fn on_seal(&mut self, view: &View, header: &Header, seal: &Seal) {
        let signer = view.roster().validator(&seal.signer);
        if let Some((open, signer)) = self.find_mut(header.sequence).zip(signer) {
            open.scp.receive_seal(signer, Value(header.value.0));
        }
    }

    /// `nodes` have sealed a later header, which descends from a ledger that gives `slot` this value.
    pub fn count_as_externalized(&mut self, slot: u64, nodes: NodeSet, value: Hash) {
        for node in nodes.iter() {
            self.slot_mut(slot).scp.receive_seal(node, Value(value.0));
        }
    }

    /// Keeps `evidence`, which `from` gave rise to, if it is sound and the first against that node.
    pub fn weigh_evidence(&mut self, cx: &mut Context, from: &PublicKey, evidence: Evidence) {
        let is_news =
            evidence.is_contradiction() && !self.journal.evidence().contains_key(&evidence.liar());
        let holds = |view: &View| evidence.holds(view.network);
        // It has two signatures.
        if is_news
            && cx.charge(from, Cost::SIGNATURE, Class::Votes)
            && cx.check_relayed(from, &evidence.liar(), Relayed::Proof, holds)
        {
            tracing::warn!(liar = %evidence.liar(), slot = evidence.slot(), "a validator contradicted itself");
            self.journal
                .record(JournalEntry::Evidence(Box::new(evidence)));
        }
    }

    /// Begins SCP anew for `slot` from our journal, and tells it all that we have heard.
    pub fn restart_scp(&mut self, cx: &mut Context, slot: u64, may_sign: bool, seals: &SealBook) {
        if may_sign && self.journal.overridden_slots().contains(&slot) {
            self.journal.resume_forgotten(slot);
        }
        let passed_over = self.not_to_lead(cx, slot);
        let mut scp = begin_scp(cx, slot, may_sign, passed_over, &self.journal);
        self.heard.show(cx, slot, &mut scp);
        self.pledges.show(cx, slot, &mut scp);
        let open = self.slot_mut(slot);
        // We may be allowed to sign only because we hold it.
        scp.keep_commit_certificate_of(&open.scp);
        (open.scp, open.may_sign, open.proposed) = (scp, may_sign, None);
        for (header, seal) in seals.on(slot) {
            self.on_seal(cx, header, &seal);
        }
        // We may have stopped between syncing these and sending them.
        if let Some(vote) = self.journal.vote_in(slot).filter(|_| may_sign) {
            vote.envelopes()
                .for_each(|it| cx.broadcast(Message::Statement(it)));
            self.pacer.want(cx, slot);
        }
    }

    /// We may sign in `slot` only because we hold its commit certificate.
    pub fn only_accept_in(&mut self, slot: u64) {
        self.slot_mut(slot).scp.only_accept();
    }

    /// Runs SCP's rules in `slot`. What we sign reaches the journal at the end of the turn, before it leaves.
    pub fn advance_scp(&mut self, cx: &mut Context, slot: u64) {
        let was_externalized = self.slot(slot).scp.externalized().is_some();
        if was_externalized && !self.owes_attestation(cx, slot) {
            return;
        }
        let (timing, position) = (self.timing(cx, slot), self.journal.next_position(slot));
        let open = self.slot_mut(slot);
        let nominated = open.scp.nominated().map(|value| Hash(value.0));
        let proposed = nominated.and_then(|value| open.proposals.get(&value));
        if proposed.is_some_and(|it| cx.is_timely(&it.value)) {
            open.nominated_ms.get_or_insert(cx.now.steady_ms);
        }
        open.waive_checks(cx);
        let had_accepted = open.scp.accepted().is_some();
        let (view, proposals) = (**cx, &open.proposals);
        let host = &mut Host {
            view,
            slot,
            proposals,
            position,
        };
        let outputs = open.scp.advance(cx.now.steady_ms, &timing, host);
        open.await_close_time(cx);
        open.ping_late_leader(cx);
        if let Some(deadline_ms) = open.scp.deadline(&timing) {
            cx.wake_at(deadline_ms);
        }
        let newest = outputs.into_iter().filter_map(|it| self.send(cx, slot, it));
        if let Some(envelope) = newest.last() {
            self.record_last_headers(cx);
            let saved = self.slot(slot).scp.saved();
            (self.journal).record(JournalEntry::Vote(Box::new(Vote { envelope, saved })));
        }
        let has_made_room = !had_accepted && self.slot(slot).scp.accepted().is_some();
        if has_made_room && self.slots.iter().any(|it| it.schedule.is_held_back(cx)) {
            cx.wake_at(cx.now.steady_ms);
        }
        if !was_externalized && self.slot(slot).scp.externalized().is_some() {
            self.time_slot(cx, slot);
        }
    }

    fn owes_attestation(&self, view: &View, slot: u64) -> bool {
        let open = self.slot(slot);
        let host = Host {
            view: *view,
            slot,
            proposals: &open.proposals,
            position: Position::default(),
        };
        open.scp.owed_attestation(&host).is_some()
    }

    /// When SCP will give up on its round in `slot`.
    pub fn deadline_in(&self, view: &View, slot: u64) -> Option<u64> {
        self.find(slot)?.scp.deadline(&self.timing(view, slot))
    }

    /// If earlier slots are late although their leaders did their part, the network has slowed, and what `slot` waits for will be
    /// as late. It counts twice, so that the deadline recedes for as long as that lasts.
    fn common_delay_ms(&self, view: &View, slot: u64) -> u64 {
        let mut earlier = self.slots.iter().take(self.index(slot));
        let oldest = earlier.find(|it| {
            it.nominated_ms.is_some() && it.scp.requested() == 1 && it.scp.externalized().is_none()
        });
        let usual_ms = oldest.map_or(u64::MAX, |it| {
            it.schedule.due_ms + self.congestion.latency_ms()
        });
        (2 * view.now.steady_ms.saturating_sub(usual_ms)).min(OVERTIME_MS)
    }

    pub(super) fn timing(&self, view: &View, slot: u64) -> Timing {
        let open = self.slot(slot);
        let (schedule, step_ms) = (
            &open.schedule,
            self.congestion.step_ms(view) * self.exchange.hops() + self.common_delay_ms(view, slot),
        );
        let start_ms =
            Some(schedule.due_ms).filter(|_| !schedule.is_resting && !schedule.is_held_back(view));
        let is_near = start_ms.is_some_and(|at_ms| at_ms <= view.now.steady_ms + step_ms);
        let is_awaited = is_near && open.scp.nominated().is_none();
        let first_leaders = (1..=QUICK_ROUNDS).filter(|_| is_awaited);
        let first_leaders = NodeSet::from_iter(first_leaders.map(|it| open.scp.leader_of(it)));
        let failing =
            (self.reputation).lately_failed(view, first_leaders - view.membership.only_me());
        let absent = self.absent(view, first_leaders) | failing;
        // Looking at every voter in every turn would cost too much.
        let is_late = start_ms.is_some_and(|at_ms| at_ms + step_ms <= view.now.steady_ms);
        let is_in_trouble = is_late && open.scp.phase() <= Phase::Prepare
            || absent.contains(open.leader())
            || !open.scp.deserters().is_empty();
        Timing {
            start_ms,
            step_ms,
            absent,
            down: match is_in_trouble {
                true => self.absent(view, view.membership.federation.voters()),
                false => NodeSet::EMPTY,
            },
            overtime_ms: OVERTIME_MS,
            leader_overtime_ms: open.leader_overtime_ms(view),
        }
    }

    /// Takes the measure of a slot that we have just externalized.
    fn time_slot(&mut self, cx: &mut Context, slot: u64) {
        let open = self.slot_mut(slot);
        let (due_ms, proposed_ms) = (open.schedule.due_ms, open.first_proposal_ms(cx));
        let start_ms = match open.schedule.released_ms {
            // If a head start did not count, a leader could make its slot seem to take no time, and so set the pace.
            Some(_) => Some(proposed_ms.map_or(due_ms, |ms| ms.min(due_ms))),
            // It ran before we thought it due, so our interval may be too long, and only a sample can correct that. One that we
            // only caught up with has no start to go by.
            None if open.nominated_ms.is_some_and(|ms| ms < cx.now.steady_ms) => proposed_ms,
            None => None,
        };
        // Nor has one whose first rounds were skipped, if it ended before it was due.
        let has_run = |start_ms: &u64| *start_ms <= cx.now.steady_ms && !open.proposals.is_empty();
        if let Some(start_ms) = start_ms.filter(has_run) {
            let took_ms = cx.now.steady_ms - start_ms;
            let (round, longest_ms) = (open.scp.round(), open.longest_sample_ms);
            let round_ms = cx.now.steady_ms - open.scp.entered_ms().max(start_ms);
            let failed = (round > 1).then(|| cx.roster().firm_index(open.scp.leader_of(1)));
            open.took_ms = Some(took_ms);
            // The first includes the wait for our peers to start.
            if self.heard_since_ms > 0 {
                let is_leaders_fault = self.congestion.could_be_liars(cx, failed);
                let sample_ms = if is_leaders_fault { round_ms } else { took_ms };
                self.congestion.on_decided(sample_ms.min(longest_ms));
            } else {
                self.congestion.measure_links(cx);
            }
            let since_ms = start_ms.saturating_sub(self.congestion.step_ms(cx));
            self.heard_since_ms = self.heard_since_ms.max(since_ms).max(1);
        }
    }

    /// Returns the output if it is a statement.
    fn send(&mut self, cx: &mut Context, slot: u64, output: Output) -> Option<Envelope> {
        let (to, message, envelope) = match output {
            Output::Certificate(to, certificate) => {
                (to, Message::Certificate { slot, certificate }, None)
            }
            Output::Statement(to, signed) => {
                cx.counters.statements_signed += 1;
                let envelope = Envelope::rejoin(cx.key, slot, signed.statement, signed.signature);
                (to, Message::Statement(envelope.clone()), Some(envelope))
            }
        };
        self.send_to_audience(cx, slot, to, message);
        envelope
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

    /// Keeps the journal of a validator that is not voting level with its log. Its own seal on a later ledger than the
    /// journal reaches then shows that the journal is old, and not just that the log is damaged.
    pub fn record_tip(&mut self, view: &View) {
        if view.membership.is_validator() && view.tip() > self.journal.reach() {
            let tip = Box::new(view.state.tip().clone());
            self.journal.record(JournalEntry::Closed(tip));
        }
    }

    /// The value that a quorum has voted to commit in the slot after the tip, if we hold the certificate.
    pub fn committed(&self) -> Option<Hash> {
        let vote = self.first().scp.commit_certificate()?.statements().next()?;
        vote.statement.value().map(|value| Hash(value.0))
    }

    /// Those who have accepted or sealed that value.
    pub fn acceptors_of_committed(&self) -> Option<NodeSet> {
        Some(self.first().scp.acceptors(Value(self.committed()?.0)))
    }

    /// At a start. The log is synced before the journal, so after a power cut the certificates of our last ledgers may be
    /// all that we hold of the votes that closed them. A voter whose machine has been put back must still be shown those.
    pub(super) fn hear_logged_votes(&mut self, view: &View) {
        let roster = view.chain.tip_roster();
        for slot in (view.tip().saturating_sub(view.window()) + 1..=view.tip()).rev() {
            // One that cannot be read is for the repair to find.
            if self.journal.accepted_commit(slot).is_none()
                && let Ok(Some(certificate)) = view.chain.history().certificate(slot)
            {
                for vote in certificate.statements() {
                    // Under an earlier map, that number may have been nobody's, or another node's.
                    if !roster.validators().contains(vote.node) {
                        continue;
                    }
                    let key = roster.key(vote.node);
                    let vote = Envelope::rejoin(key, slot, vote.statement, vote.signature);
                    let held = self.journal.heard().get(&key).map(Envelope::position);
                    if key != view.key
                        && Some(vote.position()) > held
                        && vote.is_signed(view.network)
                    {
                        self.journal.hear(vote);
                    }
                }
            }
        }
    }

    /// At a start. The last ledgers whose certificates have a vote of ours that a power cut kept from the journal. That vote
    /// never left and must not now, since whoever showed it to us would make us take our journal for an old one. No peer
    /// needs it: those on whose acceptances we closed the ledger did without it.
    pub fn ledgers_with_unjournaled_votes(&self, view: &View) -> Vec<u64> {
        let last = self.journal.last_vote().map(Envelope::position);
        let has_one = |slot: &u64| {
            let certificate = view.chain.certificate(*slot).ok().flatten();
            // Under an earlier map we may have had any number.
            (certificate.iter().flat_map(Certificate::statements))
                .map(|it| Envelope::rejoin(view.key, *slot, it.statement, it.signature))
                .any(|it| Some(it.position()) > last && it.is_signed(view.network))
        };
        let is_unaccepted = |slot: &u64| {
            self.journal.is_complete_for(*slot) && self.journal.accepted_commit(*slot).is_none()
        };
        // We may have replayed any number of ledgers since that power cut, and signed nothing.
        let (reach, voted) = (
            MAX_LEDGERS + view.window(),
            last.map_or(0, |it| it.frontier),
        );
        let newest = view.tip().saturating_sub(reach) + 1..=view.tip();
        let after_last_vote =
            voted.saturating_sub(view.window()) + 1..(voted + reach + 1).min(*newest.start());
        (after_last_vote.chain(newest))
            .filter(|it| view.membership.is_validator() && is_unaccepted(it) && has_one(it))
            .collect()
    }

    /// Shows a node that has just started what it last said in each slot, in case it has forgotten.
    pub fn show_own_statements(&self, cx: &mut Context, to: PublicKey) {
        for envelope in self.heard.statements_by(&to) {
            if cx.charge(&to, Cost::of_passing_on(1), Class::Errands) {
                cx.send(to, Message::Statement(envelope.clone()));
            }
        }
    }

    /// Sends one peer again what we have said in those of `slots` that are open.
    pub fn repeat_to(&self, cx: &mut Context, to: PublicKey, slots: Range<u64>) {
        let open = (self.slots.iter()).filter(|it| it.may_sign && slots.contains(&it.sequence));
        for vote in open.filter_map(|open| self.journal.vote_in(open.sequence)) {
            vote.envelopes()
                .for_each(|it| cx.send(to, Message::Statement(it)));
        }
    }

    /// After a ledger that we saw agreed. A forgery that stayed a peer's newest statement would hide all its true
    /// ones, and give it amnesia at every start. A true one can expose an old disk, so it takes both our clock and
    /// our peers' silence about later ledgers to drop one.
    pub fn forget_forgeries(&mut self, view: &View) {
        if !self.is_left_behind(view) {
            let last_slot = view.chain.furthest_possible_slot(view.now);
            let forged = (self.journal.heard().values()).filter(|it| it.frontier() > last_slot);
            self.forgers.note(view, forged.map(|it| it.node));
            self.journal.forget_beyond(last_slot);
            self.heard.forget_beyond(last_slot);
        }
    }

    pub fn on_map_change(&mut self, view: &View) {
        self.placement = Default::default();
        self.far_audience = Default::default();
        self.congestion.on_map_change();
        self.heard.forget_retired(|key| view.chain.is_member(key));
        self.journal
            .forget_retired(view.tip(), |key| view.chain.is_member(key));
    }
}
