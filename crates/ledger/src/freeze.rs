//! Freezing: the issuer of an asset that was declared *freezable* can stop an owner from spending it, and let it again.
//!
//! A [`Freeze`] travels in a payment that the issuer signs, so it is ordered, confirmed and proved like any other. It
//! counts from the next payment on, also within one ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AssetId, Domain, Hash, PublicKey};

/// The most owners that can be frozen in one asset. That is 2 MiB to hash in a ledger that changes the list.
pub const MAX_FROZEN_OWNERS: usize = 1 << 16;

const FROZEN: Domain = Domain::new("trellis/frozen");
/// An asset's decimals and whether it is freezable share a byte, of which this is the flag.
const FREEZABLE: u8 = 0x80;

/// An issuer's order about all of an owner's outputs of one asset, those that it receives later included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Freeze {
    pub asset: AssetId,
    pub owner: PublicKey,
    /// `false` thaws. An order that changes nothing is allowed.
    pub frozen: bool,
}

/// Who is frozen in each asset. Assets with nobody are left out, and a copy shares the lists.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Frozen(BTreeMap<AssetId, Arc<Owners>>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Owners {
    keys: BTreeSet<PublicKey>,
    /// Kept until `keys` change.
    #[borsh(skip)]
    hash: OnceLock<Hash>,
}

impl Frozen {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` if nobody is frozen in the asset.
    pub fn owners(&self, asset: AssetId) -> Option<&BTreeSet<PublicKey>> {
        self.0.get(&asset).map(|owners| &owners.keys)
    }

    pub fn contains(&self, asset: AssetId, owner: &PublicKey) -> bool {
        self.owners(asset).is_some_and(|keys| keys.contains(owner))
    }

    pub(crate) fn apply(&mut self, order: Freeze) {
        let owners = Arc::make_mut(self.0.entry(order.asset).or_default());
        match order.frozen {
            true => owners.keys.insert(order.owner),
            false => owners.keys.remove(&order.owner),
        };
        owners.hash.take();
        if owners.keys.is_empty() {
            self.0.remove(&order.asset);
        }
    }

    /// Stands for all who are frozen in one asset.
    pub fn list_hash(owners: &BTreeSet<PublicKey>) -> Hash {
        FROZEN.hash_of(owners)
    }

    /// What the state's hash covers.
    pub(crate) fn hashes(&self) -> BTreeMap<AssetId, Hash> {
        let hash = |owners: &Owners| *owners.hash.get_or_init(|| Frozen::list_hash(&owners.keys));
        let lists = self.0.iter();
        lists
            .map(|(asset, owners)| (*asset, hash(owners)))
            .collect()
    }
}

/// The byte for an asset's decimals and flag. Decimals that are out of range stay so, and never pass for the flag.
pub(crate) fn traits_byte(decimals: u8, freezable: bool) -> u8 {
    decimals.min(!FREEZABLE) | if freezable { FREEZABLE } else { 0 }
}

/// The decimals, and whether the asset is freezable.
pub(crate) fn read_traits(reader: &mut impl io::Read) -> io::Result<(u8, bool)> {
    let byte = u8::deserialize_reader(reader)?;
    Ok((byte & !FREEZABLE, byte & FREEZABLE != 0))
}
