//! What consensus reports about the open slots, for the components that time their work by it.

/// Of the slot after the tip.
#[derive(Clone, Copy)]
pub(crate) struct SlotProgress {
    /// When its first leader should propose.
    pub due_ms: u64,
    /// Whether it is decided and we hold the body, so that it needs nothing more from the network.
    pub is_decided: bool,
    /// Whether a quorum has decided it, and only the body is missing.
    pub lacks_only_body: bool,
    /// Whether we hold its commit certificate, and a peer has closed it. It is worked out only after a loss of memory.
    pub is_closed_elsewhere: bool,
}

/// How fast slots have lately gone.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// From a slot's start to its decision.
    pub latency_ms: u64,
    /// From one slot to the next.
    pub interval_ms: u64,
    /// To the voters that we need. Pings do not queue behind batches.
    pub round_trip_ms: u64,
    /// When batches last queued on their way to us.
    pub links_full_ms: Option<u64>,
}

/// What a lane times its batches by.
pub(crate) struct Forecast {
    /// When a batch must leave for each coming leader to have checked it in time. There are none while the network rests, and
    /// while the window is full.
    pub leave_ms: Vec<u64>,
    /// The usual time between two of them.
    pub interval_ms: u64,
    /// Whether leaders are waiting for a batch before they propose.
    pub is_resting: bool,
}
