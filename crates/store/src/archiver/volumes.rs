//! Moving headers to the archive.
//!
//! All that the folder has for each ledger, apart from the log, is in three files for each *volume* of 65,536 ledgers:
//! their headers, the places of their seals, and their part of the catalog. The three are dropped together, and the node
//! keeps only the volume's last header, against which it checks what the archive gives back.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use trellis_ledger::Header;
use trellis_replica::{History, StorageError};

use crate::Name;
use crate::archive::{Archive, Entry, Volume};
use crate::gaps::Gaps;
use crate::shared_store::SharedStore;

pub(super) struct Volumes<'a> {
    pub shared: &'a SharedStore,
    pub archive: &'a dyn Archive,
}

impl Volumes<'_> {
    fn ledgers_of(&self, number: u64) -> RangeInclusive<u64> {
        let span = self.shared.options.volume_ledgers;
        (number * span).max(1)..=(number + 1) * span - 1
    }

    /// The numbers of the volumes that have files, and get no more ledgers.
    pub fn finished(&self) -> Result<BTreeSet<u64>, StorageError> {
        let numbers = (self.shared.files.list()?.into_iter()).filter_map(|name| match name {
            Name::LedgerIndex(number) | Name::SealIndex(number) | Name::Catalog(number) => {
                Some(number)
            }
            _ => None,
        });
        let current = self.shared.tip() / self.shared.options.volume_ledgers;
        Ok(numbers.filter(|number| *number < current).collect())
    }

    fn oldest_segment(&self) -> Result<u32, StorageError> {
        let oldest = (self.shared.files.list()?.into_iter()).find_map(|name| match name {
            Name::Log(segment) => u32::try_from(segment).ok(),
            _ => None,
        });
        Ok(oldest.unwrap_or(0))
    }

    /// The runs of a volume that are archived, and of which the folder has only the headers.
    pub fn runs_out_of_the_log(
        &self,
        number: u64,
    ) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
        let (shared, oldest, mut runs) = (self.shared, self.oldest_segment()?, Vec::new());
        // Skipped ledgers are appended newest first, so either end may be the last to go.
        let has_left = |sequence| {
            let entry = shared.index.ledgers.get(sequence)?;
            Ok::<_, StorageError>(entry.is_some_and(|it| it.place.start.segment < oldest))
        };
        let present = shared.gaps.lock().present_in(self.ledgers_of(number));
        for run in present {
            if has_left(*run.start())?
                && has_left(*run.end())?
                && run.clone().all(|it| shared.catalog.bundle_of(it).is_some())
            {
                runs.push(run);
            }
        }
        Ok(runs)
    }

    /// Returns once the archive has given the headers back. `None` if one is damaged here, and is being repaired.
    pub fn put_headers(&self, run: RangeInclusive<u64>) -> Result<Option<Volume>, StorageError> {
        let headers = run.clone().map(|sequence| self.shared.header(sequence));
        let headers = headers
            .collect::<Result<Option<Vec<Header>>, _>>()?
            .unwrap_or_default();
        let volume = headers.last().map(|last| Volume {
            first: *run.start(),
            last: last.clone(),
        });
        let Some(volume) = volume.filter(|it| it.has(&headers)) else {
            return Ok(None);
        };
        if volume.get(self.archive)?.is_none() {
            volume.put(self.archive, &headers)?;
        }
        Ok(Some(volume))
    }

    /// What a folder would know of the ledgers up to `last` had it pruned them all. The archive gets their headers here.
    /// `None` if one is damaged, or its ledger is not archived, as when it has only just filled a gap.
    pub fn as_if_pruned_to(&self, last: u64) -> Result<Option<Gaps>, StorageError> {
        let (listed, mut gaps) = (
            Volume::list_names(self.archive)?,
            self.shared.gaps.lock().clone(),
        );
        if !(self.shared.catalog.unarchived(last, gaps.absent())).is_empty() {
            return Ok(None);
        }
        gaps.truncate(last);
        let span = self.shared.options.volume_ledgers;
        for present in gaps.present_in(1..=last) {
            for number in present.start() / span..=present.end() / span {
                let (first, last) = self.ledgers_of(number).into_inner();
                let (first, last) = (first.max(*present.start()), last.min(*present.end()));
                let known = self.shared.header(last)?.map(|last| Volume { first, last });
                let volume = match known.filter(|it| listed.contains(&it.name())) {
                    Some(volume) => Some(volume),
                    None => self.put_headers(first..=last)?,
                };
                let Some(volume) = volume else {
                    return Ok(None);
                };
                gaps.add_pruned(volume);
            }
        }
        Ok(Some(gaps))
    }

    /// If neither the log nor any start needs the files of this volume, the pruned runs whose headers they have.
    pub fn in_needless_files(&self, number: u64) -> Result<Option<Vec<Volume>>, StorageError> {
        let (shared, ledgers) = (self.shared, self.ledgers_of(number));
        let (settled, gaps) = (shared.horizons.settled_gaps(), shared.gaps.lock().clone());
        let is_absent = |gaps: &Gaps| gaps.present_in(ledgers.clone()).is_empty();
        if !is_absent(&settled)
            || !is_absent(&gaps)
            || shared.index.reaches(number, self.oldest_segment()?)?
        {
            return Ok(None);
        }
        let pruned = gaps
            .pruned()
            .iter()
            .filter(|it| ledgers.contains(&it.first));
        Ok(Some(pruned.cloned().collect()))
    }

    pub fn remove_files(&self, number: u64) -> Result<(), StorageError> {
        tracing::debug!("removing volume {number}, whose headers are in the archive");
        self.shared.index.ledgers.remove(number)?;
        self.shared.index.seals.remove(number)?;
        self.shared.catalog.forget_volume(number)
    }

    /// Finds the ledgers of a pruned volume again, in the log or in the archive's bundles, from the last backward, and
    /// returns their headers. A header alone does not count, since its ledger would then pass for archived.
    pub fn gather_headers(&self, volume: &Volume) -> Result<Option<Vec<Header>>, StorageError> {
        let (shared, mut headers, mut hash) = (self.shared, Vec::new(), volume.last.hash());
        for sequence in volume.ledgers().rev() {
            let entry = shared.index.ledgers.get(sequence)?;
            let own = entry.map_or(Ok(None), |entry| shared.reader.ledger(&entry))?;
            let look = |entry: &Entry| entry.ledger.header.clone();
            let header = match own.filter(|ledger| ledger.header.hash() == hash) {
                Some(ledger) => Some(ledger.header),
                None => shared.bundles.find(self.archive, sequence, hash, look)?,
            };
            let Some(header) = header else {
                return Ok(None);
            };
            hash = header.parent;
            headers.push(header);
        }
        headers.reverse();
        Ok(Some(headers))
    }
}
