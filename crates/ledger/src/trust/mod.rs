//! The trust map: which firms there are, which nodes they run, and whom each firm trusts.
//!
//! It is ledger state. Slot n runs under the map that ledger n - 1 left, so nobody fetches quorum sets, nobody can
//! misstate their own, and no slot mixes old slices with new ones.

mod governance;
mod map;
mod network_file;
mod roster;

pub use governance::{Governance, Notice};
pub use map::{Firm, MAX_FIRM_NODES, MapError, Member, Node, Role, TrustMap, TrustSet};
pub use network_file::{FirmEntry, NetworkFile, NetworkFileError, NodeEntry};
pub use roster::Roster;
