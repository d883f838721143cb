//! A workload's faults on real processes.
//!
//! The [`Schedule`] follows from the network, the workload and its seed alone, so every host of a run works out the
//! same one. Each host then has a [`Patient`] for each of its own nodes, which goes by the clock.

mod old_disk;
mod patient;
mod request;
mod schedule;
mod tolerance;

#[cfg(test)]
mod tests;

pub use patient::Patient;
pub use request::TrustRequest;
pub use schedule::{Episode, Schedule};
