//! The deterministic simulator: the shipped replica and store, whole, on a simulated clock, network and disk.
//!
//! A seed draws a [`Plan`]: a trust graph, settings, liars and a mix of faults. A [`World`] runs it under real signed
//! payments, and checks every [`Promise`] after each turn of each node. Then it heals a quorum, and demands progress.
//! Nothing but the seed and the commit decides what happens, so any failure can be repeated.
//!
//! A scenario builds its own plan, and begins and ends each [`Fault`] by hand.

pub mod liars;
pub mod meter;
pub mod network;

mod adversary;
mod campaign;
mod capacity;
mod clients;
mod disk;
mod event;
mod fault;
mod graph;
mod guarantees;
mod holders;
mod incarnation;
mod keys;
mod links;
mod load;
mod log;
mod machine;
mod mutate;
mod oracle;
mod pages;
mod parcel;
mod plan;
mod rng;
mod tally;
mod writers;

mod world;

#[cfg(test)]
mod tests;

pub use campaign::{Campaign, Failure};
pub use capacity::Hardware;
pub use clients::{genesis_of, spend_spare_output};
pub use fault::{Aftermath, Damage, Fault, FaultId, FaultKind, HUNG_MS, Topic};
pub use graph::Graph;
pub use guarantees::{intact, intertwined};
pub use load::{Load, Outcome};
pub use mutate::mutate;
pub use oracle::{AccountModel, Broken, Fact, Promise, Verdict, facts_of, growth_of};
pub use plan::{Conduct, Plan};
pub use rng::SeededRng;
pub use tally::{RarePath, Tally};
pub use world::World;
pub use writers::{Writer, transfers_of};
