//! The first outputs, which the genesis lists by the hashes of their chunks.
//!
//! A file has its name only once it is whole. So a start learns what is missing from the names alone, and a node that
//! is interrupted while it fetches them loses only the files that it had begun. A packed file is never mended in place: if one of
//! its chunks is needed, the whole file is fetched again.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, Genesis, OUTPUT_BYTES, Output};
use trellis_replica::StorageError;

use super::record::{self, RECORD_BYTES};
use super::segment::{Segment, read_record};
use crate::Name;
use crate::disk::{Files, Handle};

pub const CHUNKS_PER_FILE: u64 = 64;
pub(super) const OUTPUTS_PER_FILE: u64 = CHUNKS_PER_FILE * GENESIS_CHUNK_OUTPUTS;

pub(crate) struct ChunkPlace {
    pub file: u64,
    pub offset: u64,
}

pub(crate) fn chunk_place(index: u64) -> ChunkPlace {
    ChunkPlace {
        file: index / CHUNKS_PER_FILE,
        offset: index % CHUNKS_PER_FILE * GENESIS_CHUNK_OUTPUTS * RECORD_BYTES as u64,
    }
}

pub(crate) fn numbers_of(file: u64, output_count: u64) -> Range<u64> {
    file * OUTPUTS_PER_FILE..output_count.min((file + 1) * OUTPUTS_PER_FILE)
}

pub(crate) fn chunks_of(file: u64, chunks: u64) -> Range<u64> {
    file * CHUNKS_PER_FILE..chunks.min((file + 1) * CHUNKS_PER_FILE)
}

/// The packed form is there before the whole one goes, so looking in this order cannot miss both.
pub(super) fn open_file(files: &Files, file: u64) -> Result<Segment, StorageError> {
    match files.open(Name::GenesisOutputs(file))? {
        Some(whole) => Ok(Segment::Whole(whole)),
        None => (files.open(Name::PackedGenesis(file))?).map_or(Ok(Segment::Gone), Segment::packed),
    }
}

/// The bytes that the genesis lists the hash of, unless they are damaged in the chunk's `file`.
pub(crate) fn read_chunk(
    file: &Handle,
    genesis: &Genesis,
    index: u64,
) -> Result<Option<Vec<u8>>, StorageError> {
    let offset = chunk_place(index).offset;
    let first = index * GENESIS_CHUNK_OUTPUTS;
    let count = GENESIS_CHUNK_OUTPUTS.min(genesis.output_count - first) as usize;
    let Some(records) = file.read_vec(offset, count * RECORD_BYTES)? else {
        return Ok(None);
    };
    let mut outputs = Vec::with_capacity(count * OUTPUT_BYTES);
    for (number, bytes) in (first..).zip(records.chunks(RECORD_BYTES)) {
        let Some(output) = record::decode(number, bytes) else {
            return Ok(None);
        };
        outputs.extend_from_slice(&output.to_bytes());
    }
    Ok((Genesis::chunk_hash(&outputs) == genesis.chunks[index as usize]).then_some(outputs))
}

pub(crate) struct First {
    files: Files,
    chunks: u64,
    open: Vec<Segment>,
    drafts: BTreeMap<u64, Draft>,
}

/// A file that is being fetched.
struct Draft {
    file: Handle,
    /// A bit for every chunk that it has.
    written: u64,
}

impl First {
    pub fn open(files: &Files, genesis: &Genesis) -> Result<First, StorageError> {
        let chunks = genesis.chunks.len() as u64;
        let open = (0..chunks.div_ceil(CHUNKS_PER_FILE)).map(|file| open_file(files, file));
        Ok(First {
            files: files.clone(),
            chunks,
            open: open.collect::<Result<_, _>>()?,
            drafts: BTreeMap::new(),
        })
    }

    /// Lets go of a file that was replaced, which frees its room on the disk.
    pub fn reopen(&mut self, file: u64) -> Result<(), StorageError> {
        self.open[file as usize] = open_file(&self.files, file)?;
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        !self.open.iter().any(|it| matches!(it, Segment::Gone))
    }

    /// The chunks of the files that are not there.
    pub fn absent_chunks(&self) -> impl Iterator<Item = u64> {
        (0..)
            .zip(&self.open)
            .filter(|(_, file)| matches!(file, Segment::Gone))
            .flat_map(|(file, _)| chunks_of(file, self.chunks))
    }

    /// The chunks that this file still needs, if it is being fetched.
    pub fn unwritten_chunks(&self, file: u64) -> impl Iterator<Item = u64> {
        let written = self.drafts.get(&file).map_or(u64::MAX, |it| it.written);
        chunks_of(file, self.chunks).filter(move |it| written >> (it % CHUNKS_PER_FILE) & 1 == 0)
    }

    pub fn read(&self, number: u64) -> Result<Option<Output>, StorageError> {
        let file = number / OUTPUTS_PER_FILE;
        let start = file * OUTPUTS_PER_FILE;
        match (
            self.open[file as usize].read(start, number)?,
            self.drafts.get(&file),
        ) {
            (None, Some(draft)) => read_record(&draft.file, start, number),
            (found, _) => Ok(found),
        }
    }

    pub fn write_chunk(&mut self, index: u64, outputs: &[u8]) -> Result<(), StorageError> {
        let ChunkPlace { file, offset } = chunk_place(index);
        let mut records = Vec::new();
        record::encode(index * GENESIS_CHUNK_OUTPUTS, outputs, &mut records);
        if let Segment::Whole(whole) = &self.open[file as usize] {
            return whole
                .write_over_damage(offset, &records)
                .and_then(|()| whole.sync());
        }
        let chunks = chunks_of(file, self.chunks).count();
        let Draft {
            file: draft,
            written,
        } = match self.drafts.entry(file) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Draft {
                file: self.files.draft(Name::GenesisOutputs(file))?,
                written: 0,
            }),
        };
        draft.write_through(offset, &records)?;
        *written |= 1 << (index % CHUNKS_PER_FILE);
        if written.count_ones() as usize == chunks {
            self.files.publish(draft)?;
            self.files.sync_names()?;
            self.open[file as usize] = Segment::Whole(draft.clone());
            self.drafts.remove(&file);
        }
        Ok(())
    }
}
