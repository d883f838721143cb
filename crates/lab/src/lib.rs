//! The trellis-lab program: real processes under load and faults, their checker, and the simulator's command line.

#[cfg(test)]
mod fixtures;

mod aged;
pub mod behind;
pub mod capacity;
pub mod catch_up;
pub mod check;
pub mod clock;
mod columns;
mod cores;
pub mod faults;
pub mod fuzz;
pub mod gateways;
pub mod genesis;
pub mod hosts;
pub mod load;
pub mod local;
pub mod measure;
pub mod node;
pub mod plan;
pub mod profile;
pub mod record;
pub mod report;
pub mod run;
pub mod sim;
pub mod verdict;
pub mod wallets;
pub mod workload;
