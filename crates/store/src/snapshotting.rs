//! Making a snapshot, which is a maintenance task.

use trellis_ledger::snapshot::{Chunk, Manifest, part_hash, piece_hashes};
use trellis_ledger::{Output, State};
use trellis_replica::StorageError;

use crate::outputs::read_or_recreate;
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
    let Some(chunks) = hash_chunks(shared, &state, chunk_outputs)? else {
        tracing::warn!(sequence, "no snapshot is made of this ledger");
        return Ok(());
    };
    let chunk_count = chunks.len();
    let (pieces, state_bytes) = piece_hashes(&state);
    let file = SnapshotFile {
        state_bytes: (state_bytes.try_into())
            .map_err(|_| StorageError::Failed("the state has over 4 GiB".into()))?,
        state,
        manifest: Manifest { pieces, chunks },
    };
    shared.snapshots.save(&shared.files, file)?;
    tracing::info!(sequence, chunks = chunk_count, "made a snapshot");
    Ok(())
}

/// `None` if an output cannot be read, or the store is closed meanwhile.
fn hash_chunks(
    shared: &SharedStore,
    state: &State,
    chunk_outputs: usize,
) -> Result<Option<Vec<Chunk>>, StorageError> {
    let created = shared.genesis.output_count..state.tip().output_count;
    let (mut unspent, mut chunks) = (state.spent().unspent_in(created), Vec::new());
    while !shared.queue.is_closed() {
        let numbers: Vec<u64> = unspent.by_ref().take(chunk_outputs).collect();
        let Some((first, last)) = numbers.first().zip(numbers.last()) else {
            return Ok(Some(chunks));
        };
        let Some(outputs) = read_or_recreate(&shared.files, shared.layout, shared, &numbers)?
        else {
            break;
        };
        let encoded: Vec<_> = outputs.iter().map(Output::to_bytes).collect();
        chunks.push(Chunk {
            numbers: *first..last + 1,
            hash: part_hash(encoded.as_flattened()),
        });
    }
    Ok(None)
}
