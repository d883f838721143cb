//! What clients are told. `confirmed`, `rejected` and `expired` are final, so each is said only when it is certain.

mod admission;
mod alarm;
mod allowance;
mod gauges;
mod intake;
mod pace;
mod pending;
mod reach;
mod recent;
mod shares;
#[cfg(test)]
mod tests;

pub use admission::{OutputState, Try};
pub(crate) use allowance::Allowance;
pub(crate) use pending::{Pending, Place};
pub(crate) use reach::Reach;
pub(crate) use recent::Recent;
