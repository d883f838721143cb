//! All that is durable in a store, shared between the replica, its maintenance and those who read history.
//!
//! A reader that meets damage is told that this node does not hold the thing, and the damage is noted for repair.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use trellis_ledger::snapshot::{Part, Schedule, Snapshot};
use trellis_ledger::{Genesis, Header, Ledger, Output, Seal, State};
use trellis_replica::{History, KnownChanges, StorageError};

use crate::damage::Damage;
use crate::disk::Files;
use crate::gaps::Gaps;
use crate::log::{Index, LedgerEntry, Place, Reader};
use crate::outputs::Layout;
use crate::snapshots::HeldSnapshots;
use crate::task_queue::{Task, TaskQueue};
use crate::{Name, Options, outputs};

pub(crate) struct SharedStore {
    pub files: Files,
    pub options: Options,
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub index: Index,
    pub damage: Mutex<Damage>,
    pub gaps: Mutex<Gaps>,
    pub snapshots: HeldSnapshots,
    pub queue: TaskQueue,
    pub readers: outputs::Readers,
    pub layout: Layout,
    first_header: Header,
    tip: AtomicU64,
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
        let archive = options
            .archiving
            .as_ref()
            .map(|archiving| archiving.archive.clone());
        let genesis = Arc::new(genesis);
        let layout = Layout::new(genesis.output_count, options.segment_outputs);
        Ok(SharedStore {
            reader: Reader {
                files: files.clone(),
                archive,
            },
            index: Index::open(&files)?,
            first_header: State::at_genesis(&genesis).tip().clone(),
            output_count: AtomicU64::new(genesis.output_count),
            readers: outputs::Readers::new(files.clone(), genesis.clone(), layout),
            genesis,
            layout,
            files,
            options,
            damage: Mutex::default(),
            gaps: Mutex::default(),
            snapshots: HeldSnapshots::default(),
            queue: TaskQueue::default(),
            tip: AtomicU64::new(0),
            last_found: AtomicU64::new(0),
        })
    }

    pub fn set_tip(&self, sequence: u64) {
        self.tip.store(sequence, Ordering::Release);
    }

    pub fn output_count(&self) -> u64 {
        self.output_count.load(Ordering::Acquire)
    }

    pub fn set_output_count(&self, count: u64) {
        self.output_count.store(count, Ordering::Release);
    }

    pub fn set_last_found(&self, sequence: u64) {
        self.last_found.store(sequence, Ordering::Release);
    }

    /// The ledger, if the log holds all of it, whether or not it should.
    pub fn find_ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        self.index
            .ledgers
            .get(sequence)?
            .map_or(Ok(None), |entry| self.reader.ledger(&entry))
    }

    fn last_seals(&self, sequence: u64) -> Result<Option<Place>, StorageError> {
        if sequence > self.tip() {
            Ok(None)
        } else {
            self.index.seals.get(sequence)
        }
    }

    pub fn is_in_gap(&self, sequence: u64) -> bool {
        self.gaps.lock().containing(sequence).is_some()
    }

    /// Of a gap's headers, a snapshot brought its own and those that changed the trust map.
    fn skipped_header(&self, sequence: u64) -> Option<Header> {
        let own = self.gaps.lock().containing(sequence)?.snapshot.clone();
        let held = self.snapshots.up_to(self.tip());
        let changes = held.iter().take(1).flat_map(|it| &it.contents.map_changes);
        let mut known = changes.map(|(header, _)| header).chain([&own]);
        known.find(|header| header.sequence == sequence).cloned()
    }

    fn entry(&self, sequence: u64) -> Result<Option<LedgerEntry>, StorageError> {
        if sequence == 0 || sequence > self.tip() || self.is_in_gap(sequence) {
            return Ok(None);
        }
        let entry = self.index.ledgers.get(sequence)?;
        if entry.is_none() && self.damage.lock().note_ledger(sequence) {
            self.queue.add(Task::Reindex);
        }
        Ok(entry)
    }
}

impl History for SharedStore {
    fn genesis(&self) -> Arc<Genesis> {
        self.genesis.clone()
    }

    fn genesis_chunk(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError> {
        if index >= self.genesis.chunks.len() as u64 || self.damage.lock().chunks.contains(&index) {
            return Ok(None);
        }
        // A file that is still being fetched is no damage.
        let Some(file) = self
            .files
            .open(Name::GenesisOutputs(outputs::chunk_place(index).file))?
        else {
            return Ok(None);
        };
        let chunk = outputs::read_chunk(&file, &self.genesis, index)?;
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
        match sequence {
            0 => Ok(Some(self.first_header.clone())),
            _ if self.is_in_gap(sequence) => Ok(self.skipped_header(sequence)),
            _ => Ok(self.entry(sequence)?.map(|entry| entry.header)),
        }
    }

    fn ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        let Some(entry) = self.entry(sequence)? else {
            return Ok(None);
        };
        let ledger = self.reader.ledger(&entry)?;
        if ledger.is_none() && self.damage.lock().note_ledger(sequence) {
            self.queue.add(Task::Survey(sequence));
        }
        Ok(ledger)
    }

    fn stranded_ledger(&self, sequence: u64) -> Result<Option<Ledger>, StorageError> {
        let stranded = sequence > self.tip() && sequence <= self.last_found.load(Ordering::Acquire);
        if stranded {
            self.find_ledger(sequence)
        } else {
            Ok(None)
        }
    }

    fn seals(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        self.reader
            .seals(sequence, self.last_seals(sequence)?, |_| Ok(true))
    }

    fn seals_at_hand(&self, sequence: u64) -> Result<Vec<Seal>, StorageError> {
        let is_at_hand = |segment: u32| Ok(self.files.open(Name::Log(segment.into()))?.is_some());
        self.reader
            .seals(sequence, self.last_seals(sequence)?, is_at_hand)
    }

    fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        self.gaps.lock().ranges()
    }

    fn snapshot_schedule(&self) -> Option<Schedule> {
        self.options.snapshots
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        let held = self.snapshots.up_to(self.tip());
        held.iter().map(|held| held.snapshot.clone()).collect()
    }

    fn snapshot_part(&self, sequence: u64, part: Part) -> Result<Option<Vec<u8>>, StorageError> {
        let held = self.snapshots.up_to(self.tip());
        let found = held.iter().find(|held| held.sequence() == sequence);
        found.map_or(Ok(None), |held| held.read(&self.files, self.layout, part))
    }

    fn known_map_changes(&self) -> KnownChanges {
        let held = self.snapshots.up_to(self.tip());
        held.first()
            .map_or_else(KnownChanges::default, |newest| KnownChanges {
                up_to: newest.sequence(),
                changes: newest.contents.map_changes.clone(),
            })
    }
}
