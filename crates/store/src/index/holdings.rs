//! What an owner holds: its first outputs, with its postings applied in order.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use trellis_ledger::{AssetId, PublicKey};

use super::entries::Posting;
use super::keys::When;

/// The cache forgets the owners that were asked about longest ago, to stay within both.
const MAX_CACHED_OWNERS: usize = 1_024;
const MAX_CACHED_OUTPUTS: usize = 1_000_000;

/// An owner's unspent outputs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings(BTreeMap<u64, (AssetId, u64)>);

impl Holdings {
    /// Number, asset and amount, by rising number.
    pub fn from(&self, number: u64) -> impl Iterator<Item = (u64, AssetId, u64)> {
        self.0
            .range(number..)
            .map(|(number, (asset, amount))| (*number, *asset, *amount))
    }

    /// For each asset held, the total and the count of outputs.
    pub fn balances(&self) -> BTreeMap<AssetId, (u64, u64)> {
        let mut balances = BTreeMap::<AssetId, (u64, u64)>::new();
        for (asset, amount) in self.0.values() {
            let (total, count) = balances.entry(*asset).or_default();
            // No sum of unspent outputs exceeds its asset's supply.
            (*total, *count) = (total.saturating_add(*amount), *count + 1);
        }
        balances
    }

    /// Gives the asset and amount of each of the owner's outputs that the posting spends.
    pub(super) fn apply(&mut self, posting: &Posting) -> Vec<(AssetId, u64)> {
        let spent = posting
            .inputs
            .iter()
            .filter_map(|input| self.0.remove(input))
            .collect();
        self.0.extend(
            posting
                .outputs
                .iter()
                .map(|(number, asset, amount)| (*number, (*asset, *amount))),
        );
        spent
    }
}

/// A busy wallet asks again and again, and then only its newest postings need reading.
#[derive(Default)]
pub(super) struct HoldingsCache(Mutex<VecDeque<(PublicKey, When, Holdings)>>);

impl HoldingsCache {
    /// The owner's holdings after some ledger no later than `latest`.
    pub fn take(&self, owner: &PublicKey, latest: u64) -> Option<(When, Holdings)> {
        let mut cached = self.0.lock();
        let place = cached
            .iter()
            .position(|(key, when, _)| key == owner && when.ledger <= latest)?;
        cached
            .remove(place)
            .map(|(_, when, holdings)| (when, holdings))
    }

    pub fn put(&self, owner: PublicKey, when: When, holdings: Holdings) {
        let mut cached = self.0.lock();
        cached.retain(|(key, ..)| *key != owner);
        cached.push_front((owner, when, holdings));
        let mut outputs = 0;
        let fitting = cached
            .iter()
            .take(MAX_CACHED_OWNERS)
            .take_while(|(.., holdings)| {
                outputs += holdings.0.len();
                outputs <= MAX_CACHED_OUTPUTS
            });
        let fitting = fitting.count();
        cached.truncate(fitting);
    }
}
