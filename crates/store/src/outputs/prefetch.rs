//! Having the disk fetch many scattered outputs at once, where they are not in the page cache.
//!
//! A disk serves dozens of reads in about the time of one, but only if it has them all before anyone waits. Announcing a read
//! takes a system call, which costs more than reading a cached output does. So a sample decides whether to announce any.

use crate::disk::Handle;

/// One read in this many is sampled. Whatever the share of uncached outputs, a call then overlooks at most 16 / e = 6 of
/// them on average.
const SAMPLE_EVERY: usize = 16;

/// Some bytes of a file.
pub(super) struct Extent<'a> {
    pub file: &'a Handle,
    pub offset: u64,
    pub length: usize,
}

/// Starts the reads, and waits for none. It changes only how soon a later read ends, and never what that returns.
pub(super) fn prefetch(reads: &[Extent]) {
    let mut sample = reads.iter().step_by(SAMPLE_EVERY);
    if reads.len() > 1 && sample.any(|it| it.file.is_uncached(it.offset)) {
        for it in reads {
            it.file.start_reading(it.offset, it.length as u64);
        }
    }
}
