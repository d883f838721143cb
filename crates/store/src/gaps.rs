//! The runs of ledgers whose headers are not in the folder. Each is known by the hash of its last header, since each
//! header gives the hash of the one before it.
//!
//! A *gap* is a run that a snapshot let the node skip. It is filled from its end, by peers. A *pruned volume* is one that
//! has left the folder, and is read from the archive.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Hash, Header};

use crate::archive::Volume;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub first: u64,
    pub last: u64,
    /// The hash of the header of `last`.
    pub last_hash: Hash,
    /// The header that `last` began at, which is a snapshot's unless the archive lost a volume.
    pub snapshot: Header,
}

/// Both lists are oldest first, and no two runs overlap.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gaps {
    gaps: Vec<Gap>,
    /// Copies share the list, which gets 20 volumes a day at 15 ledgers a second.
    pruned: Arc<Vec<Volume>>,
}

impl Gaps {
    /// The node goes from ledger `tip` straight to `snapshot`.
    pub fn add(&mut self, tip: u64, snapshot: &Header) {
        self.gaps.push(Gap {
            first: tip + 1,
            last: snapshot.sequence,
            last_hash: snapshot.hash(),
            snapshot: snapshot.clone(),
        });
        self.gaps.sort_by_key(|gap| gap.first);
    }

    pub fn containing(&self, sequence: u64) -> Option<&Gap> {
        let contains = |gap: &&Gap| (gap.first..=gap.last).contains(&sequence);
        self.gaps.iter().find(contains)
    }

    pub fn all(&self) -> &[Gap] {
        &self.gaps
    }

    pub fn ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.gaps.iter().map(|gap| gap.first..=gap.last).collect()
    }

    /// The log now holds this ledger. Returns whether it was the last of a gap, which is then shorter.
    pub fn fill(&mut self, header: &Header) -> bool {
        let ends_with_it =
            |gap: &&mut Gap| gap.last == header.sequence && gap.last_hash == header.hash();
        let Some(gap) = self.gaps.iter_mut().find(ends_with_it) else {
            return false;
        };
        (gap.last, gap.last_hash) = (header.sequence - 1, header.parent);
        self.gaps.retain(|gap| gap.first <= gap.last);
        true
    }

    pub fn pruned(&self) -> &[Volume] {
        &self.pruned
    }

    pub fn pruned_with(&self, sequence: u64) -> Option<&Volume> {
        let place = (self.pruned).partition_point(|it| it.last.sequence < sequence);
        self.pruned.get(place).filter(|it| it.first <= sequence)
    }

    pub fn add_pruned(&mut self, volume: Volume) {
        let place = self.pruned.partition_point(|it| it.first < volume.first);
        Arc::make_mut(&mut self.pruned).insert(place, volume);
    }

    /// The archive has lost this pruned volume, so it becomes a gap.
    pub fn lose(&mut self, volume: &Volume) {
        Arc::make_mut(&mut self.pruned).retain(|it| it != volume);
        self.add(volume.first - 1, &volume.last);
    }

    /// Keeps only the runs that end by ledger `last`.
    pub fn truncate(&mut self, last: u64) {
        self.gaps.retain(|gap| gap.last <= last);
        Arc::make_mut(&mut self.pruned).retain(|it| it.last.sequence <= last);
    }

    /// The gaps and the pruned volumes.
    pub fn absent(&self) -> Vec<RangeInclusive<u64>> {
        let pruned = self.pruned.iter().map(Volume::ledgers);
        self.ranges().into_iter().chain(pruned).collect()
    }

    /// The runs of `ledgers` whose headers are in the folder.
    pub fn present_in(&self, ledgers: RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        runs_outside(ledgers, self.absent())
    }
}

/// The runs of `ledgers` that are in none of `taken`, oldest first.
pub(crate) fn runs_outside(
    ledgers: RangeInclusive<u64>,
    mut taken: Vec<RangeInclusive<u64>>,
) -> Vec<RangeInclusive<u64>> {
    taken.sort_by_key(|range| *range.start());
    let (mut runs, (mut next, last)) = (Vec::new(), ledgers.into_inner());
    for range in taken {
        runs.push(next..=last.min(range.start() - 1));
        runs.pop_if(|run| run.is_empty());
        next = next.max(range.end() + 1);
    }
    runs.extend((next <= last).then_some(next..=last));
    runs
}
