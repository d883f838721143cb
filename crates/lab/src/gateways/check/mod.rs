//! Replays every firm's account with its view key, and holds each answer, webhook and balance to that.

mod gathering;
mod log;
mod promises;
mod replay;

pub use gathering::Gathering;
pub use promises::check;
