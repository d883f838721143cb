//! The two forms of a segment of outputs.
//!
//! A whole one is a record for each number. A packed one is a position and a record for each output that was unspent,
//! in order, and then the first position of each block of those. Only that last list is held in memory. A packed
//! file may hold a whole span of segments.

use trellis_ledger::{OUTPUT_BYTES, Output};
use trellis_replica::StorageError;

use super::prefetch::Extent;
use super::record::{self, RECORD_BYTES};
use crate::Name;
use crate::disk::{Files, Handle};
use crate::span::Span;

pub(crate) const ENTRY_BYTES: usize = 4 + RECORD_BYTES;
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

/// An output's number and its bytes.
pub(crate) type NumberedOutput = (u64, [u8; OUTPUT_BYTES]);

/// Writes a run of the `total` outputs of a packed segment whose first number is `start`. It has `before` ahead of it.
pub(crate) fn write_packed(
    file: &Handle,
    start: u64,
    run: &[NumberedOutput],
    before: u64,
    total: u64,
) -> Result<(), StorageError> {
    let (mut entries, mut block_starts) = (Vec::with_capacity(run.len() * ENTRY_BYTES), Vec::new());
    for (rank, (number, output)) in (before..).zip(run) {
        let position = ((number - start) as u32).to_le_bytes();
        entries.extend(position);
        record::encode_one(*number, output, &mut entries);
        if rank.is_multiple_of(BLOCK_ENTRIES as u64) {
            block_starts.extend(position);
        }
    }
    file.write_through(before * ENTRY_BYTES as u64, &entries)?;
    let blocks_before = before.div_ceil(BLOCK_ENTRIES as u64);
    file.write_through(
        total * ENTRY_BYTES as u64 + 4 * blocks_before,
        &block_starts,
    )
}

/// Writes a run of outputs into a whole segment whose first number is `start`, with zeros for the numbers between them.
pub(crate) fn write_whole(
    file: &Handle,
    start: u64,
    run: &[NumberedOutput],
) -> Result<(), StorageError> {
    let (first, mut records) = (run[0].0, Vec::new());
    for (number, output) in run {
        records.resize((number - first) as usize * RECORD_BYTES, 0);
        record::encode_one(*number, output, &mut records);
    }
    file.write_through((first - start) * RECORD_BYTES as u64, &records)
}

impl Segment {
    /// The file that has this segment, and all the segments that it has. A wider file replaces those within it.
    pub fn open(files: &Files, segment: u64) -> Result<(Span, Segment), StorageError> {
        // Compaction may replace the file between two of our tries, so we look twice before we call it gone.
        for _ in 0..2 {
            for span in Span::around(segment) {
                if let Some(file) = files.open(Name::Packed(span))? {
                    return Ok((span, Segment::packed(file)?));
                }
            }
            if let Some(file) = files.open(Name::Outputs(segment))? {
                return Ok((Span::single(segment), Segment::Whole(file)));
            }
        }
        Ok((Span::single(segment), Segment::Gone))
    }

    pub(super) fn packed(file: Handle) -> Result<Segment, StorageError> {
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

    /// The bytes that hold this output, if any can: its record, or its block of a packed file. `start` is the segment's first
    /// number.
    pub(super) fn extent(&self, start: u64, number: u64) -> Option<Extent<'_>> {
        let (file, offset, length) = match self {
            Segment::Whole(file) => (file, (number - start) as usize * RECORD_BYTES, RECORD_BYTES),
            Segment::Packed {
                file,
                entries,
                block_starts,
            } => {
                let block = block_starts
                    .partition_point(|first| *first <= (number - start) as u32)
                    .checked_sub(1)?;
                let count = (entries - block * BLOCK_ENTRIES).min(BLOCK_ENTRIES);
                (file, block * BLOCK_BYTES, count * ENTRY_BYTES)
            }
            Segment::Gone => return None,
        };
        Some(Extent {
            file,
            offset: offset as u64,
            length,
        })
    }

    /// `start` is the segment's first number.
    pub fn read(&self, start: u64, number: u64) -> Result<Option<Output>, StorageError> {
        if let Segment::Whole(file) = self {
            return read_record(file, start, number);
        }
        let Some(block) = self.extent(start, number) else {
            return Ok(None);
        };
        let bytes = &mut [0; BLOCK_BYTES][..block.length];
        if !block.file.read(block.offset, bytes)? {
            return Ok(None);
        }
        let position = (number - start) as u32;
        let found = bytes
            .chunks(ENTRY_BYTES)
            .find_map(|entry| entry.strip_prefix(&position.to_le_bytes()));
        Ok(found.and_then(|record| record::decode(number, record)))
    }

    /// The same for many rising `numbers`, with one long read wherever that succeeds.
    pub fn read_run(
        &self,
        start: u64,
        numbers: &[u64],
    ) -> Result<Vec<Option<Output>>, StorageError> {
        let together = self.read_together(start, numbers)?.into_iter();
        let or_alone = |(number, output): (&u64, Option<Output>)| match output {
            Some(output) => Ok(Some(output)),
            None => self.read(start, *number),
        };
        let padded = together.chain(std::iter::repeat(None));
        numbers.iter().zip(padded).map(or_alone).collect()
    }

    /// Empty if the read fails.
    fn read_together(
        &self,
        start: u64,
        numbers: &[u64],
    ) -> Result<Vec<Option<Output>>, StorageError> {
        let Some((&first, &last)) = numbers.first().zip(numbers.last()) else {
            return Ok(Vec::new());
        };
        let position = |number: u64| (number - start) as u32;
        Ok(match self {
            Segment::Whole(file) => {
                let length = (last - first + 1) as usize * RECORD_BYTES;
                let bytes = file
                    .read_vec((first - start) * RECORD_BYTES as u64, length)?
                    .unwrap_or_default();
                let records = bytes.as_chunks::<RECORD_BYTES>().0;
                let decode =
                    |number: &u64| record::decode(*number, records.get((number - first) as usize)?);
                numbers.iter().map(decode).collect()
            }
            Segment::Packed {
                file,
                entries,
                block_starts,
            } => {
                let blocks_up_to =
                    |number| block_starts.partition_point(|at| *at <= position(number));
                let from = blocks_up_to(first).saturating_sub(1) * BLOCK_ENTRIES;
                let count = (blocks_up_to(last) * BLOCK_ENTRIES)
                    .min(*entries)
                    .saturating_sub(from);
                let bytes = file
                    .read_vec((from * ENTRY_BYTES) as u64, count * ENTRY_BYTES)?
                    .unwrap_or_default();
                let mut entries = bytes.chunks(ENTRY_BYTES);
                let decode = |number: &u64| {
                    let wanted = position(*number).to_le_bytes();
                    record::decode(
                        *number,
                        entries.find_map(|entry| entry.strip_prefix(&wanted))?,
                    )
                };
                numbers.iter().map(decode).collect()
            }
            Segment::Gone => Vec::new(),
        })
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
