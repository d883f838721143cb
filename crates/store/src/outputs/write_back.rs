//! Spreading the write-back of new outputs over time.
//!
//! A ledger creates its outputs all at once, and just then the log must be synced. Written back at once, they would
//! delay that sync. Left to the kernel, they would pile up and delay a later one. So a little is written back each time
//! that a batch arrives.

use std::collections::VecDeque;
use std::ops::Range;

use crate::disk::Handle;

/// Smaller writes cost the disk more than they save.
const STEP_BYTES: u64 = 256 << 10;
/// A node that is catching up is sent no batches. Whatever is waiting beyond this is written back at once.
const MAX_DIRTY_BYTES: u64 = 8 << 20;
const MAX_DIRTY_RANGES: usize = 64;
const PAGE_BYTES: u64 = 4096;

#[derive(Default)]
pub(crate) struct WriteBack {
    dirty: VecDeque<DirtyRange>,
    /// How much the batches since the last write-back allow.
    earned_bytes: u64,
}

struct DirtyRange {
    file: Handle,
    range: Range<u64>,
}

impl WriteBack {
    pub(super) fn add(&mut self, file: &Handle, range: Range<u64>) {
        match self.dirty.back_mut() {
            Some(last) if last.file.name() == file.name() && last.range.end == range.start => {
                last.range.end = range.end
            }
            _ => self.dirty.push_back(DirtyRange {
                file: file.clone(),
                range,
            }),
        }
        while self.dirty_bytes() > MAX_DIRTY_BYTES || self.dirty.len() > MAX_DIRTY_RANGES {
            self.send(MAX_DIRTY_BYTES / 2);
        }
    }

    /// Outputs come to about half of the payments' bytes, so writing back three quarters finishes one ledger's
    /// outputs before the next ledger's arrive.
    pub fn note_batch(&mut self, batch_bytes: usize) {
        self.earned_bytes += batch_bytes as u64 * 3 / 4;
        if self.earned_bytes >= STEP_BYTES {
            let earned = std::mem::take(&mut self.earned_bytes);
            self.send(earned);
        }
    }

    fn dirty_bytes(&self) -> u64 {
        self.dirty
            .iter()
            .map(|dirty| dirty.range.end - dirty.range.start)
            .sum()
    }

    fn send(&mut self, bytes: u64) {
        let Some(DirtyRange { file, range }) = self.dirty.front_mut() else {
            return;
        };
        let end = range.end.min(range.start + bytes);
        // The page that is still filling goes with the next range.
        let [from, to] = [range.start, end].map(|offset| offset / PAGE_BYTES * PAGE_BYTES);
        file.start_write_back(from, to - from);
        range.start = end;
        if range.is_empty() {
            self.dirty.pop_front();
        }
    }
}
