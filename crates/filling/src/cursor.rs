//! How far the tables have been filled, and what they must then have.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::rows::Head;
use trellis_ledger::AssetId;

/// A part's indexes take about 1 GB, so they stay in memory while it is written. That is 20 minutes at 20,000 deals a second.
const ENTRIES_IN_A_PART: u64 = if cfg!(test) { 4 } else { 1 << 25 };

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// `None` before the first fill.
    pub head: Option<Head>,
    pub(crate) fills: u64,
    /// A fill that only moves the head has none.
    pub(crate) blocks: u64,
    /// Of all blocks, in their order.
    pub(crate) checksum: u128,
    pub(crate) entries: u64,
    pub(crate) payments: u64,
    /// Of balances.
    pub(crate) versions: u64,
    /// Of holdings. A day that comes after a later one is not counted.
    pub(crate) days: u64,
    pub(crate) newest_days: BTreeMap<AssetId, u64>,
}

impl Cursor {
    /// The partition that the next fill's history goes to.
    pub(crate) fn part(&self) -> u64 {
        self.entries / ENTRIES_IN_A_PART
    }

    pub(crate) fn count_day(&mut self, day: u64, asset: AssetId) {
        if self.newest_days.get(&asset) < Some(&day) {
            self.newest_days.insert(asset, day);
            self.days += 1;
        }
    }

    pub(crate) fn ledger(&self) -> u64 {
        self.head.as_ref().map_or(0, |it| it.last.sequence)
    }
}
