//! The trellis-lab program: load, faults, liars, checker and simulator.

pub mod faults;
pub mod liars;
pub mod network;
pub mod node;
pub mod report;
pub mod sim;
pub mod workload;
