//! The trust map: which firms there are, which nodes they run, and whom each firm trusts.
//!
//! It is ledger state. Slot n runs under the map that ledger n - 1 left, so nobody fetches quorum sets, nobody can
//! misstate their own, and no slot mixes old slices with new ones.

mod change;
mod edit;
mod edit_error;
mod edit_safety;
mod map;
mod network_file;
mod refusal;
mod restart;
mod roster;
#[cfg(test)]
mod tests;

pub use crate::name::is_name;
pub use change::{Change, FirmSet, RESTART_SPONSOR, Restart};
pub use edit::{Approval, Edit, Notice, SignedEdit};
pub use edit_error::{EditError, MAX_EDIT_BYTES};
pub use edit_safety::{EditSafety, Presence, Verdict};
pub use map::{Firm, MAX_FIRM_NODES, MapError, Member, NamedQuorumSet, Node, Role, TrustMap};
pub use network_file::{FirmEntry, NetworkFile, NetworkFileError, NodeEntry};
pub use refusal::Refusal;
pub use restart::{Doubt, RestartVerdict};
pub use roster::Roster;

// These also know of batches and ledgers, so they are defined above this module. Users look for them here.
pub use crate::decisions::Decisions;
pub use crate::follower::{FollowError, Follower, MapChange, SealedMap, SealedRulebook};
pub use crate::governance::{
    ChosenSet, Governance, MAX_LANE_EDITS, MAX_PENDING_MS, Motion, Motions, Stage,
};
pub use crate::restarts::Restarts;
pub use crate::sealed_motions::SealedMotions;
