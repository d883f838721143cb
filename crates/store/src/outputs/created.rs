//! The outputs that ledgers have created, in segments of a fixed range of numbers.

use std::collections::BTreeMap;
use std::ops::Range;

use trellis_ledger::{OUTPUT_BYTES, Output};
use trellis_replica::StorageError;

use super::record::{self, RECORD_BYTES};
use super::segment::Segment;
use super::write_back::WriteBack;
use crate::Name;
use crate::disk::{Files, Handle};
use crate::span::{Span, WIDEST};

/// Beyond this many open segments, the oldest is closed.
const MAX_OPEN_SEGMENTS: usize = 256;

/// Which numbers are in which segment.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    first: u64,
    pub per_segment: u64,
}

impl Layout {
    pub fn new(genesis_outputs: u64, per_segment: u32) -> Layout {
        assert!(
            u64::from(per_segment) * WIDEST <= 1 << 32,
            "positions have 32 bits"
        );
        Layout {
            first: genesis_outputs,
            per_segment: per_segment.into(),
        }
    }

    pub fn segment_of(self, number: u64) -> u64 {
        (number - self.first) / self.per_segment
    }

    pub fn numbers(self, segment: u64) -> Range<u64> {
        self.numbers_of(Span::single(segment))
    }

    pub fn numbers_of(self, span: Span) -> Range<u64> {
        self.first + span.first * self.per_segment..self.first + span.end() * self.per_segment
    }
}

pub(crate) struct Created {
    files: Files,
    layout: Layout,
    /// By their first segment. No two overlap.
    open: BTreeMap<u64, (Span, Segment)>,
    unsynced: BTreeMap<u64, Handle>,
    pub write_back: WriteBack,
    records: Vec<u8>,
}

impl Created {
    pub fn new(files: &Files, layout: Layout) -> Created {
        Created {
            files: files.clone(),
            layout,
            open: BTreeMap::new(),
            unsynced: BTreeMap::new(),
            write_back: WriteBack::default(),
            records: Vec::new(),
        }
    }

    /// `None` if it is damaged or gone.
    pub fn read(&mut self, number: u64) -> Result<Option<Output>, StorageError> {
        let layout = self.layout;
        let (span, segment) = self.segment(layout.segment_of(number))?;
        segment.read(layout.numbers_of(*span).start, number)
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
                file.write_over_damage(offset, &self.records)?;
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
    pub fn close(&mut self, span: Span) {
        self.open
            .retain(|first, _| !span.segments().contains(first));
    }

    fn segment(&mut self, segment: u64) -> Result<&mut (Span, Segment), StorageError> {
        let nearest = self.open.range(..=segment).next_back();
        let first = match nearest.filter(|(_, (span, _))| segment < span.end()) {
            Some((first, _)) => *first,
            None => {
                if self.open.len() > MAX_OPEN_SEGMENTS {
                    self.open.pop_first();
                }
                let (span, opened) = Segment::open(&self.files, segment)?;
                self.close(span);
                self.open.insert(span.first, (span, opened));
                span.first
            }
        };
        Ok(self.open.get_mut(&first).expect("it is open by now"))
    }

    fn writable(&mut self, number: u64) -> Result<Option<Handle>, StorageError> {
        let files = self.files.clone();
        let (_, segment) = self.segment(number)?;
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
