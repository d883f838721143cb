//! What consensus and availability tell each other, by way of the router.
//!
//! Consensus agrees on the hash of a [`Value`]. The *body* behind that hash is a proposal and the batches that it
//! lists. Consensus says which bodies it needs, and availability says which are here.

use trellis_ledger::{Advice, Hash, Value};
use trellis_quorum::{NodeId, NodeSet};

use crate::backoff::Backoff;

/// For how many windows a lane is left out for being late, which an honest one on a bad link can be. So it is also how soon that
/// lane can spoil an honest leader's round again.
pub(crate) const LATE_LANE_WINDOWS: Backoff = Backoff {
    first: 4,
    factor: 4,
    most: 64,
};

/// Consensus cannot go on with `value` until its body is here. It says so again in every turn.
pub(crate) struct Want {
    pub slot: u64,
    pub value: Hash,
    /// Those who have voted for it.
    pub holders: NodeSet,
    /// Whether our peers are done with the slot, so that nothing of it is still on its way to us.
    pub is_past: bool,
}

/// It is our turn to propose. Availability chooses the batches.
pub(crate) struct ProposalRequest {
    pub slot: u64,
    pub close_time_ms: u64,
    pub advice: Advice,
    /// For the value to name, unless its ledger changes the trust map.
    pub earlier_outcome: Option<Hash>,
}

/// A round is about to end, and we still lack its leader's body.
pub(crate) struct FailedRound {
    pub slot: u64,
    pub value: Hash,
    pub leader: NodeId,
    /// That leader, and those who may take over from it.
    pub audience: NodeSet,
}

/// What the batches of a ledger that we saw agreed say about its leader.
pub(crate) struct BodyReview {
    pub has_left_out_much: bool,
    /// The nodes of each firm that has a lane left out for bad signatures.
    pub forgers: NodeSet,
    /// The batches of other firms than the leader's were here by then, allowing for forwarders. `None` if we fetched one.
    pub others_arrived_ms: Option<u64>,
    pub hold_ups: Vec<HoldUp>,
}

/// Voters had to wait for a batch that `leader` listed, and that a lane of another `firm` had cut.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HoldUp {
    pub leader: NodeId,
    /// Its index in the roster. `None` if the batch never came, so that the leader may have made it up.
    pub firm: Option<usize>,
}

/// Each concerns an open slot. What arrives for a later slot is reported when that opens.
#[allow(clippy::large_enum_variant, reason = "a few live for one turn")]
pub(crate) enum BodyEvent {
    /// A value with its proposer's good signature has arrived, perhaps ahead of the rest of its body. The same value
    /// may be reported more than once.
    Proposed { value: Value, arrived_ms: u64 },
    /// The whole body is here, is valid, and will be synced before anything leaves this node. Its close time has not
    /// been compared with any clock. It always follows the `Proposed` of the same value.
    Available { slot: u64, hash: Hash },
    /// The value names the outcome of its ledger if that changes the trust map, and otherwise an
    /// ordinary one. It always follows `Available`.
    RightOutcome { slot: u64, hash: Hash },
}
