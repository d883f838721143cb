//! The replica's parts, and the turn that drives them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Genesis, Hash, Ledger, Proposal, PublicKey, State};
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::Paths;

use crate::agreement::{Bench, OpenSlot, Relays, SealBook};
use crate::clients::{Allowance, Pending, Recent};
use crate::coming_back::{CatchUp, Handshake, Memory, Repair, Sources};
use crate::dice::Dice;
use crate::lanes::{Lane, Pool, Spreading};
use crate::peers::{Cost, Peers};
use crate::seat::Seat;
use crate::trust::{ChangeSeals, Endorser, Outbox};
use crate::{Config, Counters, Effect, Halt, History, Input, Message, Now, Recovered, Storage};

/// The longest that a replica with nothing to wait for sleeps.
const IDLE_MS: u64 = 1_000;
/// A turn that comes this late shows that we were stopped, or starved of processor.
const STOPPED_MS: u64 = 300;

pub struct Replica {
    pub(crate) config: Config,
    pub(crate) key: PublicKey,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) network: Hash,
    pub(crate) storage: Box<dyn Storage>,
    pub(crate) history: Arc<dyn History>,
    pub(crate) dice: Dice,
    pub(crate) peers: Peers,

    pub(crate) state: State,
    /// Our place under the map that the open slot runs under.
    pub(crate) seat: Seat,
    /// The map under which the tip was agreed.
    pub(crate) tip_roster: Arc<Roster>,
    /// The last few ledgers, for peers that are a step behind.
    pub(crate) last_ledgers: VecDeque<Arc<Ledger>>,

    pub(crate) open: OpenSlot,
    /// Each proposer's latest proposal for a slot that is not open here yet.
    pub(crate) early_proposals: BTreeMap<PublicKey, Proposal>,
    pub(crate) bench: Bench,
    pub(crate) seals: SealBook,
    pub(crate) relays: Relays,
    pub(crate) can_lead: bool,

    pub(crate) pool: Pool,
    pub(crate) lane: Lane,
    pub(crate) spreading: Spreading,
    pub(crate) pending: Pending,
    pub(crate) allowance: Allowance,
    pub(crate) recent: Recent,

    pub(crate) outbox: Outbox,
    pub(crate) endorser: Endorser,
    pub(crate) change_seals: ChangeSeals,

    pub(crate) memory: Memory,
    pub(crate) handshake: Handshake,
    pub(crate) catch_up: CatchUp,
    pub(crate) repair: Repair,
    pub(crate) sources: Sources,

    pub(crate) counters: Counters,
    pub(crate) paths: Paths,
    pub(crate) effects: Vec<Effect>,
    /// Whether an effect of this turn depends on something in the log.
    pub(crate) must_sync_log: bool,
    wake_ms: u64,
    /// When a turn last came long after it was due.
    resumed_ms: Option<u64>,
}

impl Replica {
    pub fn start(config: Config, storage: Box<dyn Storage>, recovered: Recovered, now: Now) -> Result<Replica, Halt> {
        let Recovered { state, batches, proposals, journal } = recovered;
        let (key, history) = (config.key.public(), storage.history());
        let genesis = history.genesis();
        let seat = Seat::new(state.roster().clone(), &key);
        let mut dice = Dice::new(config.seed);
        let mut replica = Replica {
            key,
            network: state.network(),
            peers: Peers::default(),
            tip_roster: seat.roster.clone(),
            last_ledgers: VecDeque::new(),
            open: OpenSlot::new(&state, &seat, &config.tuning, now.steady_ms, now),
            early_proposals: BTreeMap::new(),
            bench: Bench::default(),
            seals: SealBook::default(),
            relays: Relays::default(),
            can_lead: false,
            pool: Pool::default(),
            lane: Lane::default(),
            spreading: Spreading::default(),
            pending: Pending::default(),
            allowance: Allowance::default(),
            recent: Recent::load(&*history, &state, dice.roll())?,
            outbox: Outbox::default(),
            endorser: Endorser::default(),
            change_seals: ChangeSeals::load(&*history, state.tip()),
            memory: Memory::new(journal),
            handshake: Handshake::new(dice.hash(), now),
            catch_up: CatchUp::default(),
            repair: Repair::default(),
            sources: Sources::default(),
            counters: Counters::default(),
            paths: Paths::default(),
            effects: vec![Effect::Roster(seat.roster.clone())],
            must_sync_log: false,
            wake_ms: now.steady_ms,
            resumed_ms: None,
            config,
            genesis,
            storage,
            history,
            dice,
            state,
            seat,
        };
        for (batch, kept_at) in batches {
            replica.recover_batch(batch, kept_at);
        }
        for proposal in proposals {
            replica.admit_proposal(now, proposal);
        }
        Ok(replica)
    }

    pub fn handle(&mut self, now: Now, input: Input) -> Result<(), Halt> {
        match input {
            Input::Message { from, message } => return self.on_message(now, from, message),
            Input::LinkUp(peer) => self.on_link_up(now, peer),
            Input::LinkDown(peer) => {
                self.peers.link_down(&peer);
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
        let charge = if self.is_for_others(&from, &message) { Peers::charge_if_spare } else { Peers::charge };
        if !charge(&mut self.peers, now, &from, Cost::of(&message)) {
            return Ok(());
        }
        match message {
            Message::WantProposal(_) | Message::WantBatches(_) | Message::HistoryRequest(_)
                if !self.may_read(&from) => {}
            Message::Statement(envelope) => self.on_statement(now, &from, envelope),
            Message::Proposal(proposal) => self.on_proposal(now, &from, proposal),
            Message::Closed { header, seal, can_lead } => {
                self.peers.closed(&from, &header, can_lead);
                self.open.reconsider_leaders();
                self.on_seals(now, &from, &header, seal.as_slice())?;
            }
            Message::Seals { header, seals } => self.on_seals(now, &from, &header, &seals)?,
            Message::Waiting { slot, unheard } => self.on_waiting(now, from, slot, &unheard)?,
            Message::WantProposal(value) => self.serve_proposal(from, &value),
            Message::WantBatches(hashes) => self.serve_batches(now, from, &hashes),
            Message::WantSeals(sequence) => self.serve_seals(from, sequence)?,
            Message::Ask { asker, nonce, unreached } => self.on_ask(now, from, asker, nonce, &unreached),
            Message::Testimony(testimony) => self.on_testimony(now, &from, *testimony),
            Message::Ping(sent_ms) => self.send(from, Message::Pong(now.wall_ms.saturating_sub(sent_ms))),
            Message::Pong(way_ms) => self.peers.measured(&from, way_ms),
            Message::Batch(batch) => self.on_batch(now, &from, batch)?,
            Message::Spread(batch) => self.on_spread(now, &from, batch)?,
            Message::LeavingOut => self.on_leaving_out(&from),
            Message::Holding { slot, batches } => self.on_holding(&from, slot, batches),
            Message::Equivocated(pair) => self.on_equivocated(&pair),
            Message::WantDirect { until } => self.on_want_direct(from, until),
            Message::Handoff(payments) => self.on_handoff(now, &from, payments)?,
            Message::Edit(signed) => self.on_edit(&from, *signed),
            Message::HistoryRequest(request) => self.effects.push(Effect::Serve { to: from, request }),
            Message::HistoryReply(reply) => self.on_history(now, from, *reply)?,
        }
        Ok(())
    }

    /// Whether some third node, or a client, may have made `from` send this. Otherwise a liar could spend the credit
    /// that one honest node has with another, whose batches and proposals would then be dropped.
    fn is_for_others(&self, from: &PublicKey, message: &Message) -> bool {
        match message {
            Message::Ask { asker, .. } => asker != from,
            Message::Testimony(testimony) => testimony.witness != *from || testimony.asker != self.key,
            Message::Proposal(Proposal { value, .. }) => value.proposer != *from && !self.open.is_fetching(value),
            Message::Batch(batch) => batch.lane() != *from && !self.open.missing.contains(&batch.hash()),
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

    pub fn advance(&mut self, now: Now) -> Result<Vec<Effect>, Halt> {
        self.resumed_ms = self.resumed_ms(now);
        self.wake_ms = now.steady_ms + IDLE_MS;
        self.step_repair(now)?;
        self.step_catch_up(now)?;
        loop {
            self.step_handshake(now)?;
            if !self.step_slot(now)? {
                break;
            }
        }
        self.step_allowance(now);
        self.step_lane(now)?;
        self.step_trust(now)?;
        self.gather_change_seals(now)?;
        self.step_relays(now);
        self.save_seals(now)?;
        // The log goes first, so that the journal never holds a vote whose body or parent could still be lost.
        if std::mem::take(&mut self.must_sync_log) {
            self.storage.sync_log()?;
        }
        self.memory.write(&mut *self.storage)?;
        Ok(std::mem::take(&mut self.effects))
    }

    /// When `advance` must be called again, on the steady clock, if no input comes first.
    pub fn deadline(&self) -> u64 {
        self.wake_ms
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Whether `at_ms` has come. If not, the replica wakes for it. Every turn asks again, so no timer is ever cancelled.
    pub(crate) fn is_due(&mut self, now: Now, at_ms: u64) -> bool {
        let due = at_ms <= now.steady_ms;
        if !due {
            self.wake_at(at_ms);
        }
        due
    }

    pub(crate) fn resumed_ms(&self, now: Now) -> Option<u64> {
        if now.steady_ms > self.wake_ms.saturating_add(STOPPED_MS) { Some(now.steady_ms) } else { self.resumed_ms }
    }

    pub(crate) fn wake_at(&mut self, at_ms: u64) {
        self.wake_ms = self.wake_ms.min(at_ms);
    }

    pub(crate) fn tip(&self) -> u64 {
        self.state.tip().sequence
    }

    pub(crate) fn key_of(&self, node: NodeId) -> PublicKey {
        self.seat.roster.node(node).key
    }

    pub(crate) fn send(&mut self, to: PublicKey, message: Message) {
        self.effects.push(Effect::Send { to: vec![to], message });
    }

    /// Sends to those of `nodes` that we have a link with.
    pub(crate) fn send_to(&mut self, nodes: NodeSet, message: Message) {
        let to: Vec<PublicKey> = (nodes & self.peers.linked()).iter().map(|node| self.key_of(node)).collect();
        if !to.is_empty() {
            self.effects.push(Effect::Send { to, message });
        }
    }

    pub(crate) fn broadcast(&mut self, message: Message) {
        self.send_to(self.peers.linked(), message);
    }
}
