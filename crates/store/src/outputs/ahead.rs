//! Reading outputs from other threads than the replica's, ahead of the ledger that will spend them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use trellis_ledger::Output;
use trellis_replica::StorageError;

use super::Layout;
use super::first::{self, OUTPUTS_PER_FILE};
use super::prefetch::prefetch;
use super::record::{self, RECORD_BYTES};
use super::segment::Segment;
use crate::disk::{Files, Mapping, gather};

/// Files of created outputs that stay open. 400 million unspent outputs take 400 to 1,600, and opening a packed one reads a
/// list of up to 128 KiB, which is also the memory that it takes.
const MAX_OPEN_SEGMENTS: usize = 2_048;
/// One call reads from this many files at once.
const FILES_AT_ONCE: usize = 128;

pub(crate) struct Readers {
    files: Files,
    layout: Layout,
    /// By their first numbers. No two overlap. All threads share them, since each mapping has its own pages to fault in.
    open: Mutex<BTreeMap<u64, Arc<OutputsFile>>>,
}

struct OutputsFile {
    numbers: Range<u64>,
    segment: Segment,
}

impl OutputsFile {
    /// Only a file with a record for each number is mapped.
    fn mapping(&self) -> Option<Arc<Mapping>> {
        let Segment::Whole(file) = &self.segment else {
            return None;
        };
        file.mapping(self.offset_of(self.numbers.end))
    }

    fn offset_of(&self, number: u64) -> usize {
        (number - self.numbers.start) as usize * RECORD_BYTES
    }
}

impl Readers {
    pub fn new(files: Files, layout: Layout) -> Readers {
        Readers {
            files,
            layout,
            open: Mutex::default(),
        }
    }

    /// Gives `None` for numbers from `output_count` on, and for outputs that cannot be read.
    pub fn read(
        &self,
        output_count: u64,
        numbers: &[u64],
    ) -> Result<Vec<Option<Output>>, StorageError> {
        let mut rising = Vec::from_iter(numbers.iter().copied().zip(0..numbers.len()));
        rising.retain(|(number, _)| *number < output_count);
        rising.sort_unstable();
        let (mut outputs, mut rest) = (vec![None; numbers.len()], &rising[..]);
        while !rest.is_empty() {
            // However the numbers were chosen, only so many files are held open for them.
            let mut runs = Vec::new();
            while let Some((number, _)) = rest.first().filter(|_| runs.len() < FILES_AT_ONCE) {
                let file = self.file_with(*number)?;
                let run;
                (run, rest) = rest.split_at(rest.partition_point(|it| it.0 < file.numbers.end));
                runs.push((file.mapping(), file, run));
            }
            let mut places = Vec::with_capacity(rising.len());
            let mut extents = Vec::with_capacity(rising.len());
            for (mapping, file, run) in &runs {
                let extent = |it: &(u64, _)| file.segment.extent(file.numbers.start, it.0);
                extents.extend(run.iter().filter_map(extent));
                if let Some(mapping) = mapping.as_deref() {
                    places.extend(run.iter().map(|it| (mapping, file.offset_of(it.0))));
                }
            }
            prefetch(&extents);
            let mut gathered = gather::<RECORD_BYTES>(&places).into_iter();
            for (mapping, file, run) in &runs {
                for &(number, index) in *run {
                    outputs[index] = match mapping.as_ref().and_then(|_| gathered.next()?) {
                        Some(record) => record::decode(number, &record),
                        None => file.segment.read(file.numbers.start, number)?,
                    };
                }
            }
        }
        Ok(outputs)
    }

    /// Lets go of the files that were replaced, which frees their room on the disk.
    pub fn close(&self, numbers: Range<u64>) {
        self.open.lock().retain(|first, _| !numbers.contains(first));
    }

    fn file_with(&self, number: u64) -> Result<Arc<OutputsFile>, StorageError> {
        let mut open = self.open.lock();
        if let Some((_, file)) = open.range(..=number).next_back()
            && file.numbers.contains(&number)
        {
            return Ok(file.clone());
        }
        let (file, first_created) = (
            Arc::new(self.open_file(number)?),
            self.layout.numbers(0).start,
        );
        // A file of the genesis that is not there yet is being fetched.
        if number >= first_created || !matches!(file.segment, Segment::Gone) {
            let oldest = open.range(first_created..).rev().nth(MAX_OPEN_SEGMENTS);
            let oldest = oldest.map(|(first, _)| *first);
            open.retain(|first, _| !file.numbers.contains(first) && Some(*first) != oldest);
            open.insert(file.numbers.start, file.clone());
        }
        Ok(file)
    }

    fn open_file(&self, number: u64) -> Result<OutputsFile, StorageError> {
        let first_created = self.layout.numbers(0).start;
        if number >= first_created {
            let (span, segment) = Segment::open(&self.files, self.layout.segment_of(number))?;
            let numbers = self.layout.numbers_of(span);
            return Ok(OutputsFile { numbers, segment });
        }
        let index = number / OUTPUTS_PER_FILE;
        Ok(OutputsFile {
            numbers: first::numbers_of(index, first_created),
            segment: first::open_file(&self.files, index)?,
        })
    }
}
