//! Making a snapshot, which is a maintenance task.
//!
//! Only the chunks in which an output was spent or made since the last snapshot are read and hashed.

use std::ops::Range;

use trellis_ledger::snapshot::{Chunk, Manifest, part_hash, piece_hashes};
use trellis_ledger::{Output, SpentBits, State};
use trellis_replica::StorageError;

use crate::shared_store::SharedStore;
use crate::snapshots::SnapshotFile;

/// `state` must be durable. It makes none if something that it needs is still on its way from a peer.
pub(crate) fn make_snapshot(
    shared: &SharedStore,
    state: State,
    chunk_outputs: usize,
) -> Result<(), StorageError> {
    let sequence = state.tip().sequence;
    tracing::info!(sequence, "making a snapshot");
    let created = shared.genesis.output_count..state.tip().output_count;
    let earlier = shared.snapshots.up_to(sequence).into_iter().next();
    let (mut chunks, mut outputs_read) = (Vec::new(), 0);
    for range in cut(state.spent(), created, chunk_outputs as u64) {
        let unchanged = (earlier.as_ref()).and_then(|it| it.unchanged_chunk(&state, &range));
        if let Some(chunk) = unchanged {
            chunks.push(chunk);
            continue;
        }
        let numbers: Vec<u64> = state.spent().unspent_in(range).collect();
        let outputs = shared.read_or_recreate(&numbers)?;
        let Some(outputs) = outputs.filter(|_| !shared.queue.is_closed()) else {
            tracing::warn!(sequence, "no snapshot is made of this ledger");
            return Ok(());
        };
        let encoded: Vec<_> = outputs.iter().map(Output::to_bytes).collect();
        outputs_read += numbers.len();
        chunks.push(Chunk {
            numbers: numbers[0]..numbers[numbers.len() - 1] + 1,
            hash: part_hash(encoded.as_flattened()),
        });
    }
    let (pieces, chunk_count) = (piece_hashes(&state), chunks.len());
    let manifest = Manifest { pieces, chunks };
    (shared.snapshots).save(&shared.files, SnapshotFile { state, manifest })?;
    tracing::info!(
        sequence,
        chunks = chunk_count,
        outputs_read,
        "made a snapshot"
    );
    Ok(())
}

/// Splits `numbers` into rising ranges that each have from one to `most` unspent outputs.
///
/// A range with too many is split at its roundest number in binary. So where one chunk ends does not depend on how
/// many outputs were spent in the chunks before it, as it would if each took the next `most`.
fn cut(spent: &SpentBits, numbers: Range<u64>, most: u64) -> Vec<Range<u64>> {
    let (mut ranges, mut uncut) = (Vec::new(), vec![numbers]);
    while let Some(range) = uncut.pop() {
        let unspent = spent.count_unspent(range.clone());
        if unspent > most {
            let low_bits = (range.start ^ (range.end - 1)).ilog2();
            let middle = (range.end - 1) >> low_bits << low_bits;
            uncut.extend([middle..range.end, range.start..middle]);
        } else if unspent > 0 {
            ranges.push(range);
        }
    }
    ranges
}
