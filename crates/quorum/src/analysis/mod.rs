//! Exact answers about a whole network: who could split it, and who could halt it.
//!
//! A set of liars *splits* a network if two disjoint, non-empty groups of other nodes are each satisfied by
//! themselves and the liars. What the liars' own quorum sets say plays no part. With no liars, that is a lack of
//! quorum intersection. A set *halts* (blocks) a network if no quorum is left without it.
//!
//! Both questions are NP-hard, so every search takes a [`KeepGoing`] and may end in [`OutOfTime`], which says nothing
//! about the network. Sets are counted in [`Parties`]: single nodes, or whole firms.

mod blocking;
mod formula;
mod margins;
mod minimum;
mod opponents;
mod parties;
mod prices;
mod splitting;

pub use blocking::{find_blocking_set, smallest_blocking_set};
pub use margins::{find_small_quorum, find_small_slice, halting_outages};
pub use minimum::Minimum;
pub use parties::Parties;
pub use splitting::{Split, find_split, smallest_split};

/// Asked every few microseconds of a search, which gives up on the first `false`.
pub type KeepGoing<'a> = &'a dyn Fn() -> bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the analysis ran out of time or room before it had an answer")]
pub struct OutOfTime;

/// Allows `steps` steps. Unlike a deadline, that gives the same answer on every machine.
pub fn for_steps(steps: u64) -> impl Fn() -> bool {
    let left = std::cell::Cell::new(steps);
    move || left.replace(left.get().saturating_sub(1)) > 0
}

fn check(keep_going: KeepGoing<'_>) -> Result<(), OutOfTime> {
    if keep_going() { Ok(()) } else { Err(OutOfTime) }
}
