//! What decides whether a segment of the log may leave the folder, and what must stay when it does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use trellis_ledger::Seal;
use trellis_replica::StorageError;

use crate::Name;
use crate::disk::Files;
use crate::gaps::Gaps;

/// What a durable checkpoint shows: the segments below its tail hold no ledger but those that it names.
#[derive(Clone)]
pub(crate) struct Horizon {
    pub segment: u32,
    /// Those up to this one...
    pub last: u64,
    /// ...apart from these, which the node did not have at the time.
    pub gaps: Gaps,
}

#[derive(Default)]
pub(crate) struct Horizons {
    /// That of the newest checkpoint. It does not count yet, since a start may have to fall back on the one before.
    newest: Mutex<Option<Horizon>>,
    /// The gaps of the checkpoint before it. No start from now on expects a header that they say is absent.
    settled_gaps: Mutex<Gaps>,
    /// The first of this run for each segment, oldest first.
    earlier: Mutex<VecDeque<Horizon>>,
}

impl Horizons {
    pub fn add(&self, horizon: Horizon) {
        let (previous, mut earlier) = (self.newest.lock().replace(horizon), self.earlier.lock());
        if let Some(previous) = &previous {
            *self.settled_gaps.lock() = previous.gaps.clone();
        }
        let is_further = |it: &Horizon| earlier.back().is_none_or(|last| last.segment < it.segment);
        let further = previous.filter(is_further);
        earlier.extend(further);
    }

    pub fn settled_gaps(&self) -> Gaps {
        self.settled_gaps.lock().clone()
    }

    /// The oldest that is past `segment`, which must be the oldest in the folder.
    pub fn past(&self, segment: u64) -> Option<Horizon> {
        let mut earlier = self.earlier.lock();
        earlier.retain(|horizon| u64::from(horizon.segment) > segment);
        earlier.front().cloned()
    }
}

/// What maintenance and pruning tell each other about the room in the folder.
#[derive(Default)]
pub(crate) struct Room {
    /// How many of the outputs that can be packed are unspent, as of the last checkpoint.
    pub unspent_outputs: AtomicU64,
    /// Pruning has freed less than it was asked to, so the next compaction packs more tightly.
    pub is_short: AtomicBool,
    /// The same, but it stays set until pruning has freed enough.
    pub is_over_budget: AtomicBool,
}

/// The seals on pruned ledgers that changed the trust map. They go on arriving long after their ledger was archived, and
/// whoever comes from an old map needs them even while the archive is down.
pub(crate) struct KeptSeals(Mutex<BTreeMap<u64, Vec<Seal>>>);

impl KeptSeals {
    pub fn load(files: &Files) -> Result<KeptSeals, StorageError> {
        Ok(KeptSeals(Mutex::new(
            files.load(Name::KeptSeals)?.unwrap_or_default(),
        )))
    }

    pub fn on(&self, sequence: u64) -> Vec<Seal> {
        self.0.lock().get(&sequence).cloned().unwrap_or_default()
    }

    pub fn save(&self, files: &Files, seals: BTreeMap<u64, Vec<Seal>>) -> Result<(), StorageError> {
        if seals != *self.0.lock() {
            files.save(Name::KeptSeals, &seals)?;
            *self.0.lock() = seals;
        }
        Ok(())
    }
}
