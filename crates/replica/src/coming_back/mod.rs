//! Coming back. A node cannot tell an old disk from a current one, so every start goes the same way: ask a quorum how
//! far it has come and what it last heard from us, catch up, and only then vote and answer.

mod catch_up;
mod downloads;
mod fetched;
mod forks;
mod handshake;
mod lockstep;
mod memory;
mod proof;
mod repair;
mod sources;

pub(crate) use catch_up::CatchUp;
pub use fetched::Fetched;
pub(crate) use handshake::Handshake;
pub(crate) use memory::Memory;
pub(crate) use repair::Repair;
pub(crate) use sources::Sources;

#[cfg(test)]
#[path = "tests/no_peer_sets_the_pace.rs"]
mod no_peer_sets_the_pace;
