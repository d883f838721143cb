//! Where the oracles look: at each start, each input, each effect and each answer of an intertwined node.

use trellis_ledger::trust::{Change, Member, NamedQuorumSet};
use trellis_ledger::{Hash, Header, Ledger, Rejection};
use trellis_quorum::{NodeId, NodeSet};
use trellis_replica::{
    Answer, Counters, Effect, Envelope, Halt, History, HistoryRequest, Input, Message, Pledge,
    Recovered, Stage,
};
use trellis_scp::Value;

use super::World;
use crate::oracle::{Answers, Broken, Verdict, ensure};
use crate::tally::RarePath;

impl World {
    pub(super) fn check_recovery(
        &mut self,
        at: usize,
        recovered: &Recovered,
        history: &dyn History,
    ) -> Verdict {
        let tip = recovered.state.tip();
        if self.is_held_to_promises(at) {
            let machine = &mut self.machines[at];
            let (closed, damaged) = (machine.record.closed, machine.fault_state.damaged);
            ensure!(
                damaged || tip.sequence >= closed,
                Durability,
                "it had closed ledger {closed}, and has lost it"
            );
            machine.record.votes.restart(
                recovered.journal.as_ref(),
                damaged,
                self.plan.charter.window(),
            )?;
            // It may have died between making a ledger durable and saying so.
            for sequence in self.height() + 1..=tip.sequence {
                match history.ledger(sequence) {
                    Ok(Some(ledger)) => self.check_ledger(at, &ledger)?,
                    other => ensure!(
                        false,
                        Durability,
                        "it is past ledger {sequence}, but reads that as {other:?}"
                    ),
                }
            }
            self.chain.check_header(tip)?;
            if recovered.journal.is_none() {
                self.tally.reach(RarePath::JournalLost);
            }
        }
        let votes = recovered.journal.iter().flat_map(|it| it.votes.values());
        self.check_recovered_statements(at, votes)?;
        let record = &mut self.machines[at].record;
        record.applied_before_damage = 0;
        (record.closed, record.ever_closed) = (tip.sequence, record.ever_closed.max(tip.sequence));
        Ok(())
    }

    /// A turn that ends in a halt lets out no effects, but a ledger that it closed may have changed who is promised anything.
    pub(super) fn check_unannounced_ledgers(&mut self, at: usize) -> Verdict {
        while self.is_held_to_promises(at)
            && let Some(process) = &self.machines[at].process
            && let Ok(Some(ledger)) = process.history.ledger(self.height() + 1)
        {
            self.check_ledger(at, &ledger)?;
        }
        Ok(())
    }

    pub(super) fn check_input(&mut self, at: usize, input: &Input) {
        let Input::Message { from, message } = input else {
            return;
        };
        (self.listings).on_received(&self.chain.network, at, from, message);
        match message {
            Message::RecoveryResponse(told) => {
                // Only a responder that is held to the promises can be relied on to pass its word on unspoiled.
                let honest = self
                    .roster
                    .id(from)
                    .is_some_and(|node| self.intertwined.contains(node));
                let machine = &mut self.machines[at];
                if let Some(shown) = told
                    .heard
                    .as_ref()
                    .filter(|_| honest && Some(told.nonce) == machine.record.nonce)
                {
                    machine.record.votes.show(shown);
                }
            }
            Message::NewerSet(signed) => {
                let machine = &mut self.machines[at];
                if let Change::Trust(set) = &signed.edit.change
                    && signed.edit.firm == self.roster.firm(machine.node).name
                    && !machine.record.newer_sets.contains(set)
                    && signed
                        .verify(&self.roster, self.maps.state.rulebook())
                        .is_ok()
                {
                    machine.record.newer_sets.push(set.clone());
                }
            }
            Message::Statement(said) if said.node != *from && self.plan.liars.is_empty() => {
                self.tally.reach(RarePath::StatementRelayed);
            }
            _ => {}
        }
    }

    pub(super) fn check_effects(&mut self, at: usize, effects: &[Effect]) -> Verdict {
        let (checked, me) = (self.is_held_to_promises(at), self.machines[at].public);
        for effect in effects {
            if let Effect::Closed(ledger) = effect {
                let (sequence, record) = (ledger.header.sequence, &mut self.machines[at].record);
                let last = std::mem::replace(&mut record.closed, sequence);
                record.ever_closed = record.ever_closed.max(sequence);
                self.log
                    .detail(self.now_ms, format_args!("{at} closes {sequence}"));
                if checked {
                    ensure!(
                        sequence == last + 1,
                        Order,
                        "it closed ledger {sequence} right after {last}"
                    );
                    self.check_ledger(at, ledger)?;
                    self.check_proof_of_change(at, ledger)?;
                }
            }
        }
        for effect in effects.iter().filter(|_| checked) {
            match effect {
                Effect::Send {
                    message: Message::Statement(said),
                    ..
                } if said.node == me => {
                    let machine = &mut self.machines[at];
                    if machine.record.votes.record(said)? && !machine.record.has_lied {
                        self.log.record(
                            self.now_ms,
                            format_args!("node {at} contradicts a vote that it has forgotten"),
                        );
                        machine.record.has_lied = true;
                    }
                }
                Effect::Send {
                    message: Message::Closed { header, .. },
                    ..
                } => {
                    let closed = self.machines[at].record.closed;
                    ensure!(
                        header.sequence <= closed,
                        Durability,
                        "at {closed}, it sealed {}",
                        header.sequence
                    );
                    self.chain.check_header(header)?;
                }
                Effect::Send {
                    message:
                        Message::RecoveryRequest {
                            requester, nonce, ..
                        },
                    ..
                } if *requester == me => {
                    self.machines[at].record.nonce = Some(*nonce);
                }
                Effect::Send {
                    message: Message::Snapshots(offer),
                    ..
                } => {
                    let mut snapshots = offer.snapshots.iter();
                    snapshots.try_for_each(|sealed| self.chain.check_snapshot(&sealed.snapshot))?;
                }
                Effect::Send {
                    message: Message::HistoryRequest(HistoryRequest::SnapshotPart { sequence, .. }),
                    ..
                } => ensure!(
                    self.chain.has_snapshot(*sequence),
                    Agreement,
                    "it fetches a snapshot of ledger {sequence} that no honest node has signed"
                ),
                Effect::Send {
                    message: Message::Pledge(pledge),
                    ..
                } => self.check_pledge(at, pledge)?,
                Effect::Send {
                    message: Message::Seals { header, seals },
                    ..
                } if seals.iter().any(|seal| seal.signer == me) => {
                    // Its log has lost that ledger, so it was never seen to close it.
                    if header.sequence > self.height() {
                        self.check_quorum(at, header)?;
                    }
                    let votes = &mut self.machines[at].record.votes;
                    votes.seal(header.sequence, Value(header.value.0));
                }
                Effect::Answers(answers) => {
                    answers
                        .iter()
                        .try_for_each(|(id, answer)| self.check_answer(at, id, *answer))?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whoever closes a ledger that changes the map and names its header has a proof of it on disk, by `proof/readers.py`.
    fn check_proof_of_change(&self, at: usize, ledger: &Ledger) -> Verdict {
        let (header, sequence) = (&ledger.header, ledger.header.sequence);
        // A ledger is announced only once it is durable, and damage may strike its proof in between.
        let is_struck_since = sequence <= self.machines[at].record.applied_before_damage;
        if is_struck_since || ledger.proposal.value.outcome != Some(header.outcome()) {
            return Ok(());
        }
        ensure!(
            !matches!(self.witnesses_kept_by(at, sequence), Some(None)),
            Durability,
            "it closed ledger {sequence}, which changes the map, and holds no proof of it"
        );
        Ok(())
    }

    /// A node pledges only what a quorum has sealed, so an intertwined node has closed it unless the rest are a quorum.
    fn check_pledge(&mut self, at: usize, pledge: &Pledge) -> Verdict {
        let unreliable = self.unprotected();
        let may_be_deceived = (self.past_maps.iter())
            .any(|map| !(map.fbas.greatest_quorum(&unreliable, &NodeSet::EMPTY)).is_empty());
        for (slot, value) in pledge.slots() {
            let closed = self.chain.headers.get(slot as usize).map(|it| it.value);
            ensure!(
                closed == Some(value) || may_be_deceived,
                Consistency,
                "it pledged {value:?} in slot {slot}, which has closed {closed:?}"
            );
            self.machines[at].record.votes.pledge(slot, Value(value.0));
        }
        Ok(())
    }

    /// Peers take a voter's seal for its acceptance of the commit. Should its log lose that ledger, only its journal
    /// keeps it from accepting another. `before` tells whether it could vote when the turn began, and what it had done.
    pub(super) fn check_acceptance(&mut self, at: usize, before: (bool, Counters)) {
        let checked = self.is_held_to_promises(at);
        let Some(replica) = self
            .replica(at)
            .filter(|it| checked && before.0 && it.may_vote() && !it.is_halting())
        else {
            return;
        };
        let (counters, state) = (replica.counters(), replica.state());
        if counters.ledgers_fetched > before.1.ledgers_fetched {
            return;
        }
        let (tip, agreed) = (
            state.tip().sequence,
            counters.ledgers_agreed - before.1.ledgers_agreed,
        );
        if agreed == 0 {
            return;
        }
        let accepted = |slot| replica.vote_in(slot).and_then(|vote| vote.saved.accepted());
        let accepted = Vec::from_iter((tip - agreed + 1..=tip).map(accepted));
        // A vote that is a whole window later shows that the ledger was applied, and closes its slot for good.
        let frontier = replica.last_vote().map_or(0, Envelope::frontier);
        let shut = frontier.saturating_sub(state.window());
        self.once_durable(at, move |world, _| {
            if !world.is_held_to_promises(at) {
                return Ok(());
            }
            let headers = &world.chain.headers[(tip - agreed) as usize..=tip as usize];
            // Once the map has changed, later slots of this turn may have had no use for its vote.
            let under_first_map = |pair: &&[Header]| pair[0].trust_map == headers[0].trust_map;
            for (pair, accepted) in headers.windows(2).take_while(under_first_map).zip(accepted) {
                let header = &pair[1];
                ensure!(
                    accepted == Some(Value(header.value.0)) || header.sequence <= shut,
                    Durability,
                    "it sealed {}, but its journal holds no acceptance",
                    header.sequence
                );
            }
            Ok(())
        });
    }

    fn check_quorum(&self, at: usize, header: &Header) -> Verdict {
        let (sequence, value) = (header.sequence, Value(header.value.0));
        // This node is the first, so no intertwined node has sealed the ledger: it takes their word in the slot.
        let (fbas, node) = (self.roster.fbas(), self.machines[at].node);
        let unreliable = fbas.nodes() - self.intertwined;
        let accepted = self
            .machines
            .iter()
            .filter(|machine| machine.record.votes.accepted_commit(sequence, value));
        let behind_it = accepted
            .map(|machine| machine.node)
            .collect::<NodeSet>()
            .with(node)
            | unreliable;
        let installed = self.machines[at].restarts.iter();
        let mut restarts = installed.filter_map(|signed| signed.edit.restart());
        // A firm that has chosen another set takes the ledgers before that edit from a quorum that satisfies the new one.
        let mut newer_sets = self.machines[at].record.newer_sets.iter();
        let backed = fbas.has_quorum_for(node, &behind_it, &unreliable)
            || self.roster.holds_a_quorum(&behind_it)
                && newer_sets.any(|set| self.is_satisfied(set, behind_it))
            || restarts.any(|restart| {
                let survivors = restart.quorum_set(&self.roster);
                restart.map == self.maps.state.roster().hash()
                    && survivors.is_satisfied_by(&behind_it)
            });
        ensure!(
            backed,
            Quorum,
            "it closed ledger {sequence}, though at most {behind_it:?} had accepted it"
        );
        Ok(())
    }

    fn check_ledger(&mut self, at: usize, ledger: &Ledger) -> Verdict {
        let (sequence, value) = (ledger.header.sequence, Value(ledger.header.value.0));
        if sequence <= self.height() {
            return self.chain.check_header(&ledger.header);
        }
        self.check_quorum(at, &ledger.header)?;
        self.chain.extend(ledger, self.maps.state.roster())?;
        self.check_map(at, ledger)?;
        self.standstill = (self.now_ms, 0);
        self.closed_ms.push(self.now_ms);
        if ledger.payments().any(|(_, applied)| !applied) {
            self.tally.reach(RarePath::PaymentPassedOver);
        }
        let (hash, payments) = (ledger.header.hash(), ledger.header.confirmed_count);
        let what = format_args!(
            "node {at} is first to close {sequence}: {hash:?}, value {value:?}, {payments} payments"
        );
        self.log.record(self.now_ms, what);
        Ok(())
    }

    /// A member that has no validator in the present map counts as agreeing.
    fn is_satisfied(&self, set: &NamedQuorumSet, by: NodeSet) -> bool {
        let roster = &self.roster;
        let agrees = |member: &&Member| match member {
            Member::Group(group) => self.is_satisfied(group, by),
            Member::Firm(name) | Member::Validator(name) => {
                let is_named =
                    |it: &NodeId| [&roster.firm(*it).name, &roster.node(*it).name].contains(&name);
                let named: NodeSet = roster.validators().iter().filter(is_named).collect();
                named.is_empty() || (named & by).len() > (named - by).len()
            }
        };
        set.members.iter().filter(agrees).count() >= set.need as usize
    }

    pub(super) fn check_submission(
        &mut self,
        at: usize,
        id: Hash,
        answer: Answer,
        serving: bool,
    ) -> Verdict {
        if !self.is_held_to_promises(at) {
            return Ok(());
        }
        if matches!(answer, Answer::Confirmed { .. }) {
            self.tally.reach(RarePath::CopyConfirmed);
        }
        ensure!(
            serving || !answer.is_final(),
            Order,
            "it answered {answer:?} before it had caught up"
        );
        self.check_answer(at, &id, answer)
    }

    fn check_answer(&mut self, at: usize, id: &Hash, answer: Answer) -> Verdict {
        self.log
            .detail(self.now_ms, format_args!("{at} answers {id:?}: {answer:?}"));
        self.tally.final_answers += u64::from(answer.is_final());
        match answer {
            Answer::Rejected(Rejection::Conflict { .. }) => {
                self.tally.reach(RarePath::AppendConflicted)
            }
            Answer::Rejected(_) => self.tally.reach(RarePath::Rejected),
            Answer::Expired => self.tally.reach(RarePath::Expired),
            _ => {}
        }
        self.clients.hear(at, id, answer);
        self.answers
            .check(&self.chain, self.machines[at].record.closed, id, answer)
    }

    /// What a client would be told if it looked now, once that is durable. The inner error is the node's own disk failing it.
    pub(super) fn check_reads(&mut self, at: usize) -> Result<Result<(), Halt>, Broken> {
        if !self.is_held_to_promises(at) || !self.running(at).replica.is_serving() {
            return Ok(Ok(()));
        }
        let tip = self.running(at).replica.state().tip().sequence;
        let is_new = self.running(at).last_read.replace(tip) != Some(tip);
        if !is_new && !self.rng.percent(3) {
            return Ok(Ok(()));
        }
        let id = (self.clients.any_sent(&mut self.rng)).map(|it| it.view().id(&self.chain.network));
        let answer = id.map(|id| (id, self.running(at).replica.payment(&id)));
        self.check_evidence(at)?;
        let number = self.rng.within(0..=self.chain.outputs.len() as u64);
        let output = match self.running(at).replica.output(number) {
            Ok(output) => output,
            Err(halt) => return Ok(Err(halt)),
        };
        self.once_published(at, move |world, _| {
            if !world.is_held_to_promises(at) {
                return Ok(());
            }
            world.check_served(at, tip)?;
            if let Some((id, answer)) = answer {
                world.answers.check(&world.chain, tip, &id, answer)?;
            }
            Answers::check_output(&world.chain, tip, number, output)
        });
        Ok(Ok(()))
    }

    fn check_served(&mut self, at: usize, tip: u64) -> Verdict {
        let record = &mut self.machines[at].record;
        let served = std::mem::replace(&mut record.ever_served, tip);
        ensure!(
            tip >= served,
            Order,
            "it serves ledger {tip}, having served {served}"
        );
        ensure!(
            tip <= record.closed,
            Durability,
            "it serves ledger {tip}, having closed {}",
            record.closed
        );
        Ok(())
    }

    fn check_evidence(&mut self, at: usize) -> Verdict {
        let Some(process) = &self.machines[at].process else {
            return Ok(());
        };
        for evidence in process.replica.evidence() {
            let accused = self.roster.id(&evidence.liar()).map(|node| node.index());
            let blameless =
                |at: usize| self.is_held_to_promises(at) && !self.machines[at].record.has_lied;
            let just = !accused.is_some_and(blameless) && evidence.holds(&self.chain.network);
            ensure!(
                just,
                Consistency,
                "it wrongly accuses node {accused:?}: {evidence:?}"
            );
            self.tally.reach(RarePath::EvidenceKept);
        }
        Ok(())
    }

    /// A replica's counts die with it, so they are read before each crash and at the end.
    pub(super) fn count_paths(&mut self, at: usize) {
        let Some((replica, status)) = self.replica(at).zip(self.status(at)) else {
            return;
        };
        if !self.is_held_to_promises(at) {
            return;
        }
        let (paths, was_exposed) = (replica.paths(), self.machines[at].record.votes.is_exposed());
        self.tally
            .paths
            .extend(paths.iter().map(|path| (path.name(), 1)));
        for (reached, path) in [
            (status.counters.ledgers_fetched > 0, RarePath::LedgerFetched),
            (status.counters.batches_fetched > 0, RarePath::BatchFetched),
            (
                status.fence > 0 && status.stage == Stage::Voting,
                RarePath::VotedAfterAmnesia,
            ),
            (was_exposed, RarePath::OldDiskExposed),
        ] {
            if reached {
                self.tally.reach(path);
            }
        }
    }
}
