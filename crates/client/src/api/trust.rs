//! The trust map, and edits to it.

use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;
use trellis_ledger::trust::{Edit, MapChange, Refusal, SealedMotions, TrustMap};
use utoipa::ToSchema;

/// The trust map that is in force, on the node's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrustMapReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// The map's hash, as headers give it.
    pub hash: Hash,
    /// The firms, their nodes, and whom each relies on.
    pub map: TrustMap,
}

/// What a node's disk has in force. It is no read: a node that is not serving may be behind what it served before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryInfo {
    /// The hash of the genesis.
    pub network: Hash,
    /// The last ledger on the node's disk.
    pub applied: u64,
    /// The trust map that this ledger left.
    pub map: TrustMap,
    /// How many lying firms the charter says that the network must withstand.
    pub safety_margin: u32,
    /// How many more must be able to vote twice, after a restore or an override of amnesia.
    #[serde(default)]
    pub rollback_margin: u16,
    /// The serial of the last restart that a ledger has taken, or 0.
    pub last_restart: u64,
    /// The id of the firms' last decision.
    pub last_decision: Option<Hash>,
    /// What a new restart should give as `follows`. It changes with every decision and every edit, and never recurs.
    #[serde(default)]
    pub occasion: Option<Hash>,
}

/// Consecutive changes of the trust map, oldest first. An empty page means that there are no more up to `as_of`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MapChangePage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Each with the seals that prove it under the map before.
    pub changes: Vec<MapChange>,
}

/// The node will put the edit in a ledger. That is no promise that it takes effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EditSubmitted {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// The edit's id, which does not depend on its signatures.
    pub id: Hash,
}

/// The latest edit of each firm that a ledger has taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EditList {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// At most one for each firm.
    pub edits: Vec<EditInfo>,
}

/// Each firm's latest edit and the firms' last decision, with proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MotionsReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Their bytes, a header that commits to them, and seals on that header.
    pub sealed: SealedMotions,
}

/// An edit that a ledger has taken, and how it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EditInfo {
    /// The edit's id, which does not depend on its signatures.
    pub id: Hash,
    /// What the firm asked for.
    pub edit: Edit,
    /// How it stands.
    pub state: EditState,
    /// The ledger that took it as pending.
    pub taken_in: u64,
    /// The close time after which it lapses, unless it is in force by then.
    pub lapses_ms: u64,
    /// It is pending, and its firm has made so many edits lately that it must wait, for a minute at most.
    pub rate_limited: bool,
    /// The ledger that left the map or the rulebook that it asked for.
    pub enacted_in: Option<u64>,
    /// The validators that have endorsed it for the map in force.
    pub endorsers: Vec<String>,
    /// Why this node does not, or did not, endorse it.
    pub refusal: Option<Refusal>,
    /// The same, for people.
    pub reason: Option<String>,
}

/// Only `enacted` and `lapsed` are final. The others are this node's own view of a pending edit, and may change with
/// the map or with who is present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EditState {
    /// The node is checking whether the edit is safe.
    Checking,
    /// The check ran out of time, which is no endorsement.
    Undecided,
    /// It failed the check, and `refusal` says why.
    Refused,
    /// It passed the check, and waits for a quorum of endorsements.
    Endorsed,
    /// It is in force.
    Enacted,
    /// It ended without coming into force.
    Lapsed,
}

impl EditList {
    /// The edit with this id, if it is still its firm's latest.
    pub fn find(&self, id: &Hash) -> Option<&EditInfo> {
        self.edits.iter().find(|info| info.id == *id)
    }

    /// The lowest serial that a new edit of `firm` can have.
    pub fn next_serial(&self, firm: &str) -> u64 {
        self.edits
            .iter()
            .find(|info| info.edit.firm == firm)
            .map_or(1, |info| info.edit.serial.saturating_add(1))
    }
}
