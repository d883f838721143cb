//! One slot after another: who leads, what is proposed, what we say, and what follows from a decision.
//!
//! A slot that goes well runs like this. At its due time the leader sends everyone a proposal. Each node finds that it
//! already holds the batches, syncs them, and votes. SCP externalizes the proposal's hash; the node applies the ledger,
//! syncs it, answers its clients and sends everyone its seal.

mod bench;
mod bodies;
mod closing;
mod leaders;
mod leading;
mod leases;
mod open_slot;
mod relays;
mod seal_book;
mod sealing;
mod statements;

pub(crate) use bench::Bench;
pub(crate) use closing::SHORTEST_LEDGER_MS;
pub(crate) use open_slot::OpenSlot;
pub(crate) use relays::Relays;
pub(crate) use seal_book::SealBook;
