//! One machine: a key, a disk, a process while it runs, and what the oracles remember of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use trellis_ledger::trust::{NamedQuorumSet, SignedEdit};
use trellis_ledger::{Batch, Hash, Payment, PublicKey, SecretKey};
use trellis_quorum::NodeId;
use trellis_replica::{
    CheckQueue, History, Input, Intake, Joining, Journal, Now, Position, Replica, Scheduler, Source,
};
use trellis_store::{Maintenance, Writer};

use super::capacity::{Place, Write};
use super::disk::SimDisk;
use super::fault::Aftermath;
use super::oracle::Votes;
use crate::liars::Lying;

/// The wall clock when a run begins, which is also the close time of its genesis.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

pub struct Machine {
    pub node: NodeId,
    pub name: String,
    pub key: SecretKey,
    pub public: PublicKey,
    pub disk: SimDisk,
    pub lying: Option<Lying>,
    pub process: Option<Process>,
    /// In place of a process, while it has no genesis.
    pub joining: Option<Joining>,
    pub incarnations: u64,
    pub override_amnesia_from: Option<u64>,
    pub fetch_history_from: u64,
    /// The newest version of the protocol that its program can run.
    pub newest_protocol: u16,
    /// The restarts of the network that its operator has installed.
    pub restarts: Vec<SignedEdit>,
    pub fault_state: FaultState,
    pub record: Record,
}

pub struct Process {
    pub replica: Replica,
    pub history: Arc<dyn History>,
    pub writer: Arc<Writer>,
    /// By stage, when its last step began, and the longest step since the replica last had news.
    pub steps_began_ms: [u64; 3],
    pub longest_sync_ms: u64,
    pub maintenance: Maintenance,
    pub inbox: Intake<Waiting>,
    pub scheduler: Scheduler<Waiting>,
    pub checks: CheckQueue,
    /// This and the next are used only in a plan with hardware. What it has read for a turn that has yet to begin.
    pub read: Option<Vec<Write>>,
    /// The groups that its checker is working on.
    pub checking: Vec<Vec<Batch>>,
    /// Payments that it answered with "pending", and has yet to give its last answer to.
    pub owed: BTreeSet<Hash>,
    /// A steady clock starts anywhere.
    pub steady_offset_ms: u64,
    pub next_turn_ms: Option<u64>,
    pub busy_until_ms: u64,
    /// What arrives before then waits, unless a timer begins a turn sooner.
    pub next_tick_ms: u64,
    /// Of its last statement that is durable.
    pub durable_position: Option<Position>,
    /// Its tip when the oracles last read from it.
    pub last_read: Option<u64>,
    pub maintenance_scheduled: bool,
    /// How many turns in a row it has asked for at once, with nothing to take in.
    pub idle_turns: u32,
}

pub enum Arrival {
    Input(Box<Input>),
    Payment(Payment),
}

impl Arrival {
    pub fn source(&self) -> Source {
        match self {
            Arrival::Input(input) => Source::of(input),
            Arrival::Payment(_) => Source::Payments,
        }
    }
}

/// An arrival that no turn has taken yet.
pub struct Waiting {
    pub arrival: Arrival,
    pub _place: Option<Place>,
}

/// What the faults are doing to it.
#[derive(Default)]
pub struct FaultState {
    pub held_down: u32,
    pub paused: u32,
    pub ahead_ms: i64,
    /// What the disk will be left as when its fuse blows.
    pub fused: Option<Aftermath>,
    /// A copy of the disk, with the count of the statements that it had made by then.
    pub backup: Option<(SimDisk, u64)>,
    /// Damage can lie unnoticed for any length of time, so this lasts.
    pub damaged: bool,
    /// Its vote journal has been damaged since it last started.
    pub journal_damaged: bool,
    /// It has lost its memory of slots up to this one.
    pub forgot_through: Option<u64>,
    /// It may not know of that loss, as with an old disk.
    pub forgot_unawares: bool,
    /// Its firm has left for good.
    pub departed: bool,
}

#[derive(Default)]
pub struct Record {
    pub votes: Votes,
    /// It has contradicted itself, with an old disk that no peer had exposed.
    pub has_lied: bool,
    /// Of its present start-up handshake.
    pub nonce: Option<Hash>,
    /// The last ledger that it has closed on its present disk.
    pub closed: u64,
    /// The last ledger that it had applied when damage last struck, since its last start.
    pub applied_before_damage: u64,
    /// The last ledger that it has ever closed, and that it has ever shown to clients.
    pub ever_closed: u64,
    pub ever_served: u64,
    pub snapshots_fetched: u64,
    /// How often it has let out something that depends on a write.
    pub releases: u64,
    /// The copy of its disk that the oracle of power cuts last looked at, and the journal on that.
    pub last_power_cut: Option<(SimDisk, Journal)>,
    /// The quorum sets that peers have shown it as its firm's newer choice, under its admin's signature.
    pub newer_sets: Vec<NamedQuorumSet>,
}

impl Machine {
    pub fn is_up(&self) -> bool {
        self.process.is_some() || self.joining.is_some()
    }

    /// Whether it has lost its memory and not voted since, or may find at its next start that it has.
    pub fn has_amnesia(&self) -> bool {
        let is_silent_since = |slot| self.record.votes.last_slot() <= slot;
        self.fault_state.journal_damaged
            || self.fault_state.forgot_through.is_some_and(is_silent_since)
    }

    pub fn clock(&self, now_ms: u64, steady_offset_ms: u64) -> Now {
        let wall_ms = (EPOCH_MS + now_ms).saturating_add_signed(self.fault_state.ahead_ms);
        Now {
            steady_ms: now_ms + steady_offset_ms,
            wall_ms,
        }
    }
}
