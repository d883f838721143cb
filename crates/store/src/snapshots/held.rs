//! The snapshots that this node can serve.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use trellis_ledger::snapshot::{Chunk, Manifest, PIECE_BYTES, Part, Snapshot, part_hash};
use trellis_ledger::{Output, State, encode};
use trellis_replica::StorageError;

use crate::Name;
use crate::disk::Files;

/// The one before the newest is kept, so that a peer has a whole interval in which to fetch it.
const KEPT: usize = 2;
/// An older one stays while it is being copied to the archive, until more than this many are made without the copy gaining.
const PATIENCE_FOR_A_COPY: u32 = 2;
/// Where the state begins in the file: after the format's version.
const STATE_OFFSET: u64 = 1;

/// The snapshot's pieces are cut from the encoded state, so each can be served from the file with one read.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotFile {
    pub state: State,
    pub manifest: Manifest,
}

pub(crate) struct HeldSnapshot {
    pub snapshot: Snapshot,
    pub manifest: Manifest,
    pub state: State,
    state_bytes: usize,
}

impl HeldSnapshot {
    fn new(file: SnapshotFile) -> HeldSnapshot {
        HeldSnapshot {
            state_bytes: borsh::object_length(&file.state).expect("counting cannot fail"),
            snapshot: Snapshot {
                header: file.state.tip().clone(),
                manifest: part_hash(&encode(&file.manifest)),
            },
            manifest: file.manifest,
            state: file.state,
        }
    }

    pub fn sequence(&self) -> u64 {
        self.snapshot.header.sequence
    }

    /// Its chunk with just those outputs of `range` that are unspent in a `later` state, if it has one.
    pub fn unchanged_chunk(&self, later: &State, range: &Range<u64>) -> Option<Chunk> {
        let chunks = &self.manifest.chunks;
        let chunk = chunks.get(chunks.partition_point(|it| it.numbers.start < range.start))?;
        // A spent output stays spent, so equal counts mean equal outputs.
        let count = self.state.spent().count_unspent(chunk.numbers.clone());
        let has_as_many =
            |numbers: &Range<u64>| later.spent().count_unspent(numbers.clone()) == count;
        (chunk.numbers.end <= range.end && has_as_many(&chunk.numbers) && has_as_many(range))
            .then(|| chunk.clone())
    }

    /// `None` if there is no such part, or it is damaged here.
    pub fn read(
        &self,
        files: &Files,
        part: Part,
        read_outputs: impl FnOnce(&[u64]) -> Result<Option<Vec<Output>>, StorageError>,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(hash) = self.manifest.hash_of(part) else {
            return Ok(None);
        };
        let bytes = match part {
            Part::Manifest => Some(encode(&self.manifest)),
            Part::Piece(index) => self.read_piece(files, index as usize)?,
            Part::Chunk(index) => {
                let range = self.manifest.chunks[index as usize].numbers.clone();
                let numbers: Vec<u64> = self.state.spent().unspent_in(range).collect();
                read_outputs(&numbers)?.map(|it| it.iter().flat_map(Output::to_bytes).collect())
            }
        };
        Ok(bytes.filter(|bytes| part_hash(bytes) == hash))
    }

    fn read_piece(&self, files: &Files, index: usize) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(file) = files.open(Name::Snapshot(self.sequence()))? else {
            return Ok(None);
        };
        let start = index * PIECE_BYTES;
        let length = PIECE_BYTES.min(self.state_bytes.saturating_sub(start));
        file.read_vec(STATE_OFFSET + start as u64, length)
    }
}

#[derive(Default)]
pub(crate) struct HeldSnapshots(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// Newest first.
    all: Vec<Arc<HeldSnapshot>>,
    /// The one that is being copied to the archive, and how many were made since the copy last gained.
    copied: Option<(u64, u32)>,
}

impl HeldSnapshots {
    /// Damaged ones are removed.
    pub fn load(&self, files: &Files, state: &State) -> Result<(), StorageError> {
        for name in files.list()? {
            if let Name::Snapshot(_) = name {
                let file = files.load::<SnapshotFile>(name)?;
                match file.filter(|file| file.state.network() == state.network()) {
                    Some(file) => self.insert(files, HeldSnapshot::new(file))?,
                    None => files.remove(name)?,
                }
            }
        }
        Ok(())
    }

    pub fn save(&self, files: &Files, file: SnapshotFile) -> Result<(), StorageError> {
        files.save(Name::Snapshot(file.state.tip().sequence), &file)?;
        self.insert(files, HeldSnapshot::new(file))
    }

    fn insert(&self, files: &Files, new: HeldSnapshot) -> Result<(), StorageError> {
        self.change(files, |Held { all, copied }| {
            all.retain(|other| other.sequence() != new.sequence());
            let place = all.partition_point(|other| other.sequence() > new.sequence());
            all.insert(place, Arc::new(new));
            *copied = copied.map(|(sequence, made)| (sequence, made + 1));
            copied.take_if(|(_, made)| *made > PATIENCE_FOR_A_COPY);
        })
    }

    /// Keeps this snapshot, and so its outputs, for a while longer. `None` lets go of the last one.
    pub fn keep_for_copy(&self, files: &Files, sequence: Option<u64>) -> Result<(), StorageError> {
        self.change(files, |held| held.copied = sequence.map(|it| (it, 0)))
    }

    /// Afterwards it drops those that are no longer kept.
    fn change(&self, files: &Files, change: impl FnOnce(&mut Held)) -> Result<(), StorageError> {
        let dropped = {
            let held = &mut *self.0.lock();
            change(held);
            let (older, copied) = (KEPT.min(held.all.len()).., held.copied.map(|it| it.0));
            Vec::from_iter((held.all).extract_if(older, |it| Some(it.sequence()) != copied))
        };
        dropped
            .iter()
            .try_for_each(|old| files.erase(Name::Snapshot(old.sequence())))
    }

    /// Those that peers are told of. One that is kept only for the archive may go at any moment.
    pub fn offered(&self, tip: u64) -> Vec<Snapshot> {
        let newest = self.up_to(tip).into_iter().take(KEPT);
        newest.map(|held| held.snapshot.clone()).collect()
    }

    /// Those that follow no later ledger than `tip`.
    pub fn up_to(&self, tip: u64) -> Vec<Arc<HeldSnapshot>> {
        let held = self.0.lock();
        let reached = held.all.iter().filter(|held| held.sequence() <= tip);
        reached.cloned().collect()
    }
}
