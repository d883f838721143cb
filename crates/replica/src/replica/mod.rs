//! The router: the one place that knows every component, and passes what one returns to those that need it.
//!
//! This file has the start, and what clients and operators may ask. `admission` takes payments on, `dispatch` routes inputs, `answering` answers
//! summaries, `turn` runs the components in order, and `release` lets their effects out.

mod admission;
mod answering;
mod dispatch;
mod release;
mod turn;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_ledger::trust::{Motion, Restarts, Roster, SignedEdit, Verdict};
use trellis_ledger::{Genesis, Hash, Seal, State};
use trellis_scp::Paths;

use crate::availability::Availability;
use crate::chain::OutputState;
use crate::clock_monitor::ClockMonitor;
use crate::common::progress::SlotProgress;
use crate::consensus::{Consensus, withdrawn_restart};
use crate::context::Shared;
use crate::durable::vote_journal::VoteJournal;
use crate::governance::{EditNotTaken, Governance};
use crate::liveness::Liveness;
use crate::mempool::Mempool;
use crate::recovery::{Advice, Records, Recovery};
use crate::seals::Seals;
use crate::{
    Answer, Config, Counters, Effect, Envelope, Evidence, Halt, Listened, Message, Now, Progress,
    Recovered, Shares, Stage, Status, Storage, TryLater, Vote,
};

pub struct Replica {
    shared: Shared,
    consensus: Consensus,
    availability: Availability,
    seals: Seals,
    mempool: Mempool,
    liveness: Liveness,
    recovery: Recovery,
    governance: Governance,
    clock_monitor: ClockMonitor,
    /// Whether the last turn found us so far behind that clients are sent to other nodes.
    was_behind: bool,
    /// Why we stop, once our writes are durable. Until then we do nothing else.
    halt: Option<Halt>,
}

impl Replica {
    pub fn start(
        config: Config,
        storage: Box<dyn Storage>,
        recovered: Recovered,
        now: Now,
    ) -> Result<Replica, Halt> {
        let Recovered {
            state,
            batches,
            proposals,
            journal,
        } = recovered;
        if let Some(fork) = journal.as_ref().and_then(|journal| journal.fork.as_ref()) {
            return Err(fork.into());
        }
        check_protocol(&state, &config)?;
        // A snapshot can hold a restart that a ledger has taken, and that the next few would enact.
        let mut pending = state.governance().pending().into_iter();
        if let Some(restart) = pending.find(|motion| !config.restarts.allow(&motion.edit)) {
            return Err(Halt::RestartNotInstalled(restart.id));
        }
        let withdrawn = |it| withdrawn_restart(&state, &config.restarts, it, &proposals, &batches);
        if let Some(restart) = journal.as_ref().and_then(withdrawn) {
            return Err(Halt::RestartWithdrawn(restart));
        }
        let mut shared = Shared::new(config, storage, state, now)?;
        let view = &shared.view();
        let consensus = Consensus::new(view, VoteJournal::new(journal, view.window()));
        shared.withhold_certificates(consensus.ledgers_with_unjournaled_votes(view));
        let cx = &mut shared.context();
        cx.emit(Effect::Roster(cx.membership.roster.clone()));
        Ok(Replica {
            consensus,
            seals: Seals::new(cx),
            mempool: Mempool::new(cx, batches.iter().map(|(batch, _)| batch)),
            availability: Availability::new(cx, batches, proposals),
            liveness: Liveness::default(),
            recovery: Recovery::new(cx),
            governance: Governance::default(),
            clock_monitor: ClockMonitor::default(),
            was_behind: false,
            halt: None,
            shared,
        })
    }

    fn records(&self) -> Records<'_> {
        Records {
            seals: self.seals.book(),
            journal: self.consensus.journal(),
        }
    }

    /// The value that the slot after the tip may be closed on. A validator that does not vote in the slot needs seals for it too.
    fn decided_value(&self) -> Option<Hash> {
        let view = &self.shared.view();
        let needs_proof = view.membership.is_validator()
            && !self.consensus.is_voting(self.consensus.open_slots().start);
        let is_proved = |value: &Hash| {
            !needs_proof || self.recovery.is_value_proved(view, self.records(), *value)
        };
        let is_vouched_for = |it: &Hash| self.recovery.is_vouched_for(view, self.records(), *it);
        let is_provable = |it: &Hash| self.consensus.can_prove(view, self.seals.book(), *it);
        (self
            .consensus
            .externalized()
            .filter(is_provable)
            .filter(is_proved))
        .or_else(|| self.held_commit().filter(is_vouched_for))
    }

    /// After a loss of memory: the value in the commit certificate of the slot after the tip, if a peer has closed that slot.
    fn held_commit(&self) -> Option<Hash> {
        let view = self.shared.view();
        self.consensus.journal().loss()?;
        (self.consensus.committed()).filter(|_| view.peers.highest() > view.tip())
    }

    fn slot_progress(&self) -> SlotProgress {
        SlotProgress {
            is_closed_elsewhere: self.held_commit().is_some(),
            ..self.consensus.progress(self.decided_value())
        }
    }

    /// What the driver should still try to send once we have halted. Peers on the other side of a fork can prove it only by
    /// the seals on our side, and may have nobody else to ask. The newest ledger may lack some, so those before it go too.
    /// Peers on our side get the proof that stopped us, since the other side says it only once.
    pub fn last_words(&self, halt: &Halt) -> Vec<Effect> {
        let Halt::Forked { sequence, .. } = *halt else {
            return Vec::new();
        };
        let view = &self.shared.view();
        let to = Vec::from_iter(view.peers.linked().iter().map(|node| view.key_of(node)));
        let sequences = (1..=sequence).rev().take(view.window() as usize + 1);
        let ours = sequences.filter_map(|sequence| {
            let header = view.chain.header(sequence).ok()??;
            Some((header, self.seals.on_our_ledger(view, sequence).ok()?))
        });
        let fork = self.consensus.journal().fork();
        let theirs = fork.map(|it| (it.theirs.clone(), it.seals.clone()));
        let words = theirs.into_iter().chain(ours).map(|(header, seals)| {
            let (to, message) = (to.clone(), Message::Seals { header, seals });
            Effect::Send { to, message }
        });
        words.collect()
    }

    /// Whether clients may be shown anything. It is false until we are as far as we can ever have been before.
    pub fn is_serving(&self) -> bool {
        self.halt.is_none() && self.recovery.is_serving(&self.shared.view())
    }

    /// Tells that the clock has jumped. The machine was paused, or was put back with its memory, and nothing on it says which.
    pub fn note_absence(&mut self, now: Now) {
        if self.halt.is_none() {
            self.shared.set_time(now);
            self.recovery.doubt_memory(&mut self.shared.context());
        }
    }

    /// From [`Replica::note_absence`] until we are again as far as we can ever have been before.
    pub fn is_in_doubt(&self) -> bool {
        self.recovery.is_in_doubt()
    }

    /// What we know of a payment by its id alone.
    pub fn payment(&self, id: &Hash) -> Answer {
        if !self.is_serving() {
            return Answer::TryLater(TryLater::NotInSync);
        }
        let in_a_ledger = || self.shared.chain().look_up(id);
        self.mempool
            .answer(id)
            .or_else(in_a_ledger)
            .unwrap_or(Answer::Unknown)
    }

    /// `Confirmed`, if a ledger after `sequence` has taken the payment. It searches only those, where
    /// [`Replica::payment`] goes through all recent ones.
    pub fn confirmed_after(&self, id: &Hash, sequence: u64) -> Option<Answer> {
        self.shared.chain().confirmed_after(id, sequence)
    }

    /// How far each of these appends has come, whichever node was given it. A node that is behind or cut off cannot say.
    pub fn progress(
        &mut self,
        now: Now,
        ids: &[Hash],
    ) -> Result<Result<Vec<Progress>, TryLater>, Halt> {
        self.shared.set_time(now);
        if let Some(why) = self.refusal(now).filter(|it| *it != TryLater::Overloaded) {
            return Ok(Err(why));
        }
        let cx = &mut self.shared.context();
        let mut seen = BTreeMap::from_iter(ids.iter().map(|id| match cx.chain.look_up(id) {
            Some(Answer::Confirmed { .. }) => (*id, Progress::Listed),
            _ => (*id, Progress::Unseen),
        }));
        self.availability.note_progress(cx, &mut seen)?;
        Ok(Ok(ids.iter().map(|id| seen[id]).collect()))
    }

    pub fn output(&mut self, number: u64) -> Result<OutputState, Halt> {
        let cx = &mut self.shared.context();
        Ok(cx.chain.output(&mut cx.disk, number)?)
    }

    /// All the seals that we hold on one of our ledgers, archived ones apart. Those that came straight from their
    /// signers are unchecked.
    pub fn seals(&mut self, sequence: u64) -> Result<Vec<Seal>, Halt> {
        self.seals.on_our_ledger(&self.shared.view(), sequence)
    }

    /// For a client whose receipt lacks seals. `roster` is the map that the ledger was agreed under. It may do
    /// nothing, and then returns false. Call it again for as long as they are lacking.
    pub fn want_seals(
        &mut self,
        now: Now,
        sequence: u64,
        roster: Arc<Roster>,
    ) -> Result<bool, Halt> {
        self.shared.set_time(now);
        let cx = &mut self.shared.context();
        Ok(self.seals.request_for_receipt(cx, sequence, roster))
    }

    /// Takes on an edit, and sends it until a ledger has it. Submitting the same one again does no harm.
    pub fn submit_edit(&mut self, signed: SignedEdit) -> Result<(), EditNotTaken> {
        if !self.is_serving() {
            return Err(TryLater::NotInSync.into());
        }
        self.governance.submit(&self.shared.view(), signed)
    }

    /// Each firm's latest edit, with this node's own verdict if it has one.
    pub fn edits(&self) -> Vec<(Motion, Option<Verdict>)> {
        self.governance.edits(&self.shared.view())
    }

    pub fn state(&self) -> &State {
        self.shared.chain().state()
    }

    pub fn restarts(&self) -> &Restarts {
        &self.shared.view().config.restarts
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        self.shared.chain().genesis()
    }

    /// Whether we can be sure of not contradicting ourselves in the slot after the tip.
    pub fn may_vote(&self) -> bool {
        self.recovery.has_heard_quorum() && self.may_vote_in(self.consensus.open_slots().start)
    }

    fn may_vote_in(&self, slot: u64) -> bool {
        let view = &self.shared.view();
        self.recovery.lets_us_vote_in(view, self.seals.book(), slot)
            && self.consensus.may_vote(view, slot)
    }

    fn may_sign_in(&self, slot: u64) -> bool {
        self.may_vote_in(slot) || slot == self.consensus.open_slots().start && self.may_accept()
    }

    /// Whether we may sign in the slot after the tip because we hold its commit certificate. SCP then signs only an
    /// acceptance. That takes an override from a later slot, or peers that are waiting under one.
    fn may_accept(&self) -> bool {
        let (view, journal) = (&self.shared.view(), self.consensus.journal());
        let slot = view.tip() + 1;
        if self.consensus.may_vote(view, slot) {
            let acceptors = self.consensus.acceptors_of_committed();
            return acceptors.is_some_and(|it| self.recovery.has_responses(view, it));
        }
        let is_allowed = |value| self.recovery.may_accept_again(view, journal, value);
        self.held_commit().is_some_and(is_allowed)
            && view.membership.is_validator()
            && slot > journal.once_applied()
    }

    /// How long after the beginning of a turn the driver should let inputs gather. It follows the pace of slots, so the
    /// delay is always a small share of a slot's time, and machines that fall behind take fewer and larger turns.
    pub fn tick(&self) -> Duration {
        let view = &self.shared.view();
        let interval = Duration::from_millis(self.consensus.interval_ms());
        let ticks = view.config.tuning.ticks_per_slot;
        interval.checked_div(ticks as u32).unwrap_or_default()
    }

    /// Tells how long after its tick the driver was ready for the next turn, so that slots become fewer when the machine
    /// is busy.
    pub fn note_tick(&mut self, late: Duration) {
        if !self.tick().is_zero() {
            self.consensus.on_tick(late);
            self.shared.set_lateness(self.consensus.lateness_us());
        }
    }

    /// Tells how busy our processors have lately been. Without it, every late tick is taken to show that they are full.
    pub fn note_busy_percent(&mut self, percent: u64) {
        self.consensus.on_busy_percent(percent);
    }

    /// Call it before each turn. Without it, a node whose turns come late cannot tell its peers' silence from its own deafness.
    pub fn note_listened(&mut self, listened: Listened) {
        self.liveness.on_listened(listened, self.deadline());
    }

    /// How long ago the next ledger was due to be proposed. It is 0 while the network rests.
    pub fn overdue_ms(&self, now: Now) -> u64 {
        now.steady_ms.saturating_sub(self.slot_progress().due_ms)
    }

    /// What our journal holds for `slot`.
    pub fn vote_in(&self, slot: u64) -> Option<&Vote> {
        self.consensus.journal().vote_in(slot)
    }

    /// The newest statement in our journal.
    pub fn last_vote(&self) -> Option<&Envelope> {
        self.consensus.journal().last_vote()
    }

    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        self.consensus.journal().evidence().values()
    }

    pub fn counters(&self) -> Counters {
        self.shared.counters()
    }

    /// For the [`crate::Scheduler`], which decides by them what [`Replica::handle`] gets next.
    pub fn shares(&mut self, now: Now) -> &mut Shares {
        self.shared.shares(now)
    }

    /// SCP's state in a slot that is open, for a simulated liar to watch.
    pub fn slot(&self, sequence: u64) -> Option<&trellis_scp::Slot> {
        self.consensus.scp_of(sequence)
    }

    /// Whether the first leader of that slot should have proposed by now.
    pub fn has_begun(&self, sequence: u64) -> bool {
        self.consensus.has_begun(&self.shared.view(), sequence)
    }

    /// When SCP will give up on its round in that slot, by our steady clock.
    pub fn deadline_in(&self, sequence: u64) -> Option<u64> {
        self.consensus.deadline_in(&self.shared.view(), sequence)
    }

    /// The rarely taken branches of SCP that have run since the start.
    pub fn paths(&self) -> Paths {
        self.consensus.paths()
    }

    pub fn status(&self, now: Now) -> Status {
        let view = &self.shared.view_at(now);
        let (membership, roster) = (view.membership, view.roster());
        let recovery = self
            .recovery
            .status(view, self.consensus.journal(), self.slot_progress());
        let stage = match membership.validator() {
            _ if recovery.catch_up.is_some() || !view.has_all_outputs => Stage::CatchingUp,
            _ if !self.recovery.has_heard_quorum() => Stage::Starting,
            None => Stage::Following,
            Some(_) if self.may_vote() => Stage::Voting,
            Some(_) => Stage::Amnesia,
        };
        let mut slot = self.consensus.slot_status(view);
        if let Some(awaited) = recovery.awaited {
            slot.waiting_for = roster.names(&awaited);
        }
        match recovery.advice {
            Some(Advice::OverrideFrom(from)) => slot.override_amnesia_from = Some(from),
            Some(Advice::CannotProve(ledger)) => slot.cannot_prove = Some(ledger),
            None => {}
        }
        let passed_over = self
            .consensus
            .passed_over(view)
            .chain(recovery.passed_over.iter().map(|(key, why)| (key, *why)));
        Status {
            name: membership.me.map(|me| roster.node(me).name.clone()),
            firm: membership.me.map(|me| roster.firm(me).name.clone()),
            stage,
            serving: self.is_serving(),
            tip: view.state.tip().clone(),
            supplies: view.state.supplies().to_vec(),
            slot,
            catch_up: recovery.catch_up,
            missing_pieces: recovery.missing_pieces,
            gaps: view.chain.history().gaps(),
            snapshots: Vec::from_iter(
                view.chain
                    .history()
                    .snapshots()
                    .iter()
                    .map(|it| it.header.sequence),
            ),
            fence: self.consensus.journal().fence(),
            has_lost_votes: membership.is_validator()
                && self.consensus.journal().is_silent_after(view.tip()),
            lost_up_to: self.consensus.journal().lost_up_to(view.tip()),
            linked: roster.names(&view.peers.linked()),
            silent: roster.names(&self.liveness.silent(view)),
            present: roster.names(&view.present()),
            restart: membership.restart.as_ref().map(|restart| restart.id),
            newest_protocol: view.config.newest_protocol,
            upgraded: roster.names(&view.upgraded()),
            passed_over: passed_over
                .map(|(key, why)| (membership.name_of(key), why.into()))
                .collect(),
            wrong_clocks: self.clock_monitor.wrong_clocks(view),
            pending_payments: self.mempool.pending_count() as u64,
            relayed_validators: (self.consensus.heard_through_relays(view) - view.recently_heard())
                .len() as u64,
            is_disk_slow: self.shared.writes().is_slow(now),
            write_wait_ms: self.shared.writes().wait_ms(now),
            counters: self.counters(),
        }
    }
}

/// A node can apply the ledger that brings in a version which it cannot run, but it must do nothing after that.
fn check_protocol(state: &State, config: &Config) -> Result<(), Halt> {
    let (in_force, newest) = (state.rulebook().charter.protocol, config.newest_protocol);
    if in_force <= newest {
        return Ok(());
    }
    Err(Halt::Outdated {
        sequence: state.tip().sequence,
        in_force,
        newest,
    })
}
