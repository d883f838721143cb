//! What an owner holds: its first outputs, with its postings applied in order.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BinaryHeap};

use hashlink::LruCache;
use parking_lot::Mutex;
use trellis_ledger::{AssetId, PublicKey};

use super::entries::{OwnedOutput, Posting};
use super::keys::When;

/// The cache forgets the owners that were asked about longest ago, to stay within both. An output takes 24 bytes.
const MAX_CACHED_OWNERS: usize = 1_024;
const MAX_CACHED_OUTPUTS: usize = 4_000_000;

/// An owner's unspent outputs.
///
/// Strangers can send an owner millions, so they are kept in an array, which is quick to build and to scan.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// By rising number. Spent ones are removed in bulk, once they are half of all.
    outputs: Vec<Held>,
    spent: usize,
}

#[derive(Clone, Copy, Debug)]
struct Held {
    number: u64,
    amount: u64,
    asset: AssetId,
    is_spent: bool,
}

/// An output's place in the order by size: larger amounts first, and equal ones by rising number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BySize {
    pub amount: u64,
    pub number: u64,
}

impl Ord for BySize {
    fn cmp(&self, other: &BySize) -> Ordering {
        (other.amount, self.number).cmp(&(self.amount, other.number))
    }
}

impl PartialOrd for BySize {
    fn partial_cmp(&self, other: &BySize) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A page of the order by size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Largest {
    pub outputs: Vec<BySize>,
    /// The total of the outputs that come after the page.
    pub remaining: u64,
}

/// What an owner holds of one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    pub amount: u64,
    pub outputs: u64,
}

impl Held {
    fn output(&self) -> OwnedOutput {
        OwnedOutput {
            number: self.number,
            asset: self.asset,
            amount: self.amount,
        }
    }
}

impl Holdings {
    /// The outputs from `number` on, by rising number.
    pub fn from(&self, number: u64) -> impl Iterator<Item = OwnedOutput> {
        let first = self.outputs.partition_point(|held| held.number < number);
        let unspent = self.outputs[first..].iter().filter(|held| !held.is_spent);
        unspent.map(Held::output)
    }

    /// The `limit` largest outputs of `asset` among those that come after `after`.
    pub fn largest(&self, asset: AssetId, after: Option<BySize>, limit: usize) -> Largest {
        // The heap's top is the last in the order, and so the one to give up for a larger output.
        let (mut page, mut remaining) = (BinaryHeap::<BySize>::new(), 0u64);
        for OwnedOutput { number, amount, .. } in self.from(0).filter(|held| held.asset == asset) {
            let mut output = BySize { amount, number };
            if after.is_some_and(|after| output <= after) {
                continue;
            }
            if page.len() < limit {
                page.push(output);
                continue;
            }
            if let Some(mut last) = page.peek_mut().filter(|last| output < **last) {
                std::mem::swap(&mut *last, &mut output);
            }
            remaining = remaining.saturating_add(output.amount);
        }
        Largest {
            outputs: page.into_sorted_vec(),
            remaining,
        }
    }

    pub fn balances(&self) -> BTreeMap<AssetId, Balance> {
        let mut balances = BTreeMap::<AssetId, Balance>::new();
        for output in self.from(0) {
            let balance = balances.entry(output.asset).or_default();
            // No sum of unspent outputs exceeds its asset's supply.
            balance.amount = balance.amount.saturating_add(output.amount);
            balance.outputs += 1;
        }
        balances
    }

    /// Returns the owner's outputs that the posting spends.
    pub(super) fn apply(&mut self, posting: &Posting) -> Vec<OwnedOutput> {
        let inputs = posting.inputs.iter();
        let spent = inputs.filter_map(|input| self.spend(*input)).collect();
        if self.spent > self.outputs.len() / 2 {
            self.outputs.retain(|held| !held.is_spent);
            self.outputs.shrink_to_fit();
            self.spent = 0;
        }
        // Postings come in the ledgers' order, so their outputs' numbers rise.
        let created = posting.outputs.iter().map(
            |&OwnedOutput {
                 number,
                 asset,
                 amount,
             }| Held {
                number,
                amount,
                asset,
                is_spent: false,
            },
        );
        self.outputs.extend(created);
        spent
    }

    /// `None` if the output is not the owner's.
    fn spend(&mut self, number: u64) -> Option<OwnedOutput> {
        let place = self
            .outputs
            .binary_search_by_key(&number, |held| held.number);
        let held = &mut self.outputs[place.ok()?];
        held.is_spent = true;
        self.spent += 1;
        Some(held.output())
    }
}

/// A busy wallet asks again and again, and then only its newest postings need reading.
pub(super) struct HoldingsCache(Mutex<LruCache<PublicKey, (When, Holdings)>>);

impl Default for HoldingsCache {
    fn default() -> HoldingsCache {
        HoldingsCache(Mutex::new(LruCache::new(MAX_CACHED_OWNERS)))
    }
}

impl HoldingsCache {
    /// The owner's holdings after some ledger no later than `latest`.
    pub fn take(&self, owner: &PublicKey, latest: u64) -> Option<(When, Holdings)> {
        let mut cached = self.0.lock();
        (cached.peek(owner)).filter(|(as_of, _)| as_of.ledger <= latest)?;
        cached.remove(owner)
    }

    pub fn put(&self, owner: PublicKey, as_of: When, holdings: Holdings) {
        // An owner that does not fit is left out alone, and takes no older one with it.
        if holdings.outputs.len() > MAX_CACHED_OUTPUTS {
            return;
        }
        let mut cached = self.0.lock();
        cached.insert(owner, (as_of, holdings));
        let mut outputs: usize = cached.iter().map(|(_, (_, it))| it.outputs.len()).sum();
        while outputs > MAX_CACHED_OUTPUTS
            && let Some((_, (_, oldest))) = cached.remove_lru()
        {
            outputs -= oldest.outputs.len();
        }
    }
}
