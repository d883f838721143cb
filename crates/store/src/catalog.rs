//! A store's own record of which ledgers its archive has given back, and in which bundles they are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use trellis_replica::StorageError;

use crate::Name;
use crate::archive::BundleId;
use crate::disk::Files;
use crate::gaps::runs_outside;
use crate::table::Table;

const RECORD_BYTES: usize = 8 + 8 + 48 + 1;
/// Records are appended to the file of their ledgers' volume. No volume gets this many.
const VOLUME_PLACES: u64 = 1 << 32;

/// Bundles may overlap, but the ranges that the catalog relies on each for do not.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Record {
    first: u64,
    last: u64,
    bundle: BundleId,
    /// The archive has since failed to give it back.
    is_lost: bool,
}

/// It has no records of the volumes that have left the folder. Their bundles are found by listing the archive.
pub(crate) struct Catalog {
    table: Table<Record>,
    volume_ledgers: u64,
    /// By their first ledger, each with its place in the table.
    records: Mutex<BTreeMap<u64, (u64, Record)>>,
}

impl Catalog {
    /// A damaged record is left out. Its ledgers then count as not archived, and are looked for in the archive again.
    pub fn open(files: &Files, volume_ledgers: u64) -> Result<Catalog, StorageError> {
        let table = Table::<Record>::new(files, Name::Catalog, VOLUME_PLACES, RECORD_BYTES);
        let mut records = BTreeMap::new();
        for volume in table.volumes()? {
            table.count_as_unsynced(volume);
            let entries = table.entries_of(volume)?.into_iter();
            let kept = entries.filter(|(_, record)| !record.is_lost);
            records.extend(kept.map(|(place, record)| (record.first, (place, record))));
        }
        Ok(Catalog {
            table,
            volume_ledgers,
            records: Mutex::new(records),
        })
    }

    pub fn bundle_of(&self, sequence: u64) -> Option<BundleId> {
        let records = self.records.lock();
        let (_, (_, record)) = records.range(..=sequence).next_back()?;
        (sequence <= record.last).then_some(record.bundle)
    }

    /// `ledgers` are in `bundle` and in one volume, and not yet in the catalog. It is durable only after [`Catalog::sync`]
    /// and a sync of the folder's names.
    pub fn add(&self, ledgers: RangeInclusive<u64>, bundle: BundleId) -> Result<(), StorageError> {
        let (first, last) = ledgers.into_inner();
        let record = Record {
            first,
            last,
            bundle,
            is_lost: false,
        };
        let place = self.table.extent_of(first / self.volume_ledgers)?;
        self.table.put(place, &record)?;
        self.records.lock().insert(first, (place, record));
        Ok(())
    }

    /// Forgets the bundle of this ledger.
    pub fn forget(&self, sequence: u64) -> Result<(), StorageError> {
        let mut records = self.records.lock();
        let found = records
            .range(..=sequence)
            .next_back()
            .map(|(_, found)| *found);
        if let Some((place, record)) = found
            && sequence <= record.last
        {
            records.remove(&record.first);
            self.table.put(
                place,
                &Record {
                    is_lost: true,
                    ..record
                },
            )?;
        }
        Ok(())
    }

    pub fn runs_in_other_bundles_than(
        &self,
        bundles: &BTreeSet<BundleId>,
    ) -> Vec<RangeInclusive<u64>> {
        let records = self.records.lock();
        let others = records
            .values()
            .filter(|(_, it)| !bundles.contains(&it.bundle));
        others.map(|(_, it)| it.first..=it.last).collect()
    }

    pub fn volumes(&self) -> Result<Vec<u64>, StorageError> {
        self.table.volumes()
    }

    pub fn forget_volume(&self, volume: u64) -> Result<(), StorageError> {
        (self.records.lock()).retain(|first, _| first / self.volume_ledgers != volume);
        self.table.remove(volume)
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.table.sync()
    }

    /// The runs of ledgers up to `last` that are neither in the catalog nor in `others`, oldest first.
    pub fn unarchived(
        &self,
        last: u64,
        others: Vec<RangeInclusive<u64>>,
    ) -> Vec<RangeInclusive<u64>> {
        let mut taken = others;
        taken.extend(
            self.records
                .lock()
                .values()
                .map(|(_, it)| it.first..=it.last),
        );
        runs_outside(1..=last, taken)
    }
}
