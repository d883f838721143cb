//! Pacing new outputs on their way to the disk.
//!
//! A ledger creates its outputs all at once, and just then the log must be synced. Sent at once they would stand in
//! front of that sync; left alone they would pile up into a burst. So they follow in step with the next batches.

use std::collections::VecDeque;
use std::ops::Range;

use crate::disk::Handle;

/// Smaller writes cost the disk more than they save.
const STEP_BYTES: u64 = 256 << 10;
/// A node that is catching up is sent no batches. What it owes beyond this goes at once.
const MAX_OWED_BYTES: u64 = 8 << 20;
const MAX_OWED_RANGES: usize = 64;
const PAGE_BYTES: u64 = 4096;

#[derive(Default)]
pub(crate) struct WriteBack {
    owed: VecDeque<(Handle, Range<u64>)>,
    earned_bytes: u64,
}

impl WriteBack {
    pub(super) fn add(&mut self, file: &Handle, range: Range<u64>) {
        match self.owed.back_mut() {
            Some((last, owed)) if last.name() == file.name() && owed.end == range.start => {
                owed.end = range.end
            }
            _ => self.owed.push_back((file.clone(), range)),
        }
        while self.owed_bytes() > MAX_OWED_BYTES || self.owed.len() > MAX_OWED_RANGES {
            self.send(MAX_OWED_BYTES / 2);
        }
    }

    /// Outputs come to about half of the payments' bytes, so at three quarters they are gone before the next come.
    pub fn keep_pace(&mut self, batch_bytes: usize) {
        self.earned_bytes += batch_bytes as u64 * 3 / 4;
        if self.earned_bytes >= STEP_BYTES {
            let earned = std::mem::take(&mut self.earned_bytes);
            self.send(earned);
        }
    }

    fn owed_bytes(&self) -> u64 {
        self.owed
            .iter()
            .map(|(_, range)| range.end - range.start)
            .sum()
    }

    fn send(&mut self, bytes: u64) {
        let Some((file, range)) = self.owed.front_mut() else {
            return;
        };
        let end = range.end.min(range.start + bytes);
        // The page that is still filling goes with the next range.
        let [from, to] = [range.start, end].map(|offset| offset / PAGE_BYTES * PAGE_BYTES);
        file.start_write_back(from, to - from);
        range.start = end;
        if range.is_empty() {
            self.owed.pop_front();
        }
    }
}
