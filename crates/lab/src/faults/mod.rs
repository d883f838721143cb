//! A workload's faults on real processes.
//!
//! The [`Schedule`] follows from the network, the workload and its seed alone, so every host of a run works out the
//! same one. Each host then has a [`FaultedNode`] for each of its own nodes, which goes by the clock.

mod episode;
mod faulted_node;
mod old_disk;
mod request;
mod schedule;
mod tolerance;

#[cfg(test)]
mod tests;

pub use episode::Episode;
pub use faulted_node::FaultedNode;
pub use request::TrustRequest;
pub use schedule::{Latecomer, Schedule};
