//! A whole node as a state machine, with no socket, clock or thread in it.
//!
//! A driver makes one with `Replica::start(config, storage, recovered, now)`, and then takes turns:
//!
//! 1. `handle(now, input)` for each [`Input`] that has arrived, and `submit(now, payment, id)` for each payment
//!    whose signatures it has checked;
//! 2. `advance(now)` once, which runs the protocol, syncs the disk if need be, and returns the [`Effect`]s;
//! 3. carry those out, and sleep until the next input or `deadline()`.
//!
//! Between calls, everything that the replica can be asked about is durable.

#![expect(
    clippy::large_enum_variant,
    reason = "the large variant is a statement, and most messages are"
)]

mod agreement;
mod answer;
mod clients;
mod coming_back;
mod config;
mod credit;
mod dice;
mod envelope;
mod evidence;
mod hearing;
mod history;
mod io;
mod joining;
mod journal;
mod lanes;
mod message;
mod peers;
mod replica;
mod report;
mod seat;
mod status;
mod storage;
mod testimony;
mod trust;

pub use answer::{Answer, TryLater};
pub use clients::{OutputState, Try};
pub use coming_back::Fetched;
pub use config::{Config, Tuning};
pub use envelope::Envelope;
pub use evidence::Evidence;
pub use history::{HistoryReply, HistoryRequest, serve};
pub use io::{Effect, Halt, Input, Now};
pub use joining::Joining;
pub use journal::{Fork, Journal, JournalEntry, Vote};
pub use lanes::mark_funded;
pub use message::{Alarm, Channel, Message, Undecodable, WIRE_VERSION};
pub use replica::Replica;
pub use status::{CatchUpStatus, Counters, SlotStatus, Stage, Status};
pub use storage::{History, LOOSE_BATCH_LEDGERS, Missing, Recovered, Storage, StorageError};
pub use testimony::Testimony;
pub use trust::{Desk, EditNotTaken, Finding, Inquiry, MapHistory};
