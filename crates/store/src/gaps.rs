//! The runs of ledgers that a snapshot let the node skip, and that it has yet to fetch.
//!
//! A gap is filled from its end, since each header gives the hash of the one before it.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_ledger::{Hash, Header};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub first: u64,
    pub last: u64,
    /// The hash of the header of `last`.
    pub last_hash: Hash,
    /// The header of the snapshot, which `last` began at.
    pub snapshot: Header,
}

/// Oldest first.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gaps(Vec<Gap>);

impl Gaps {
    /// The node goes from ledger `tip` straight to `snapshot`.
    pub fn add(&mut self, tip: u64, snapshot: &Header) {
        self.0.push(Gap {
            first: tip + 1,
            last: snapshot.sequence,
            last_hash: snapshot.hash(),
            snapshot: snapshot.clone(),
        });
    }

    pub fn containing(&self, sequence: u64) -> Option<&Gap> {
        let contains = |gap: &&Gap| (gap.first..=gap.last).contains(&sequence);
        self.0.iter().find(contains)
    }

    pub fn all(&self) -> &[Gap] {
        &self.0
    }

    pub fn ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.0.iter().map(|gap| gap.first..=gap.last).collect()
    }

    /// The log now holds this ledger. Returns whether it was the last of a gap, which is then shorter.
    pub fn fill(&mut self, header: &Header) -> bool {
        let ends_with_it =
            |gap: &&mut Gap| gap.last == header.sequence && gap.last_hash == header.hash();
        let Some(gap) = self.0.iter_mut().find(ends_with_it) else {
            return false;
        };
        (gap.last, gap.last_hash) = (header.sequence - 1, header.parent);
        self.0.retain(|gap| gap.first <= gap.last);
        true
    }
}
