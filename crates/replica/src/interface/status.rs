//! A replica's account of itself, for operators and tests. Nodes are given by name.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use trellis_ledger::Header;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has not yet heard from a quorum since it started.
    Starting,
    CatchingUp,
    /// It is a validator that may have forgotten its own votes, so it follows in silence until it is past them.
    Amnesia,
    Voting,
    /// It is a watcher, or is not in the trust map.
    Following,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// `None` while its key is not in the trust map.
    pub name: Option<String>,
    pub firm: Option<String>,
    pub stage: Stage,
    /// Whether it answers clients.
    pub serving: bool,
    pub tip: Header,
    /// Each asset's supply at the tip.
    pub supplies: Vec<u64>,
    pub slot: SlotStatus,
    pub catch_up: Option<CatchUpStatus>,
    /// Chunks of the genesis and damaged ledgers that it is fetching.
    pub missing_pieces: u64,
    /// The ledgers that snapshots let it skip, and that it has yet to fetch.
    pub gaps: Vec<RangeInclusive<u64>>,
    /// The ledgers whose snapshots it can serve, newest first.
    pub snapshots: Vec<u64>,
    /// It signs nothing up to this slot.
    pub fence: u64,
    /// Whether it is a validator that a loss of memory keeps from signing in the next slot, whatever its stage.
    pub has_lost_votes: bool,
    /// Set if its vote journal shows that it had closed ledgers after its tip, up to this one at least.
    pub lost_up_to: Option<u64>,
    /// Nodes that it has a link with.
    pub linked: Vec<String>,
    /// Those of them that have left a ping unanswered for three seconds. In a stall it pings all that it trusts.
    pub silent: Vec<String>,
    /// Validators that keep up with the ledgers, as far as it can tell, itself included.
    pub present: Vec<String>,
    /// The id of the restart of the network that is under way.
    pub restart: Option<trellis_ledger::Hash>,
    pub newest_protocol: u16,
    /// Nodes that say that they can run the version of the protocol after the one in force.
    pub upgraded: Vec<String>,
    /// Peers that it passes over for now, and why.
    pub passed_over: Vec<(String, String)>,
    pub wrong_clocks: Vec<WrongClock>,
    /// Payments that it has taken on and not yet answered for good.
    pub pending_payments: u64,
    /// Whether it turns clients away because of its disk.
    pub is_disk_slow: bool,
    /// How many validators it hears only through other nodes.
    pub relayed_validators: u64,
    /// How long its oldest write that is not durable has waited.
    pub write_wait_ms: u64,
    pub counters: Counters,
}

/// A node whose clock is more than two seconds from the median of the validators'.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongClock {
    pub node: String,
    /// Negative if it is behind.
    pub ahead_ms: i64,
}

/// The slot after the tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotStatus {
    pub phase: String,
    pub round: u32,
    pub leader: Option<String>,
    /// How long ago its proposal was due.
    pub open_ms: u64,
    /// Whose statement it lacks for its next step; while starting, whose recovery response.
    pub waiting_for: Vec<String>,
    /// Linked validators that say that they are more than a window of ledgers further. If the node is stuck, the network
    /// has then probably gone on without it.
    pub left_behind_by: Vec<String>,
    /// Set while the slot is stuck and the node is silent in it because it lost its vote journal. If no other validator
    /// can be brought back, this is the value to give the setting of the same name.
    pub override_amnesia_from: Option<u64>,
    /// Set in its place if the node's votes could replace this ledger, as its log then says.
    pub cannot_prove: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpStatus {
    pub from: u64,
    pub target: u64,
    pub left_ms: Option<u64>,
    /// Set while it fetches the snapshot of ledger `target`.
    pub snapshot: Option<SnapshotProgress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotProgress {
    pub parts_done: u64,
    pub parts_left: u64,
}

/// Since this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Ledgers that it saw agreed, and applied with every signature checked.
    pub ledgers_agreed: u64,
    /// Those of them that took one ballot.
    pub first_ballot_ledgers: u64,
    /// Ledgers that it fetched as history, and replayed on the strength of their seals.
    pub ledgers_fetched: u64,
    pub payments_confirmed: u64,
    pub statements_signed: u64,
    pub batches_cut: u64,
    /// Batches that it had to ask for.
    pub batches_fetched: u64,
    /// Summaries that it sent to partners, because something was late or a validator was not heard.
    pub summaries_sent: u64,
}
