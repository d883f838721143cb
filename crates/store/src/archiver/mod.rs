//! Copying history to the archive, and removing from the folder what the archive has given back.
//!
//! This is apart from maintenance, so that an archive that is slow or down holds up no checkpoint.

mod earlier_runs;
mod first_outputs;
mod other_chains;
mod snapshots;
mod stocktaking;
mod volumes;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use trellis_ledger::{Seal, encode};
use trellis_replica::{History, StorageError, is_read_at_start};

use self::earlier_runs::EarlierRuns;
use self::other_chains::{compare_newest, first_to_replace, set_others_aside};
use self::snapshots::SnapshotCopier;
use self::volumes::Volumes;
use crate::Name;
use crate::archive::{
    Archive, Bundle, BundleId, Entry, ForkNotes, GENESIS, Late, LateId, README, README_TEXT,
    Unfinished, Volume, genesis_chunk_name, get, get_genesis_chunk, put_and_verify, unreachable,
};
use crate::compaction::needed_bytes;
use crate::identity::Identity;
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
    /// `None` until this run has found its archive at the configured location.
    identity: Option<Identity>,
    /// The objects of seals and of commits that the archive has given back in this run.
    archived_seals: BTreeSet<LateId>,
    /// Whether this run has seen that the archive lists the headers of every pruned volume.
    has_listed_volumes: bool,
    /// Whether this run has compared the catalog with the archive, and has missed no bundle since.
    has_taken_stock: Cell<bool>,
    /// The last ledgers of the gaps that are left to the archive, when it was last compared with them.
    compared_gaps: Vec<u64>,
    /// The node's tip when it was last compared with the archive. `None` once it has passed the archive's end.
    compared_tip: Option<u64>,
    snapshots: SnapshotCopier,
    earlier_runs: EarlierRuns,
}

impl Archiver {
    pub(crate) fn new(shared: &Arc<SharedStore>) -> Option<Archiver> {
        Some(Archiver {
            archive: shared.options.archive.clone()?,
            shared: shared.clone(),
            next_chunk: Some(0),
            identity: None,
            archived_seals: BTreeSet::new(),
            has_listed_volumes: false,
            has_taken_stock: Cell::new(false),
            compared_gaps: Vec::new(),
            compared_tip: Some(0),
            snapshots: SnapshotCopier::default(),
            earlier_runs: EarlierRuns::default(),
        })
    }

    /// How many of the ledgers that the node holds are not in the archive.
    pub fn unarchived_ledgers(&self) -> u64 {
        let runs = self.unarchived(self.shared.tip());
        runs.iter().map(|run| run.end() - run.start() + 1).sum()
    }

    /// Whether the node fetches no more skipped ledgers until some are archived.
    pub fn holds_up_fetching(&self) -> bool {
        self.shared.is_fetching_ahead_of_the_archive()
    }

    /// The room that the outputs and the state need. No pruning frees any of it.
    pub fn needed_bytes(&self) -> Result<u64, StorageError> {
        let (files, mut bytes) = (&self.shared.files, needed_bytes(&self.shared));
        for name in files.list()? {
            if let Name::Checkpoint(_) | Name::Snapshot(_) = name {
                bytes += files.open(name)?.map_or(Ok(0), |file| file.size())?;
            }
        }
        Ok(bytes)
    }

    fn unarchived(&self, last: u64) -> Vec<RangeInclusive<u64>> {
        let absent = self.shared.gaps.lock().absent();
        (self.shared.catalog).unarchived(last.min(self.shared.tip()), absent)
    }

    fn volumes(&self) -> Volumes<'_> {
        Volumes {
            shared: &self.shared,
            archive: &*self.archive,
        }
    }

    /// Fails unless the configured location holds the archive that the catalog is about.
    pub(crate) fn identify(&mut self) -> Result<(), StorageError> {
        let identity = match self.identity.take() {
            Some(identity) => identity,
            None => self.first_identity()?,
        };
        let identity = self.identity.insert(identity);
        match identity.is_of(&*self.archive)? {
            true => Ok(()),
            false => Err(Identity::mismatch()),
        }
    }

    /// Only the removal of the identity's file lets a place without the mark become the archive. A new location does not,
    /// since the archive may have been moved to a disk that is not mounted.
    fn first_identity(&self) -> Result<Identity, StorageError> {
        let (files, archive) = (&self.shared.files, &*self.archive);
        if let Some(kept) = Identity::load(files)? {
            return Ok(kept);
        }
        // Another network's archive gets no mark. Nor does an empty place if the file is damaged, since only its removal
        // is the operator's word.
        if !self.has_genesis()? && files.list()?.contains(&Name::ArchiveIdentity) {
            return Err(Identity::mismatch());
        }
        let catalog = &self.shared.catalog;
        (catalog.volumes()?.into_iter()).try_for_each(|volume| catalog.forget_volume(volume))?;
        files.sync_names()?;
        Identity::create(files, archive)
    }

    /// Archives a little more, with no ledger after `last`. Returns whether there was anything.
    pub fn archive_next(&mut self, last: u64) -> Result<bool, StorageError> {
        if self.archive_ledgers(last)? {
            return Ok(true);
        }
        self.compare_left_out_ledgers()?;
        Ok(self.archive_seals()? || self.archive_snapshot()?)
    }

    /// Sets a chain that the node has given up aside as soon as it holds one ledger of the other. Call it every second or so.
    /// It leaves the archive alone once the node is past the archive's end.
    pub fn compare_chains(&mut self) -> Result<(), StorageError> {
        if let Some(compared) = self.compared_tip
            && let Some(run) = self.unarchived(u64::MAX).pop()
            && *run.end() > compared
        {
            self.identify()?;
            let tip = *run.end();
            let is_past = compare_newest(&*self.archive, &*self.shared, run)?;
            if is_past {
                ForkNotes::list(&*self.archive)?.close(&*self.archive)?;
            }
            self.compared_tip = (!is_past).then_some(tip);
        }
        Ok(())
    }

    /// Has the node fetch those that `fetch_history_from` leaves to an archive which has them only of another chain.
    fn compare_left_out_ledgers(&mut self) -> Result<(), StorageError> {
        let mut gaps = self.shared.gaps.lock().all().to_vec();
        // Until the ledger after a gap is archived, the bundles that it replaces are not set aside.
        let is_next_archived = |last: u64| {
            self.shared.catalog.bundle_of(last + 1).is_some()
                || self.shared.pruned_volume(last + 1).is_some()
        };
        let from = self.shared.options.fetch_history_from;
        gaps.retain(|gap| gap.last < from && is_next_archived(gap.last));
        let ends = Vec::from_iter(gaps.iter().map(|gap| gap.last));
        if ends != self.compared_gaps {
            let mut wanted = None;
            for gap in &gaps {
                wanted = first_to_replace(&*self.archive, gap)?.or(wanted);
            }
            self.identify()?;
            if let Some(first) = wanted {
                tracing::warn!(
                    first,
                    "the archive has ledgers of another chain where this node has none; fetching them from peers"
                );
            }
            *self.shared.wanted_by_archive.lock() = wanted;
            self.compared_gaps = ends;
        }
        Ok(())
    }

    fn archive_snapshot(&mut self) -> Result<bool, StorageError> {
        let first_unarchived = self.unarchived(u64::MAX).first().map(|run| *run.start());
        let last = first_unarchived.map_or(self.shared.tip(), |first| first - 1);
        let volumes = Volumes {
            shared: &self.shared,
            archive: &*self.archive,
        };
        let before = self.snapshots.clone();
        let has_copied = self.snapshots.copy_next(&volumes, last)?;
        // The archive may have been moved away meanwhile, and the part put into its empty place. Only that step is in doubt.
        if has_copied && let Err(error) = self.identify() {
            self.snapshots = before;
            return Err(error);
        }
        Ok(has_copied)
    }

    /// Reads the pruned headers that a reader could not wait for, and mends those that the archive has lost. Call it every
    /// second or so. It leaves the archive alone unless there is something to do.
    pub fn tend_headers(&mut self) -> Result<(), StorageError> {
        let mut doubtful = Vec::from_iter(self.shared.volumes.take_wanted());
        let gaps = self.shared.gaps.lock().clone();
        if !self.has_listed_volumes && !gaps.pruned().is_empty() {
            let listed = Volume::list_names(&*self.archive)?;
            let unlisted = gaps
                .pruned()
                .iter()
                .filter(|it| !listed.contains(&it.name()));
            doubtful.extend(unlisted.cloned());
        }
        for volume in doubtful {
            if self.shared.pruned_volume(volume.first).as_ref() == Some(&volume)
                && self.shared.volumes.get(&*self.archive, &volume)?.is_none()
            {
                self.mend_headers(&volume)?;
            }
        }
        self.has_listed_volumes = true;
        Ok(())
    }

    /// If the archive has lost some of the ledgers too, they become a gap, which peers fill.
    fn mend_headers(&mut self, volume: &Volume) -> Result<(), StorageError> {
        self.identify()?;
        tracing::error!("{} is missing or damaged in the archive", volume.name());
        let headers = self.volumes().gather_headers(volume)?;
        // An archive that was away meanwhile has lost nothing.
        self.identify()?;
        if let Some(headers) = headers {
            return volume.put(&*self.archive, &headers);
        }
        // A start looks for the ledgers of a gap, and the catalog must not send it to the archive for them.
        let catalog = &self.shared.catalog;
        volume.ledgers().try_for_each(|it| catalog.forget(it))?;
        catalog.sync()?;
        self.shared.gaps.lock().lose(volume);
        Ok(())
    }

    fn archive_ledgers(&mut self, last: u64) -> Result<bool, StorageError> {
        self.identify()?;
        if let Some(index) = self.next_chunk {
            return self.archive_genesis(index);
        }
        // A run that begins with a damaged ledger must wait for its repair, but need not hold up the others.
        // Skipped ledgers are fetched newest first, so that is also the order in which pruning needs them archived.
        for run in self.unarchived(last).into_iter().rev() {
            let run = self.within_one_volume(run);
            if let Some(bundle) = self.find_or_put_bundle(run.clone())? {
                // The archive may have been moved away meanwhile, and the bundle put into its empty place.
                self.identify()?;
                let ledgers = *run.start()..=bundle.last.min(*run.end());
                return self.shared.catalog.add(ledgers, bundle).map(|()| true);
            }
        }
        Ok(false)
    }

    /// For a node that has stopped: archives all its ledgers, and what it held for the slots after them.
    pub fn finish(&mut self, unfinished: &Unfinished) -> Result<(), StorageError> {
        while self.archive_ledgers(u64::MAX)? {}
        self.shared.catalog.sync()?;
        self.shared.files.sync_names()?;
        if let count @ 1.. = self.unarchived_ledgers() {
            let what = format!("one of {count} ledgers that are not archived");
            return Err(StorageError::Damaged(what));
        }
        unfinished.put(&*self.archive, self.shared.tip())?;
        self.archive_seals_on_tip()?;
        self.archive_seals().map(drop)
    }

    /// No later ledger proves the tip, and its bundle may have been written before all its seals had come.
    fn archive_seals_on_tip(&mut self) -> Result<(), StorageError> {
        let tip = self.shared.tip();
        let seals = self.shared.seals_at_hand(tip)?;
        if let Some(id) = self.shared.catalog.bundle_of(tip)
            && let Some(bundle) = Bundle::get(&*self.archive, id)?
            && let Some(entry) = bundle.entry(tip)
            && seals.iter().any(|seal| !entry.seals.contains(seal))
        {
            self.archive_late(tip, &seals)?;
        }
        Ok(())
    }

    /// For a node that has found a fork at this ledger. The note stands until a node has gone on past the archive's end.
    pub fn note_fork(&mut self, sequence: u64) -> Result<(), StorageError> {
        self.identify()?;
        ForkNotes::list(&*self.archive)?.open(&*self.archive, sequence)
    }

    fn seals_on_map_changes(&self) -> Result<BTreeMap<u64, Vec<Seal>>, StorageError> {
        let changes = self.shared.map_changes(self.shared.tip())?;
        let sequences = changes.iter().map(|(header, _)| header.sequence);
        let seals = sequences.map(|sequence| Ok((sequence, self.shared.seals_at_hand(sequence)?)));
        seals.collect()
    }

    /// Newest first, since a node that is stopping has little time. Returns whether the archive lacked any.
    fn archive_seals(&mut self) -> Result<bool, StorageError> {
        let mut has_put = false;
        for (sequence, seals) in self.seals_on_map_changes()?.into_iter().rev() {
            has_put |= self.archive_late(sequence, &seals)?;
            let commits = self.shared.commits_at_hand(sequence)?;
            has_put |= !commits.is_empty() && self.archive_late(sequence, &commits)?;
        }
        Ok(has_put)
    }

    /// Returns whether the archive lacked them.
    fn archive_late<T: Late>(&mut self, sequence: u64, items: &[T]) -> Result<bool, StorageError> {
        let id = LateId::of(sequence, items);
        let is_lacking =
            !self.archived_seals.contains(&id) && id.get::<T>(&*self.archive)? != items;
        if is_lacking {
            id.put(&*self.archive, items)?;
            self.identify()?;
        }
        self.archived_seals.insert(id);
        Ok(is_lacking)
    }

    fn has_genesis(&self) -> Result<bool, StorageError> {
        match get(&*self.archive, GENESIS)? {
            Some(found) if found != encode(&*self.shared.genesis) => Err(unreachable(
                GENESIS,
                "it is damaged, or is another network's",
            )),
            found => Ok(found.is_some()),
        }
    }

    /// The document goes last, so an archive that has it has all the first outputs.
    fn archive_genesis(&mut self, index: u64) -> Result<bool, StorageError> {
        let (archive, genesis) = (&*self.archive, &self.shared.genesis);
        if index == 0 {
            if self.has_genesis()? {
                self.next_chunk = None;
                return Ok(true);
            }
            put_and_verify(archive, README, README_TEXT.as_bytes())?;
        }
        if index == genesis.chunks.len() as u64 {
            put_and_verify(archive, GENESIS, &encode(&**genesis))?;
            self.next_chunk = None;
        } else if get_genesis_chunk(archive, genesis, index)?.is_some() {
            // An earlier run has come this far, and a node that is stopping has no time to write it all again.
            self.next_chunk = Some(index + 1);
        } else if let Some(outputs) = self.shared.genesis_chunk(index)? {
            put_and_verify(archive, &genesis_chunk_name(index), &outputs)?;
            self.next_chunk = Some(index + 1);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn within_one_volume(&self, run: RangeInclusive<u64>) -> RangeInclusive<u64> {
        let next_volume = (run.start() + 1).next_multiple_of(self.shared.options.volume_ledgers);
        *run.start()..=(next_volume - 1).min(*run.end())
    }

    /// One that has just come back from the archive, with at least the first ledger of `run`.
    fn find_or_put_bundle(
        &self,
        run: RangeInclusive<u64>,
    ) -> Result<Option<BundleId>, StorageError> {
        let listed = BundleId::list_near(&*self.archive, *run.start())?;
        self.look_for_the_bundle_before(*run.start(), &listed);
        let ours = match self.find_bundle(*run.start(), listed.clone())? {
            Some(found) => Some(found),
            None => self.put_bundle(run.clone())?,
        };
        if let Some(ours) = &ours {
            let ledgers = *run.start()..=ours.last.min(*run.end());
            set_others_aside(&*self.archive, &*self.shared, ours, ledgers, &listed)?;
        }
        Ok(ours)
    }

    /// A sound bundle with this ledger that is there already: a colleague's, or ours from before a crash or a lost disk.
    fn find_bundle(
        &self,
        sequence: u64,
        mut listed: Vec<BundleId>,
    ) -> Result<Option<BundleId>, StorageError> {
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
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for sequence in run {
            let ledger = match self.shared.is_in_gap(sequence) {
                true => self.shared.find_ledger(sequence)?,
                false => self.shared.ledger(sequence)?,
            };
            let Some(ledger) = ledger else { break };
            let seals = self.shared.seals_at_hand(sequence)?;
            bytes += ledger.size() + size_of_val(&seals[..]);
            entries.push(Entry { ledger, seals });
            if bytes >= FULL_BUNDLE_BYTES {
                break;
            }
        }
        let some = (!entries.is_empty()).then(|| Bundle::put(&*self.archive, &entries));
        some.transpose()
    }

    /// Removes the oldest segments of the log until `bytes` are freed, or the next one is still needed. Returns how much
    /// that freed. The headers of a volume follow once none of its ledgers is left. If the log cannot give enough, the
    /// spent outputs of the genesis go too.
    pub fn prune(&mut self, bytes: u64) -> Result<u64, StorageError> {
        let shared = self.shared.clone();
        (shared.room.is_over_budget).store(bytes > 0, Ordering::Relaxed);
        let mut freed = self.prune_log(bytes)?;
        if freed < bytes {
            shared.room.is_short.store(true, Ordering::Relaxed);
            shared.snapshots.keep_for_copy(&shared.files, None)?;
            freed += self.pack_first_outputs(bytes - freed)?;
        }
        (shared.room.is_over_budget).store(freed < bytes, Ordering::Relaxed);
        if bytes > 0 {
            self.prune_volumes()?;
        }
        Ok(freed)
    }

    fn prune_log(&mut self, bytes: u64) -> Result<u64, StorageError> {
        let (shared, mut freed) = (self.shared.clone(), 0);
        for name in shared.files.list()? {
            let Name::Log(segment) = name else { continue };
            let horizon = match shared.horizons.past(segment) {
                _ if freed >= bytes => None,
                own => (self.earlier_runs.horizon_past(&shared, segment as u32)?).or(own),
            };
            if !horizon.map_or(Ok(false), |it| self.prepare_to_prune(segment as u32, &it))? {
                break;
            }
            freed += shared.files.open(name)?.map_or(Ok(0), |file| file.size())?;
            shared.files.remove(name)?;
            tracing::debug!("removed {name}, whose ledgers are in the archive");
        }
        Ok(freed)
    }

    /// For a disk that is full: archives and prunes in turn, until `bytes` are freed or nothing more can go.
    pub fn make_room(&mut self, bytes: u64) -> Result<(), StorageError> {
        let mut freed = 0;
        loop {
            freed += self.prune_log(bytes - freed)?;
            if freed >= bytes {
                return Ok(());
            }
            if !self.archive_next(u64::MAX)? {
                // Packing needs room before it frees any, so it comes last.
                return self.prune(bytes - freed).map(drop);
            }
        }
    }

    /// A volume first counts as pruned. Its files go only when both checkpoints say so.
    fn prune_volumes(&mut self) -> Result<(), StorageError> {
        for number in self.volumes().finished()? {
            for run in self.volumes().runs_out_of_the_log(number)? {
                self.identify()?;
                if let Some(volume) = self.volumes().put_headers(run)? {
                    self.identify()?;
                    self.shared.gaps.lock().add_pruned(volume);
                }
            }
            if let Some(pruned) = self.volumes().in_needless_files(number)? {
                self.identify()?;
                for volume in pruned {
                    if volume.get(&*self.archive)?.is_none() {
                        return self.mend_headers(&volume);
                    }
                }
                self.volumes().remove_files(number)?;
            }
        }
        Ok(())
    }

    /// Returns whether `segment`, which is below the horizon, can go.
    fn prepare_to_prune(&mut self, segment: u32, horizon: &Horizon) -> Result<bool, StorageError> {
        let (shared, Horizon { last, gaps, .. }) = (self.shared.clone(), horizon);
        let absent = || [gaps.ranges(), shared.gaps.lock().absent()].concat();
        let is_archived = || shared.catalog.unarchived(*last, absent()).is_empty();
        // A start must not depend on the archive.
        if !is_archived() || is_read_at_start(&*shared, *last, shared.tip())? {
            return Ok(false);
        }
        self.identify()?;
        if !self.gives_back(segment)? || !is_archived() {
            return Ok(false);
        }
        (shared.kept_seals).save(&shared.files, self.seals_on_map_changes()?)?;
        self.identify()?;
        shared.catalog.sync()?;
        shared.files.sync_names().map(|()| true)
    }

    /// The catalog says only what the archive once gave back, perhaps months ago. This reads every ledger of `segment`
    /// from it again. Those that do not come back count as not archived, so they stay, and are copied anew.
    fn gives_back(&self, segment: u32) -> Result<bool, StorageError> {
        let shared = &*self.shared;
        let ledgers = shared.ledgers_at_stake(segment)?;
        let mut sound = BTreeSet::<BundleId>::new();
        for &sequence in &ledgers {
            if shared.pruned_volume(sequence).is_some() || shared.is_in_gap(sequence) {
                // No catalog covers it, and it may be back in the log because the archive had lost it. So it is copied here.
                if !sound.iter().any(|id| id.contains(sequence)) {
                    let last = (sequence..).take_while(|it| ledgers.contains(it)).last();
                    let run = self.within_one_volume(sequence..=last.unwrap_or(sequence));
                    match self.find_or_put_bundle(run)? {
                        Some(id) => _ = sound.insert(id),
                        // It cannot be read, and no repair will come for it.
                        None if shared.is_in_gap(sequence) => {}
                        None => return Ok(false),
                    }
                }
            } else if let Some(id) = shared.catalog.bundle_of(sequence)
                && !sound.contains(&id)
            {
                if Bundle::get(&*self.archive, id)?.is_some() {
                    sound.insert(id);
                } else {
                    tracing::error!("{} is missing or damaged in the archive", id.name());
                    shared.catalog.forget(sequence)?;
                }
            }
        }
        let is_archived = |it: &u64| {
            shared.catalog.bundle_of(*it).is_some()
                || shared.pruned_volume(*it).is_some()
                || shared.is_in_gap(*it)
        };
        Ok(ledgers.iter().all(is_archived))
    }
}
