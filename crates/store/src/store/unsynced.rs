//! What has been appended, and that readers may not see yet.

use std::collections::BTreeMap;

use trellis_ledger::{MapChanges, State};
use trellis_replica::WriteNumber;

use crate::checkpoint::Checkpoint;
use crate::log::{LedgerEntry, Place, Position};

/// What is in the log, and hidden from readers until its write is published.
#[derive(Default)]
pub(crate) struct Unsynced {
    pub ledgers: Vec<LedgerEntry>,
    pub seals: BTreeMap<u64, Place>,
    /// Those of the tip, if it has moved.
    pub map_changes: Option<MapChanges>,
    pub snapshot: Option<Box<State>>,
    pub checkpoint: Option<Box<Checkpoint>>,
}

/// A write that syncs the log, with how the store stood when it was handed over.
pub(crate) struct InFlight {
    pub number: WriteNumber,
    pub content: Unsynced,
    pub tip: u64,
    pub output_count: u64,
    pub log_end: Position,
}
