//! Federated voting for one slot, over opaque values, with no I/O and no clock.
//!
//! This is the Stellar Consensus Protocol with the round change of IBFT (Moniz, 2020). Published SCP cannot pass proof
//! from node to node, because nobody knows everyone's slices. Here the trust map is common knowledge, so the signed votes
//! of any quorum are a *certificate* that every node can check.
//!
//! A slot runs in rounds, each with one leader. A validator:
//!
//! 1. **votes to prepare** the value that the round's leader nominates, if it holds the value's body and the value is
//!    justified. In round 1 every valid value is. In a later round a quorum's requests must show that no other value can
//!    have been committed;
//! 2. **votes to commit** a value that has a prepare certificate in its current round;
//! 3. **accepts** a value that has a commit certificate from any round, or that a blocking set has accepted. It does so
//!    once in a slot;
//! 4. **externalizes** that value once a quorum *of its own* has accepted it;
//! 5. **requests** the next round when its timer fires or a blocking set has asked, and reports the round of its last
//!    commit vote. It then votes in no earlier round, and enters the new one when a quorum has requested it.
//!
//! It also **attests** a value that it has accepted, if its host asks for that. No rule depends on attestations.
//!
//! Rules 3 and 4 alone keep nodes whose quorums share an honest node from disagreeing. The others keep honest nodes from
//! accepting different values, which would leave the slot stuck. `docs/safety.md` has the arguments, and `proof/` has them
//! checked by machine.
//!
//! [`Slot`] is the way in.

mod certificate;
mod federation;
mod host;
mod paths;
mod slot;
mod statement;
mod tally;
mod timer;

pub use certificate::{Certificate, Claim, Progress};
pub use federation::Federation;
pub use host::{Audience, Host, Output, Validity};
pub use paths::{Path, Paths};
pub use slot::{Config, Phase, Saved, Slot};
pub use statement::{Ballot, Kind, Signature, Signed, Statement, Value};
pub use timer::{QUICK_ROUNDS, Timing};
