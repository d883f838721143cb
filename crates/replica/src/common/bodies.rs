//! What consensus and availability tell each other, by way of the router.
//!
//! Consensus agrees on the hash of a [`Value`]. The *body* behind that hash is a proposal and the batches that it
//! lists. Consensus says which bodies it needs, and availability says which are here.

use trellis_ledger::{Advice, Hash, Value};
use trellis_quorum::{NodeId, NodeSet};

/// How many leaders, of the slots that have yet to begin, are sent batches directly and told who holds them.
pub(crate) const COMING_LEADERS: usize = 3;

/// A leader that is about to choose batches for a slot, or has just done so.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub slot: u64,
    pub leader: NodeId,
    /// When we got its nomination for the first round. A batch that comes much later has kept our vote waiting.
    pub nominated_ms: Option<u64>,
}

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
    /// Only a batch that has arrived after this may be listed early. An older one would have been acknowledged by now.
    pub early_after_ms: u64,
    /// Until then, a proposal that would be empty waits for the checks that are under way.
    pub latest_ms: u64,
    pub advice: Advice,
    /// For the value to name, unless its ledger changes the trust map.
    pub earlier_outcome: Option<Hash>,
}

/// Each concerns an open slot. What arrives for a later slot is reported when that opens.
#[allow(clippy::large_enum_variant, reason = "a few live for one turn")]
pub(crate) enum BodyEvent {
    /// A value with its proposer's good signature has arrived, perhaps ahead of the rest of its body. The same value
    /// may be reported more than once.
    Proposed { value: Value, arrived_ms: u64 },
    /// The whole body is here, is valid, and will be synced before anything leaves this node. Its close time has not
    /// been compared with any clock. It always follows the `Proposed` of the same value.
    Available {
        slot: u64,
        hash: Hash,
        /// When the last of the batches came that are of its proposer's own firm.
        supplied_ms: u64,
    },
    /// Its payments' signatures have been checked, so it could be applied at once. It always follows `Available`.
    Checked { slot: u64, hash: Hash },
    /// The value names the outcome of its ledger if that changes the trust map, and otherwise an
    /// ordinary one. It always follows `Available`.
    RightOutcome { slot: u64, hash: Hash },
}
