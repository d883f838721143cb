//! Holds a run's record to the five promises, and each asset to its supply.
//!
//! The ledgers are replayed by rules written out again here, so a mistake in the node's own rules cannot hide itself.
//! Only the byte formats and hashes are shared with the node.

mod answers;
mod evidence;
mod findings;
mod outages;
mod reads;
mod replay;
mod signatures;

#[cfg(test)]
mod tests;

pub use answers::check_answers;
pub use evidence::{Evidence, gather};
pub use findings::{Findings, Promise};
pub use outages::{CAUGHT_UP_S, CatchUp, Sighting, Timeline, sightings};
pub use reads::{check_headers, check_reads};
pub use replay::{Closed, Replay};
pub use signatures::Examined;
