//! The trellis-lab program: load, faults, liars, checker and simulator.

#[cfg(test)]
mod fixtures;

pub mod catch_up;
pub mod check;
pub mod clock;
mod cores;
pub mod faults;
pub mod fuzz;
pub mod genesis;
pub mod hosts;
pub mod liars;
pub mod load;
pub mod measure;
pub mod network;
pub mod node;
pub mod record;
pub mod report;
pub mod run;
pub mod sim;
pub mod verdict;
pub mod wallets;
pub mod workload;
