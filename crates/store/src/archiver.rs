//! Copying history to the archive, and removing from the folder what the archive has given back.
//!
//! This is apart from maintenance, so that an archive that is slow or down holds up no checkpoint.

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_ledger::{Batch, encode};
use trellis_replica::{History, MapHistory, StorageError, is_read_at_start};

use crate::Name;
use crate::archive::{
    Archive, Bundle, BundleId, Entry, FOLDER_LEDGERS, GENESIS, README, README_TEXT, Unfinished,
    genesis_chunk_name, get, put_and_verify, unreachable,
};
use crate::pruning::Horizon;
use crate::shared_store::SharedStore;

/// A bundle takes no further ledger once it has about this much. One is read whole to get at any ledger in it.
const FULL_BUNDLE_BYTES: usize = 16 << 20;

/// Run it from one thread, and let its last call end before the folder is opened again.
pub struct Archiver {
    shared: Arc<SharedStore>,
    archive: Arc<dyn Archive>,
    /// The next chunk of the genesis to copy. `None` once the archive has all of the genesis.
    next_chunk: Option<u64>,
}

impl Archiver {
    pub(crate) fn new(shared: &Arc<SharedStore>) -> Option<Archiver> {
        Some(Archiver {
            archive: shared.options.archive.clone()?,
            shared: shared.clone(),
            next_chunk: Some(0),
        })
    }

    /// How many of the ledgers that the node holds are not in the archive.
    pub fn unarchived_ledgers(&self) -> u64 {
        let runs = self.unarchived(self.shared.tip());
        runs.iter().map(|run| run.end() - run.start() + 1).sum()
    }

    fn unarchived(&self, last: u64) -> Vec<RangeInclusive<u64>> {
        self.shared
            .catalog
            .unarchived(last.min(self.shared.tip()), &self.shared.gaps())
    }

    /// Archives one more object, with no ledger after `last`. Returns whether there was one.
    pub fn archive_next(&mut self, last: u64) -> Result<bool, StorageError> {
        if let Some(index) = self.next_chunk {
            return self.archive_genesis(index);
        }
        // A run that begins with a damaged ledger must wait for its repair, but need not hold up the others.
        for run in self.unarchived(last) {
            let bundle = match self.find_bundle(*run.start())? {
                Some(found) => Some(found),
                None => self.put_bundle(run.clone())?,
            };
            if let Some(bundle) = bundle {
                let ledgers = *run.start()..=bundle.last.min(*run.end());
                return self.shared.catalog.add(ledgers, bundle).map(|()| true);
            }
        }
        Ok(false)
    }

    /// For a node that has stopped: archives all its ledgers, and what it held for the slots after them.
    pub fn finish(&mut self, unfinished: &Unfinished) -> Result<(), StorageError> {
        while self.archive_next(u64::MAX)? {}
        self.shared.catalog.sync()?;
        match self.unarchived_ledgers() {
            0 => unfinished.put(&*self.archive, self.shared.tip()),
            count => Err(StorageError::Damaged(format!(
                "one of {count} ledgers that are not archived"
            ))),
        }
    }

    /// The document goes last, so an archive that has it has all the first outputs.
    fn archive_genesis(&mut self, index: u64) -> Result<bool, StorageError> {
        let (archive, genesis) = (&*self.archive, &self.shared.genesis);
        if index == 0 {
            match get(archive, GENESIS)? {
                Some(found) if found == encode(&**genesis) => {
                    self.next_chunk = None;
                    return Ok(true);
                }
                Some(_) => {
                    return Err(unreachable(
                        GENESIS,
                        "it is damaged, or is another network's",
                    ));
                }
                None => put_and_verify(archive, README, README_TEXT.as_bytes())?,
            }
        }
        if index == genesis.chunks.len() as u64 {
            put_and_verify(archive, GENESIS, &encode(&**genesis))?;
            self.next_chunk = None;
        } else if let Some(outputs) = self.shared.genesis_chunk(index)? {
            put_and_verify(archive, &genesis_chunk_name(index), &outputs)?;
            self.next_chunk = Some(index + 1);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// A sound bundle with this ledger that is there already: a colleague's, or ours from before a crash or a lost disk.
    fn find_bundle(&self, sequence: u64) -> Result<Option<BundleId>, StorageError> {
        let mut listed = BundleId::list_near(&*self.archive, sequence)?;
        listed.retain(|id| id.contains(sequence));
        listed.sort_by_key(|id| id.last);
        for id in listed.into_iter().rev() {
            if let Some(ours) = self.shared.header(id.last)?
                && let Some(bundle) = Bundle::get(&*self.archive, id)?
                && bundle
                    .entry(id.last)
                    .is_some_and(|it| it.ledger.header == ours)
            {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// With as many ledgers from the start of `run` as fit and can be read.
    fn put_bundle(&self, run: RangeInclusive<u64>) -> Result<Option<BundleId>, StorageError> {
        let folder = run.start() / FOLDER_LEDGERS;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for sequence in run.take_while(|sequence| sequence / FOLDER_LEDGERS == folder) {
            let Some(ledger) = self.shared.ledger(sequence)? else {
                break;
            };
            let seals = self.shared.seals_at_hand(sequence)?;
            bytes +=
                ledger.batches.iter().map(Batch::size).sum::<usize>() + size_of_val(&seals[..]);
            entries.push(Entry { ledger, seals });
            if bytes >= FULL_BUNDLE_BYTES {
                break;
            }
        }
        let some = (!entries.is_empty()).then(|| Bundle::put(&*self.archive, &entries));
        some.transpose()
    }

    /// Removes the oldest segments of the log until `bytes` are freed, or the next one is still needed. Returns how much
    /// it freed.
    pub fn prune(&self, bytes: u64) -> Result<u64, StorageError> {
        let (files, mut freed) = (&self.shared.files, 0);
        for name in files.list()? {
            let Name::Log(segment) = name else { continue };
            let horizon = self.shared.horizons.past(segment).filter(|_| freed < bytes);
            if !horizon.map_or(Ok(false), |horizon| self.prepare_to_prune(&horizon))? {
                break;
            }
            freed += files.open(name)?.map_or(Ok(0), |file| file.size())?;
            files.remove(name)?;
            tracing::debug!("removed {name}, whose ledgers are in the archive");
        }
        Ok(freed)
    }

    /// Returns whether the segments below the horizon can go.
    fn prepare_to_prune(&self, Horizon { last, gaps, .. }: &Horizon) -> Result<bool, StorageError> {
        let shared = &self.shared;
        // A start must not depend on the archive.
        if !shared.catalog.unarchived(*last, gaps).is_empty() || is_read_at_start(&**shared, *last)?
        {
            return Ok(false);
        }
        let Some(changes) = MapHistory::new(shared.clone()).all_up_to(shared.tip())? else {
            return Ok(false);
        };
        let sequences = changes.iter().map(|(header, _)| header.sequence);
        let seals = sequences.map(|sequence| Ok((sequence, shared.seals_at_hand(sequence)?)));
        shared
            .kept_seals
            .save(&shared.files, seals.collect::<Result<_, _>>()?)?;
        shared.catalog.sync()?;
        shared.files.sync_names().map(|()| true)
    }
}
