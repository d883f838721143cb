//! A whole node as a state machine, with no socket, clock or thread in it.
//!
//! A driver makes one with `Replica::start(config, storage, recovered, now)`, and then takes turns:
//!
//! 1. `handle(now, input)` for each [`Input`] that the [`Scheduler`] gives it, and `submit(now, payment, id)` for each payment
//!    whose signatures it has checked;
//! 2. `advance(now)` once, which runs the protocol, hands a write to the store if need be, and returns the [`Effect`]s
//!    that may leave;
//! 3. carry those out, and sleep until the next input or `deadline()`;
//! 4. whenever a write has become durable, `release(now)` for the effects that were waiting for it.
//!
//! What the replica can be asked about may be ahead of its disk. The driver holds it in a [`Gate`] until `last_write()` is published.
//!
//! # Inside
//!
//! | Component | Owns |
//! | --- | --- |
//! | `chain` | the ledger state, the membership, the last few ledgers, recent confirmations, ledger time |
//! | `consensus` | the open slots, their leaders and pace, the vote journal |
//! | `seals` | validators' signatures on ledger headers |
//! | `availability` | proposals and every lane's batches: spreading, fetching and validating them |
//! | `mempool` | our own lane, the payments that we have taken on, the room for more |
//! | `liveness` | the partition detector |
//! | `recovery` | the start-up handshake, catching up by replay or from a snapshot, repairing the store |
//! | `governance` | trust edits on their way to a ledger, and our checks of them |
//! | `clock_monitor` | what peers' clocks read, for the status |
//!
//! A component has private fields and never calls another. It reads a `View` (the time, the chain, the peers), and
//! queues messages, writes and timers on a `Context`. What another component must hear of, it returns to the router
//! in `replica`, which alone knows them all and alone hands writes over. Each keeps its constants in a `limits.rs`.

// The router.
mod replica;

// The components.
mod availability;
mod chain;
mod clock_monitor;
mod consensus;
mod governance;
mod liveness;
mod mempool;
mod recovery;
mod seals;

// What components are given.
mod common;
mod context;

// What the driver and other nodes see.
mod durable;
mod interface;
mod jobs;
mod scheduling;
mod wire;

mod basics;

#[cfg(test)]
mod test_node;

pub use basics::now::Now;
pub use chain::{OutputState, is_read_at_start};
pub use durable::gate::{Gate, WriteNumber};
pub use durable::journal_entries::{Fork, Journal, JournalEntry, Loss, Vote};
pub use durable::storage::{
    History, LOOSE_BATCH_WINDOWS, Missing, Recovered, Storage, StorageError, Write, Written,
};
pub use governance::EditNotTaken;
pub use interface::answer::{Answer, Progress, TryLater};
pub use interface::config::{Config, Tuning};
pub use interface::halt::Halt;
pub use interface::io::{Effect, Input, Listened, SLOW_REPLY_MS, Sealed};
pub use interface::joining::Joining;
pub use interface::status::{
    CatchUpStatus, Counters, SlotStatus, SnapshotProgress, Stage, Status, WrongClock,
};
pub use jobs::fetched::Fetched;
pub use jobs::funding::mark_funded;
pub use jobs::map_history::MapHistory;
pub use jobs::recall::{Recall, Recalled};
pub use jobs::safety_check::{CheckTier, SafetyCheck, SafetyResult};
pub use jobs::serving_history::serve;
pub use mempool::Try;
pub use replica::Replica;
pub use scheduling::{
    CheckQueue, Class, Intake, ReadingRate, Scheduler, Shares, Source, Urgency, WHOLE_SHARE,
    share_of_intake,
};
pub use trellis_scp::Certificate;
pub use wire::acknowledgement::Acknowledgement;
pub use wire::envelope::{Envelope, Position};
pub use wire::evidence::Evidence;
pub use wire::header_run::HeaderRun;
pub use wire::history::{HistoryReply, HistoryRequest, LedgerBody};
pub use wire::message::{
    Channel, Installed, Message, Ping, Region, SnapshotOffer, Undecodable, WIRE_VERSION,
};
pub use wire::outline::{Outline, ShortIds};
pub use wire::pledge::Pledge;
pub use wire::recovery_response::RecoveryResponse;
pub use wire::summary::{SlotSummary, Summary};
