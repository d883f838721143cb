//! All that is durable in a store, shared between the replica, its maintenance and those who read history.
//!
//! A reader that meets damage is told that this node does not hold the thing, and the damage is noted for repair.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use trellis_ledger::snapshot::{Part, Schedule, Snapshot};
use trellis_ledger::trust::SignedEdit;
use trellis_ledger::{Commit, Genesis, Header, Ledger, MapChanges, Output, Seal, State, Value};
use trellis_replica::{Certificate, History, LOOSE_BATCH_WINDOWS, StorageError};

use crate::archive::{
    Archive, BundleCache, Entry, LateId, Volume, VolumeCache, add_late_seals, genesis_chunk_name,
    get_genesis_chunk, most_commits, unreachable,
};
use crate::catalog::Catalog;
use crate::damage::Damage;
use crate::disk::Files;
use crate::gaps::Gaps;
use crate::log::{Index, LedgerEntry, Place, Reader, Users, ledgers_using};
use crate::outputs::Layout;
use crate::pruning::{Horizons, KeptSeals, Room};
use crate::snapshots::HeldSnapshots;
use crate::task_queue::{Task, TaskQueue};
use crate::{Name, Options, outputs};

/// A folder that is over its budget fetches ahead of its archive by as many ledgers as this many checkpoints span.
const UNARCHIVED_CHECKPOINTS: u64 = 8;
/// The longest run of lost entries in a pruned volume that is mended without the archiver.
const MAX_HOLE: usize = 1_024;

pub(crate) struct SharedStore {
    pub files: Files,
    pub options: Options,
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub index: Index,
    pub catalog: Catalog,
    pub bundles: BundleCache,
    pub volumes: VolumeCache,
    pub horizons: Horizons,
    pub kept_seals: KeptSeals,
    pub damage: Mutex<Damage>,
    pub gaps: Mutex<Gaps>,
    /// The first of some ledgers that `fetch_history_from` leaves out, and that the archive has only of another chain.
    pub wanted_by_archive: Mutex<Option<u64>>,
    pub snapshots: HeldSnapshots,
    pub queue: TaskQueue,
    pub readers: outputs::Readers,
    pub layout: Layout,
    pub room: Room,
    first_header: Header,
    tip: AtomicU64,
    /// The last durable ledger that was applied, and the changes of the trust map up to it.
    map_changes: Mutex<(u64, MapChanges)>,
    /// How many outputs the ledgers up to the tip have made.
    output_count: AtomicU64,
    /// No ledger above this one was in the log when it was opened.
    last_found: AtomicU64,
}

impl SharedStore {
    pub fn open(
        files: Files,
        options: Options,
        genesis: Genesis,
    ) -> Result<SharedStore, StorageError> {
        let genesis = Arc::new(genesis);
        let layout = Layout::new(genesis.output_count, options.segment_outputs);
        Ok(SharedStore {
            reader: Reader {
                files: files.clone(),
            },
            catalog: Catalog::open(&files, options.volume_ledgers)?,
            bundles: BundleCache::default(),
            volumes: VolumeCache::default(),
            horizons: Horizons::default(),
            kept_seals: KeptSeals::load(&files)?,
            index: Index::new(&files, options.volume_ledgers),
            first_header: State::at_genesis(&genesis).tip().clone(),
            output_count: AtomicU64::new(genesis.output_count),
            readers: outputs::Readers::new(files.clone(), layout),
            genesis,
            layout,
            files,
            options,
            room: Room::default(),
            damage: Mutex::default(),
            gaps: Mutex::default(),
            wanted_by_archive: Mutex::default(),
            snapshots: HeldSnapshots::default(),
            queue: TaskQueue::default(),
            tip: AtomicU64::new(0),
            map_changes: Mutex::default(),
            last_found: AtomicU64::new(0),
        })
    }

    pub fn set_tip(&self, sequence: u64) {
        self.tip.store(sequence, Ordering::Release);
    }

    /// Call it before [`SharedStore::set_tip`], so that no reader finds a tip without its changes.
    pub fn set_map_changes(&self, sequence: u64, changes: MapChanges) {
        *self.map_changes.lock() = (sequence, changes);
    }

    pub fn output_count(&self) -> u64 {
        self.output_count.load(Ordering::Acquire)
    }

    pub fn set_output_count(&self, count: u64) {
        self.output_count.store(count, Ordering::Release);
    }

    /// The outputs of the genesis are packed as of a snapshot, so a store that makes none keeps them all.
    pub fn unpackable_outputs(&self) -> u64 {
        (self.options.snapshots).map_or(self.genesis.output_count, |_| 0)
    }

    pub fn count_unspent(&self, state: &State) {
        let numbers = self.unpackable_outputs()..state.tip().output_count;
        let unspent = state.spent().count_unspent(numbers);
        (self.room.unspent_outputs).store(unspent, Ordering::Relaxed);
    }

    /// Whether skipped ledgers must wait, since the folder is over its budget and many that were fetched are not archived.
    pub fn is_fetching_ahead_of_the_archive(&self) -> bool {
        let gaps = self.gaps.lock().clone();
        let is_over_budget = self.room.is_over_budget.load(Ordering::Relaxed);
        let Some(gap) = gaps.all().last().filter(|_| is_over_budget) else {
            return false;
        };
        let runs = (self.catalog).unarchived(gap.snapshot.sequence, gaps.absent());
        let ledgers: u64 = runs.iter().map(|run| run.end() - run.start() + 1).sum();
        ledgers > UNARCHIVED_CHECKPOINTS * self.options.checkpoint_ledgers
    }

    pub fn set_last_found(&self, sequence: u64) {
        self.last_found.store(sequence, Ordering::Release);
    }

    pub fn last_found(&self) -> u64 {
        self.last_found.load(Ordering::Acquire)
    }

    fn read_ledger(&self, entry: &LedgerEntry) -> Result<Option<Ledger>, StorageError> {
        match self.reader.ledger(entry)? {
            Some(ledger) => Ok(Some(ledger)),
            None => self.read_archived(&entry.header, |archived| archived.ledger.clone()),
        }
    }

    fn archive_for(&self, object: &str) -> Result<&dyn Archive, StorageError> {
        let archive = self.options.archive.as_deref();
        archive.ok_or_else(|| unreachable(object, "no archive is configured"))
    }

    /// A bundle that the archive has lost is forgotten. Its ledgers are then fetched from peers, and archived again.
    fn read_archived<T>(
        &self,
        header: &Header,
        look: impl FnOnce(&Entry) -> T,
    ) -> Result<Option<T>, StorageError> {
        if let Some(volume) = self.pruned_volume(header.sequence) {
            let archive = self.archive_for(&volume.name())?;
            return (self.bundles).find(archive, header.sequence, header.hash(), look);
        }
        let Some(id) = self.catalog.bundle_of(header.sequence) else {
            return Ok(None);
        };
        let bundle = self.bundles.get(self.archive_for(&id.name())?, id)?;
        let entry = bundle
            .as_ref()
            .and_then(|bundle| bundle.entry(header.sequence));
        let found = entry
            .filter(|entry| entry.ledger.header == *header)
            .map(look);
        if found.is_none() {
            tracing::error!("{} is missing or damaged in the archive", id.name());
            self.catalog.forget(header.sequence)?;
        }
        Ok(found)
    }

    /// The ledger, if the log or the archive holds all of it, whether or not it should.
    pub fn find_ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        if let Some(entry) = self.index.ledgers.get(sequence)? {
            return self.read_ledger(&entry);
        }
        let header = self.pruned_volume(sequence).map(|_| self.header(sequence));
        let read = |header| self.read_archived(&header, |archived| archived.ledger.clone());
        header.transpose()?.flatten().map_or(Ok(None), read)
    }

    /// The same, but an archive that is down counts as one that lacks it, so that peers are asked.
    pub fn find_ledger_at_start(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        match self.find_ledger(sequence) {
            Err(error @ StorageError::Unreachable(_)) => {
                tracing::warn!("{error}");
                Ok(None)
            }
            found => found,
        }
    }

    /// The ledgers that could no longer be read from the log without this segment. It reads the segment, and more.
    pub fn ledgers_using(&self, segment: u32) -> Result<Users, StorageError> {
        ledgers_using(
            &self.reader,
            &self.options.salt,
            segment,
            self.batch_lifetime(),
        )
    }

    /// The same, and those in the catalog that may use it unseen: they were closed again far further on, or a read failed.
    pub fn ledgers_at_stake(&self, segment: u32) -> Result<BTreeSet<u64>, StorageError> {
        let mut users = self.ledgers_using(segment)?;
        if users.bound.is_none() {
            let placed = self.index.ledgers_in(segment..=segment + 1)?;
            // One of a pruned volume is in no catalog, and may be here because the archive has lost it.
            let given_back = placed
                .iter()
                .filter(|it| self.pruned_volume(**it).is_some());
            users.ledgers.extend(given_back);
            users.kept_at.extend(placed);
        }
        let takers = (users.kept_at.into_iter()).flat_map(|it| it..=it + self.batch_lifetime());
        let takers = BTreeSet::from_iter(takers).into_iter().filter(|it| {
            self.catalog.bundle_of(*it).is_some()
                && self.pruned_volume(*it).is_none()
                && !self.is_in_gap(*it)
        });
        Ok(takers.chain(users.ledgers).collect())
    }

    fn batch_lifetime(&self) -> u64 {
        LOOSE_BATCH_WINDOWS * self.genesis.charter.window() + 1
    }

    /// See [`outputs::read_or_recreate`].
    pub fn read_or_recreate(&self, numbers: &[u64]) -> Result<Option<Vec<Output>>, StorageError> {
        outputs::read_or_recreate(&self.files, self.layout, self, &self.damage, numbers)
    }

    pub fn pruned_volume(&self, sequence: u64) -> Option<Volume> {
        self.gaps.lock().pruned_with(sequence).cloned()
    }

    fn last_seals(&self, sequence: u64) -> Result<Option<Place>, StorageError> {
        if sequence > self.tip().max(self.last_found()) {
            Ok(None)
        } else {
            self.index.seals.get(sequence)
        }
    }

    pub fn is_in_gap(&self, sequence: u64) -> bool {
        self.gaps.lock().containing(sequence).is_some()
    }

    /// Whether the index should have this ledger, which is not past the tip, and does not.
    pub fn has_lost_entry(&self, sequence: u64) -> Result<bool, StorageError> {
        Ok(!self.is_in_gap(sequence)
            && self.pruned_volume(sequence).is_none()
            && self.index.ledgers.get(sequence)?.is_none())
    }

    /// Of the headers in a gap or a pruned volume, the folder has the `last`, and those that changed the trust map.
    fn kept_header(&self, last: &Header, sequence: u64) -> Option<Header> {
        let changes = self.map_changes.lock().1.clone();
        let mut known = changes.iter().map(|(header, _)| header).chain([last]);
        known.find(|header| header.sequence == sequence).cloned()
    }

    fn changes_map(&self, sequence: u64) -> bool {
        let changes = self.map_changes.lock().1.clone();
        changes.iter().any(|(it, _)| it.sequence == sequence)
    }

    /// A ledger of a pruned volume has one only until its file is removed, or if it was fetched from a peer since.
    fn entry(&self, sequence: u64) -> Result<Option<LedgerEntry>, StorageError> {
        if sequence == 0 || sequence > self.tip() || self.is_in_gap(sequence) {
            return Ok(None);
        }
        let entry = self.index.ledgers.get(sequence)?;
        let is_lost = entry.is_none() && self.pruned_volume(sequence).is_none();
        if is_lost && self.damage.lock().note_ledger(sequence) {
            self.queue.add(Task::Reindex);
        }
        Ok(entry)
    }

    /// For a header that neither the index nor the archive has. The archiver mends a whole volume, but only in an archive
    /// that it knows for its own. So a hole in a file that is still here is noted as damage, up to the next known header,
    /// from which it is mended backward. Ledgers that lead to none would only crowd out the damage that can be mended.
    fn note_hole(&self, volume: &Volume, first: u64) -> Result<(), StorageError> {
        let file = Name::LedgerIndex(first / self.options.volume_ledgers);
        if self.files.open(file)?.is_none() {
            return Ok(());
        }
        for last in (first..volume.last.sequence).take(MAX_HOLE) {
            if last + 1 == volume.last.sequence || self.index.ledgers.get(last + 1)?.is_some() {
                for sequence in (first..=last).rev() {
                    if self.damage.lock().note_ledger(sequence) {
                        self.queue.add(Task::Reindex);
                    }
                }
                break;
            }
        }
        Ok(())
    }
}

impl History for SharedStore {
    fn genesis(&self) -> Arc<Genesis> {
        self.genesis.clone()
    }

    fn genesis_chunk(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError> {
        if index >= self.genesis.chunks.len() as u64 {
            return Ok(None);
        }
        let file = outputs::chunk_place(index).file;
        let chunk = match self.files.open(Name::GenesisOutputs(file))? {
            Some(_) if self.damage.lock().chunks.contains(&index) => return Ok(None),
            Some(whole) => outputs::read_chunk(&whole, &self.genesis, index)?,
            // A file that is still being fetched is no damage.
            None if self.files.open(Name::PackedGenesis(file))?.is_none() => return Ok(None),
            None => {
                let archive = self.archive_for(&genesis_chunk_name(index))?;
                get_genesis_chunk(archive, &self.genesis, index)?
            }
        };
        if chunk.is_none() {
            self.damage.lock().note_chunk(index);
        }
        Ok(chunk)
    }

    fn tip(&self) -> u64 {
        self.tip.load(Ordering::Acquire)
    }

    fn outputs_at_hand(&self, numbers: &[u64]) -> Result<Vec<Option<Output>>, StorageError> {
        self.readers.read(self.output_count(), numbers)
    }

    fn header(&self, sequence: u64) -> Result<Option<Header>, StorageError> {
        let at_hand = self.header_at_hand(sequence)?;
        let (None, Some(volume)) = (&at_hand, self.pruned_volume(sequence)) else {
            return Ok(at_hand);
        };
        let headers = (self.volumes).get(self.archive_for(&volume.name())?, &volume)?;
        if headers.is_none() {
            self.note_hole(&volume, sequence)?;
        }
        Ok(headers.map(|headers| headers[(sequence - volume.first) as usize].clone()))
    }

    fn header_at_hand(&self, sequence: u64) -> Result<Option<Header>, StorageError> {
        if sequence == 0 {
            return Ok(Some(self.first_header.clone()));
        }
        let gap = self.gaps.lock().containing(sequence).cloned();
        if let Some(gap) = gap {
            return Ok(self.kept_header(&gap.snapshot, sequence));
        }
        if let Some(entry) = self.entry(sequence)? {
            return Ok(Some(entry.header));
        }
        Ok(self.pruned_volume(sequence).and_then(|volume| {
            let kept = self.kept_header(&volume.last, sequence);
            kept.or_else(|| self.volumes.header_at_hand(&volume, sequence))
        }))
    }

    fn ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        let ledger = match self.entry(sequence)? {
            Some(entry) => self.read_ledger(&entry)?,
            None if self.pruned_volume(sequence).is_some() && self.header(sequence)?.is_some() => {
                self.find_ledger(sequence)?
            }
            None => return Ok(None),
        };
        if ledger.is_none() && self.damage.lock().note_ledger(sequence) {
            self.queue.add(Task::Survey(sequence));
        }
        Ok(ledger)
    }

    fn is_only_archived(&self, sequence: u64) -> Result<bool, StorageError> {
        Ok(match self.pruned_volume(sequence) {
            Some(_) => true,
            None if self.catalog.bundle_of(sequence).is_none() => false,
            None => match self.entry(sequence)? {
                Some(entry) => self.reader.segment(entry.place.start.segment)?.is_none(),
                None => false,
            },
        })
    }

    fn ledger_at_hand(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        let ledger = (self.entry(sequence)?).map_or(Ok(None), |it| self.reader.ledger(&it))?;
        let is_held = sequence > 0 && !self.is_in_gap(sequence);
        if ledger.is_none() && is_held && self.header_at_hand(sequence)?.is_some() {
            self.damage.lock().note_ledger(sequence);
        }
        Ok(ledger)
    }

    fn certificate(&self, sequence: u64) -> Result<Option<Certificate>, StorageError> {
        (self.entry(sequence)?).map_or(Ok(None), |entry| self.reader.certificate(&entry))
    }

    fn value_at_hand(&self, sequence: u64) -> Result<Option<Value>, StorageError> {
        (self.entry(sequence)?).map_or(Ok(None), |entry| self.reader.value(&entry))
    }

    fn stranded_ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        let stranded = sequence > self.tip() && sequence <= self.last_found();
        if stranded {
            let entry = self.index.ledgers.get(sequence)?;
            entry.map_or(Ok(None), |entry| self.reader.ledger(&entry))
        } else {
            Ok(None)
        }
    }

    fn seals(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        let at_hand = self.seals_at_hand(sequence)?;
        if self.is_only_archived(sequence)?
            && self.kept_seals.on(sequence).is_empty()
            && let Some(header) = self.header(sequence)?
        {
            let archived = self.read_archived(&header, |archived| archived.seals.clone())?;
            let mut seals = merged(archived.unwrap_or_default(), at_hand);
            if self.changes_map(sequence) {
                let archive = self.archive_for("seals")?;
                let (listed, network) = (LateId::list_all::<Seal>(archive)?, self.genesis.hash());
                add_late_seals(archive, &listed, &network, &header, &mut seals)?;
            }
            return Ok(seals);
        }
        Ok(at_hand)
    }

    /// The archive is asked only for what a damaged file held, since most changes need no commits.
    fn commits(&self, sequence: u64) -> Result<Vec<Commit>, StorageError> {
        let at_hand = self.commits_at_hand(sequence)?;
        let is_damaged = at_hand.is_empty() && self.files.open(Name::Commits(sequence))?.is_some();
        match self.options.archive.as_deref().filter(|_| is_damaged) {
            Some(archive) => most_commits(archive, &LateId::list_all::<Commit>(archive)?, sequence),
            None => Ok(at_hand),
        }
    }

    fn change_of_keys(&self, sequence: u64) -> Result<Option<SignedEdit>, StorageError> {
        self.files.load(Name::ChangeOfKeys(sequence))
    }

    fn commits_at_hand(&self, sequence: u64) -> Result<Vec<Commit>, StorageError> {
        Ok(self
            .files
            .load(Name::Commits(sequence))?
            .unwrap_or_default())
    }

    fn seals_at_hand(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        let in_log = self.reader.seals(sequence, self.last_seals(sequence)?)?;
        Ok(merged(self.kept_seals.on(sequence), in_log))
    }

    fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        self.gaps.lock().ranges()
    }

    fn is_left_out(&self, sequence: u64) -> bool {
        sequence < self.options.fetch_history_from && self.is_in_gap(sequence)
    }

    fn snapshot_schedule(&self) -> Option<Schedule> {
        self.options.snapshots
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        self.snapshots.offered(self.tip())
    }

    fn snapshot_part(&self, sequence: u64, part: Part) -> Result<Option<Vec<u8>>, StorageError> {
        let find = || {
            let mut held = self.snapshots.up_to(self.tip()).into_iter();
            held.find(|held| held.sequence() == sequence)
        };
        let read_outputs = |numbers: &[u64]| {
            let read = outputs::read_outputs(&self.files, self.layout, numbers)?;
            match Option::from_iter(read) {
                // The outputs of a snapshot that was dropped meanwhile may be gone without any damage.
                None if find().is_some() => self.read_or_recreate(numbers),
                outputs => Ok(outputs),
            }
        };
        find().map_or(Ok(None), |held| held.read(&self.files, part, read_outputs))
    }

    fn map_changes(&self, sequence: u64) -> Result<MapChanges, StorageError> {
        let (as_of, changes) = self.map_changes.lock().clone();
        let unknown = || StorageError::Failed(format!("ledger {sequence} has not been applied"));
        (sequence <= as_of).then_some(changes).ok_or_else(unknown)
    }
}

/// A signer's later seal replaces its earlier one.
fn merged(earlier: Vec<Seal>, later: Vec<Seal>) -> Vec<Seal> {
    let all = earlier.into_iter().chain(later);
    BTreeMap::from_iter(all.map(|seal| (seal.signer, seal)))
        .into_values()
        .collect()
}
