//! The clients of settlement accounts: writers that keep several appends in flight, and that are cloned and restored.

mod junk;
mod writer;

pub use junk::junk_action;
pub use writer::{Writer, check_orders, transfers_of};
