//! The trust map: which firms there are, which nodes they run, and whom each firm trusts.
//!
//! It is ledger state. Slot n runs under the map that ledger n - 1 left, so nobody fetches quorum sets, nobody can
//! misstate their own, and no slot mixes old slices with new ones.

mod change;
mod edit;
mod edit_safety;
mod follower;
mod governance;
mod map;
mod network_file;
mod refusal;
mod restart;
mod roster;
#[cfg(test)]
mod tests;

pub use change::Change;
pub use edit::{Approval, Edit, EditError, MAX_EDIT_BYTES, SignedEdit};
pub use edit_safety::{EditSafety, Presence, Verdict};
pub use follower::{FollowError, Follower, MapChange, SealedMap, SealedRulebook};
pub use governance::{
    ChosenSet, Governance, MAX_LANE_EDITS, MAX_PENDING_MS, Motion, Notice, Stage,
};
pub use map::{Firm, MAX_FIRM_NODES, MapError, Member, NamedQuorumSet, Node, Role, TrustMap};
pub use network_file::{FirmEntry, NetworkFile, NetworkFileError, NodeEntry};
pub use refusal::Refusal;
pub use restart::{Doubt, FirmSet, RESTART_SPONSOR, Restart, RestartVerdict, Restarts};
pub use roster::Roster;
