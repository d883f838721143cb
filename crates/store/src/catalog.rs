//! A store's own record of which ledgers its archive has given back, and in which bundles they are.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use trellis_replica::StorageError;

use crate::Name;
use crate::archive::BundleId;
use crate::disk::Files;
use crate::log::Table;

const RECORD_BYTES: usize = 8 + 8 + 48 + 1;

/// Bundles may overlap, but the ranges that the catalog relies on each for do not.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Record {
    first: u64,
    last: u64,
    bundle: BundleId,
    /// The archive has since failed to give it back.
    is_lost: bool,
}

pub(crate) struct Catalog {
    /// `None` for a folder that has never had an archive.
    file: Option<Table<Record>>,
    /// By their first ledger, each with its place in the file.
    records: Mutex<BTreeMap<u64, (u64, Record)>>,
}

impl Catalog {
    /// A damaged record is left out. Its ledgers then count as not archived, and are looked for in the archive again.
    pub fn open(files: &Files, has_archive: bool) -> Result<Catalog, StorageError> {
        let handle = match has_archive {
            true => Some(files.open_or_create(Name::Catalog)?),
            false => files.open(Name::Catalog)?,
        };
        let (file, mut records) = (
            handle.map(|it| Table::<Record>::new(it, RECORD_BYTES)),
            BTreeMap::new(),
        );
        if let Some(file) = &file {
            for place in 0..file.extent()? {
                let record = file.get(place)?.filter(|record| !record.is_lost);
                records.extend(record.map(|record| (record.first, (place, record))));
            }
        }
        Ok(Catalog {
            file,
            records: Mutex::new(records),
        })
    }

    pub fn bundle_of(&self, sequence: u64) -> Option<BundleId> {
        let records = self.records.lock();
        let (_, (_, record)) = records.range(..=sequence).next_back()?;
        (sequence <= record.last).then_some(record.bundle)
    }

    /// `ledgers` are in `bundle`, and not yet in the catalog. It is durable only after [`Catalog::sync`].
    pub fn add(&self, ledgers: RangeInclusive<u64>, bundle: BundleId) -> Result<(), StorageError> {
        let (first, last) = ledgers.into_inner();
        let record = Record {
            first,
            last,
            bundle,
            is_lost: false,
        };
        if let Some(file) = &self.file {
            let place = file.extent()?;
            file.put(place, &record)?;
            self.records.lock().insert(first, (place, record));
        }
        Ok(())
    }

    /// Forgets the bundle of this ledger.
    pub fn forget(&self, sequence: u64) -> Result<(), StorageError> {
        let mut records = self.records.lock();
        let found = records
            .range(..=sequence)
            .next_back()
            .map(|(_, found)| *found);
        if let Some((file, (place, record))) = self.file.as_ref().zip(found)
            && sequence <= record.last
        {
            records.remove(&record.first);
            file.put(
                place,
                &Record {
                    is_lost: true,
                    ..record
                },
            )?;
        }
        Ok(())
    }

    /// Durably, since it is about to be filled for another archive.
    pub fn forget_all(&self) -> Result<(), StorageError> {
        let firsts: Vec<u64> = self.records.lock().keys().copied().collect();
        firsts
            .into_iter()
            .try_for_each(|first| self.forget(first))?;
        self.sync()
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.file.as_ref().map_or(Ok(()), Table::sync)
    }

    /// The runs of ledgers up to `last` that are neither in the catalog nor in `gaps`, oldest first.
    pub fn unarchived(&self, last: u64, gaps: &[RangeInclusive<u64>]) -> Vec<RangeInclusive<u64>> {
        let mut taken = gaps.to_vec();
        taken.extend(
            self.records
                .lock()
                .values()
                .map(|(_, it)| it.first..=it.last),
        );
        taken.sort_by_key(|range| *range.start());
        let (mut runs, mut next) = (Vec::new(), 1);
        for range in taken {
            runs.push(next..=last.min(range.start() - 1));
            runs.pop_if(|run| run.is_empty());
            next = next.max(range.end() + 1);
        }
        runs.extend((next <= last).then_some(next..=last));
        runs
    }
}
