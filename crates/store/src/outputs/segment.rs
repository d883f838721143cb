//! The two forms of a segment of outputs.
//!
//! A whole one is a record for each number. A packed one is a position and a record for each output that was unspent,
//! in order, and then the first position of each block of those. Only that last list is held in memory.

use trellis_ledger::Output;
use trellis_replica::StorageError;

use super::record::{self, RECORD_BYTES};
use crate::Name;
use crate::disk::{Files, Handle};

const ENTRY_BYTES: usize = 4 + RECORD_BYTES;
const BLOCK_ENTRIES: usize = 32;
const BLOCK_BYTES: usize = BLOCK_ENTRIES * ENTRY_BYTES;

pub(crate) enum Segment {
    Whole(Handle),
    Packed {
        file: Handle,
        entries: usize,
        block_starts: Vec<u32>,
    },
    Gone,
}

/// How many outputs a packed file of this size holds.
pub(crate) fn packed_entries(size: u64) -> u64 {
    size.saturating_sub(4 * size.div_ceil(BLOCK_BYTES as u64 + 4)) / ENTRY_BYTES as u64
}

/// `outputs` are in order, with their numbers, of which the segment's first is `start`.
pub(crate) fn pack(start: u64, outputs: &[(u64, Output)]) -> Vec<u8> {
    let position = |number: u64| ((number - start) as u32).to_le_bytes();
    let mut bytes = Vec::with_capacity(outputs.len() * (ENTRY_BYTES + 1));
    for (number, output) in outputs {
        bytes.extend(position(*number));
        record::encode_one(*number, &output.to_bytes(), &mut bytes);
    }
    bytes.extend(
        outputs
            .iter()
            .step_by(BLOCK_ENTRIES)
            .flat_map(|(number, _)| position(*number)),
    );
    bytes
}

impl Segment {
    pub fn open(files: &Files, segment: u64) -> Result<Segment, StorageError> {
        let Some(file) = files.open(Name::Packed(segment))? else {
            return Ok(files
                .open(Name::Outputs(segment))?
                .map_or(Segment::Gone, Segment::Whole));
        };
        let entries = packed_entries(file.size()?) as usize;
        // The list needs no check of its own: a wrong one leads to no record that passes for the one sought.
        let list = file.read_vec(
            (entries * ENTRY_BYTES) as u64,
            4 * entries.div_ceil(BLOCK_ENTRIES),
        )?;
        let block_starts = list
            .unwrap_or_default()
            .as_chunks()
            .0
            .iter()
            .map(|at| u32::from_le_bytes(*at))
            .collect();
        Ok(Segment::Packed {
            file,
            entries,
            block_starts,
        })
    }

    /// `start` is the segment's first number.
    pub fn read(&self, start: u64, number: u64) -> Result<Option<Output>, StorageError> {
        match self {
            Segment::Whole(file) => read_record(file, start, number),
            Segment::Packed {
                file,
                entries,
                block_starts,
            } => {
                let position = (number - start) as u32;
                let Some(block) = block_starts
                    .partition_point(|first| *first <= position)
                    .checked_sub(1)
                else {
                    return Ok(None);
                };
                let bytes = &mut [0; BLOCK_BYTES]
                    [..(entries - block * BLOCK_ENTRIES).min(BLOCK_ENTRIES) * ENTRY_BYTES];
                if !file.read((block * BLOCK_BYTES) as u64, bytes)? {
                    return Ok(None);
                }
                let found = bytes
                    .chunks(ENTRY_BYTES)
                    .find_map(|entry| entry.strip_prefix(&position.to_le_bytes()));
                Ok(found.and_then(|record| record::decode(number, record)))
            }
            Segment::Gone => Ok(None),
        }
    }
}

/// From a file that has a record for each number from `start` on.
pub(super) fn read_record(
    file: &Handle,
    start: u64,
    number: u64,
) -> Result<Option<Output>, StorageError> {
    let mut bytes = [0; RECORD_BYTES];
    let whole = file.read((number - start) * RECORD_BYTES as u64, &mut bytes)?;
    Ok(record::decode(number, &bytes).filter(|_| whole))
}
