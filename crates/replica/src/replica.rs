//! The replica's parts, and the turn that drives them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use trellis_ledger::trust::Roster;
use trellis_ledger::{Genesis, Hash, Ledger, Proposal, PublicKey, State};
use trellis_quorum::{NodeId, NodeSet};
use trellis_scp::Paths;

use crate::agreement::{Bench, OpenSlot, Relays, SealBook};
use crate::clients::{Allowance, Pending, Reach, Recent};
use crate::coming_back::{CatchUp, Handshake, Memory, Repair, Sources};
use crate::dice::Dice;
use crate::lanes::{Lane, Pool, Spreading};
use crate::peers::Peers;
use crate::seat::Seat;
use crate::trust::{ChangeSeals, Endorser, Outbox};
use crate::{Config, Counters, Effect, Halt, History, Message, Now, Recovered, Storage};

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
    pub(crate) reach: Reach,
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
            return Err(fork.halt());
        }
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
            reach: Reach::default(),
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
        self.step_reach(now)?;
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
        if now.steady_ms > self.wake_ms.saturating_add(STOPPED_MS) {
            Some(now.steady_ms)
        } else {
            self.resumed_ms
        }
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
        self.effects.push(Effect::Send {
            to: vec![to],
            message,
        });
    }

    /// Sends to those of `nodes` that we have a link with.
    pub(crate) fn send_to(&mut self, nodes: NodeSet, message: Message) {
        let to: Vec<PublicKey> = (nodes & self.peers.linked())
            .iter()
            .map(|node| self.key_of(node))
            .collect();
        if !to.is_empty() {
            self.effects.push(Effect::Send { to, message });
        }
    }

    pub(crate) fn broadcast(&mut self, message: Message) {
        self.send_to(self.peers.linked(), message);
    }
}
