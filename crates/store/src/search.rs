//! Searching the headers.

use std::ops::Range;

/// The first of `sequences` that `is_reached`, or else their end. All after that one must be reached too.
///
/// It halves the range at the roundest number in binary, and asks about the ledger before that. Those are the last
/// headers of volumes, which never leave the folder, so a search reads no more than one volume from the archive.
pub(crate) fn first_reached<E>(
    sequences: Range<u64>,
    mut is_reached: impl FnMut(u64) -> Result<bool, E>,
) -> Result<u64, E> {
    let (mut low, mut high) = (sequences.start, sequences.end);
    while low < high {
        let low_bits = (low ^ high).ilog2();
        let middle = (high >> low_bits << low_bits) - 1;
        if is_reached(middle)? {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    Ok(low)
}
