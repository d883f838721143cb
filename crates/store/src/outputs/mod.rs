//! The outputs, each found by its number with one read.
//!
//! The first outputs are the genesis's, and are kept for good, as history. Later ones go into segments of a fixed
//! range of numbers. They repeat what the log says, so they are never synced on the way to "confirmed", and any that
//! is lost is made again from the log. A finished segment that is mostly spent is packed, or removed.

mod ahead;
mod compact;
mod first;
pub(crate) mod record;
mod recreate;
mod segment;
mod write_back;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use trellis_ledger::{OUTPUT_BYTES, Output};
use trellis_replica::StorageError;

pub(crate) use ahead::Readers;
pub(crate) use compact::compact;
pub use first::CHUNKS_PER_FILE;
pub(crate) use first::{First, chunk_place, read_chunk};
use record::RECORD_BYTES;
pub(crate) use recreate::{Recreated, recreate};
use segment::Segment;
use write_back::WriteBack;

use crate::Name;
use crate::disk::{Files, Handle};
use crate::library::Library;

/// Beyond this many open segments, the oldest is closed.
const MAX_OPEN_SEGMENTS: usize = 256;

/// Which numbers are in which segment.
#[derive(Clone, Copy)]
struct Layout {
    first: u64,
    per_segment: u64,
}

impl Layout {
    fn of(library: &Library) -> Layout {
        Layout {
            first: library.genesis.output_count,
            per_segment: library.options.segment_outputs.into(),
        }
    }

    fn segment_of(self, number: u64) -> u64 {
        (number - self.first) / self.per_segment
    }

    fn numbers(self, segment: u64) -> Range<u64> {
        let start = self.first + segment * self.per_segment;
        start..start + self.per_segment
    }
}

/// The outputs that ledgers have created.
pub(crate) struct Created {
    files: Files,
    layout: Layout,
    open: BTreeMap<u64, Segment>,
    unsynced: BTreeMap<u64, Handle>,
    pub write_back: WriteBack,
    records: Vec<u8>,
}

impl Created {
    pub fn new(library: &Library) -> Created {
        Created {
            files: library.files.clone(),
            layout: Layout::of(library),
            open: BTreeMap::new(),
            unsynced: BTreeMap::new(),
            write_back: WriteBack::default(),
            records: Vec::new(),
        }
    }

    /// `None` if it is damaged or gone.
    pub fn read(&mut self, number: u64) -> Result<Option<Output>, StorageError> {
        let numbers = self.layout.numbers(self.layout.segment_of(number));
        self.segment(self.layout.segment_of(number))?
            .read(numbers.start, number)
    }

    /// `outputs` are laid end to end. Returns the packed segments among theirs, which cannot be written to.
    pub fn write(&mut self, mut first: u64, mut outputs: &[u8]) -> Result<Vec<u64>, StorageError> {
        let mut packed = Vec::new();
        while !outputs.is_empty() {
            let segment = self.layout.segment_of(first);
            let numbers = self.layout.numbers(segment);
            let (part, rest) = outputs.split_at(
                outputs
                    .len()
                    .min((numbers.end - first) as usize * OUTPUT_BYTES),
            );
            if let Some(file) = self.writable(segment)? {
                self.records.clear();
                record::encode(first, part, &mut self.records);
                let offset = (first - numbers.start) * RECORD_BYTES as u64;
                file.write(offset, &self.records)?;
                self.write_back
                    .add(&file, offset..offset + self.records.len() as u64);
                self.unsynced.insert(segment, file);
            } else {
                packed.push(segment);
            }
            (first, outputs) = (numbers.end, rest);
        }
        Ok(packed)
    }

    /// The files that the next checkpoint must sync.
    pub fn take_unsynced(&mut self) -> Vec<Handle> {
        std::mem::take(&mut self.unsynced).into_values().collect()
    }

    /// Lets go of a file that was replaced, which frees its room on the disk.
    pub fn close(&mut self, segment: u64) {
        self.open.remove(&segment);
    }

    fn segment(&mut self, segment: u64) -> Result<&mut Segment, StorageError> {
        if self.open.len() > MAX_OPEN_SEGMENTS {
            self.open.pop_first();
        }
        Ok(match self.open.entry(segment) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Segment::open(&self.files, segment)?),
        })
    }

    fn writable(&mut self, number: u64) -> Result<Option<Handle>, StorageError> {
        let files = self.files.clone();
        let segment = self.segment(number)?;
        if matches!(segment, Segment::Gone) {
            *segment = Segment::Whole(files.open_or_create(Name::Outputs(number))?);
        }
        Ok(if let Segment::Whole(file) = segment {
            Some(file.clone())
        } else {
            None
        })
    }
}
