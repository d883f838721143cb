//! What consensus reports about the open slot, for the components that time their work by it.

use trellis_quorum::NodeId;

#[derive(Clone, Copy)]
pub(crate) struct SlotProgress {
    /// When its first leader should propose.
    pub due_ms: u64,
    /// Whether it is decided and we hold the body, so that it needs nothing more from the network.
    pub is_decided: bool,
}

/// The proposal that a batch cut now should try to get into.
#[derive(Clone, Copy)]
pub(crate) struct NextProposal {
    pub due_ms: u64,
    pub first_leader: NodeId,
    /// Who proposes if the first leader fails. In a network of one validator it is the same node.
    pub second_leader: NodeId,
    /// Whether a valid proposal has arrived already, so that it is too late for this slot.
    pub has_arrived: bool,
}
