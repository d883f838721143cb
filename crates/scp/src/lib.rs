//! The Stellar Consensus Protocol for one slot, over opaque values, with no I/O and no clock.
//!
//! Everything rests on *federated voting*. A node votes for a claim; it *accepts* the claim once a quorum has
//! voted for it or a blocking set has accepted it; it *confirms* the claim once a quorum has accepted it.
//!
//! - **Nomination** narrows the field. Nodes echo their leaders' values, and the confirmed ones are *candidates*.
//! - **Ballots** pick one. A ballot is first *prepared*, which aborts all lower ballots with other values, and then
//!   *committed*. A ballot that hangs is left behind for one with a higher counter.
//! - **Leader rotation** says when to leave a ballot, and which value to try next. It is what makes a slot end even
//!   while liars choose their moments, which published SCP does not promise.
//!
//! A node accepts commit for one value at most, and externalizes only what a whole quorum has accepted. So two nodes
//! whose quorums share an honest node never disagree. Preparing is there to keep honest nodes from accepting
//! different values, which would leave the slot stuck.
//!
//! [`Slot`] is the way in. `journal/scp-rules.md` gives the reasons for each departure from the published protocol.

mod balloting;
mod ceiling;
mod config;
mod nominating;
mod pacemaker;
mod paths;
mod rotation;
mod rounds;
mod slot;
mod statement;
mod trust;

pub use balloting::Phase;
pub use config::{Config, Timing};
pub use paths::{Path, Paths};
pub use slot::{Saved, Slot};
pub use statement::{
    Ballot, BallotStatement, INFINITY, Insane, MAX_NOMINATED, Nomination, Statement, Value,
};
