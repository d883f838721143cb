//! Replays every firm's account with its view key, and holds each answer, webhook and balance to that.

mod gathering;
pub(super) mod log;
pub(super) mod promises;
pub(super) mod replay;

pub use gathering::Gathering;
pub use promises::{Evidence, check};
