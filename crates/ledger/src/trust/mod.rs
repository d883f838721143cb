//! The trust map: which firms there are, which nodes they run, and whom each firm trusts.
//!
//! It is ledger state. Slot n runs under the map that ledger n - 1 left, so nobody fetches quorum sets, nobody can
//! misstate their own, and no slot mixes old slices with new ones.

mod change;
mod edit;
mod follower;
mod gate;
mod governance;
mod map;
mod network_file;
mod refusal;
mod roster;
#[cfg(test)]
mod tests;

pub use change::Change;
pub use edit::{Approval, Edit, EditError, MAX_EDIT_BYTES, SignedEdit};
pub use follower::{FollowError, Follower, MapChange, SealedMap};
pub use gate::{Gate, Verdict};
pub use governance::{
    ChosenSet, Governance, MAX_LANE_EDITS, MAX_PENDING_MS, Motion, Notice, Stage,
};
pub use map::{Firm, MAX_FIRM_NODES, MapError, Member, Node, Role, TrustMap, TrustSet};
pub use network_file::{FirmEntry, NetworkFile, NetworkFileError, NodeEntry};
pub use refusal::Refusal;
pub use roster::Roster;
