//! Dropping the spent outputs of the genesis, which the node then serves from the archive.
//!
//! A packed file is written from the archive's chunks, and not from the file that it replaces. So nothing is dropped
//! unless the archive has just given it back.

use trellis_ledger::{GENESIS_CHUNK_OUTPUTS, OUTPUT_BYTES, SpentBits};
use trellis_replica::{History, StorageError};

use super::Archiver;
use crate::Name;
use crate::archive::{genesis_chunk_name, get_genesis_chunk, put_and_verify};
use crate::compaction::SPARSE_WHEN_SHORT;
use crate::outputs::segment::{packed_entries, write_packed};
use crate::outputs::{CHUNKS_PER_FILE, chunks_of, numbers_of};
use crate::task_queue::Replaced;

impl Archiver {
    /// Packs files until `bytes` are freed, and returns how much that freed. As in compaction, only what the older
    /// snapshot has spent is dropped.
    pub(super) fn pack_first_outputs(&mut self, bytes: u64) -> Result<u64, StorageError> {
        let (shared, mut freed) = (self.shared.clone(), 0);
        let Some(held) = shared.snapshots.up_to(shared.tip()).pop() else {
            return Ok(0);
        };
        let (spent, chunks) = (held.state.spent(), shared.genesis.chunks.len() as u64);
        let size = |name| shared.files.open(name)?.map_or(Ok(0), |file| file.size());
        for file in 0..chunks.div_ceil(CHUNKS_PER_FILE) {
            let (whole, packed) = (Name::GenesisOutputs(file), Name::PackedGenesis(file));
            let numbers = numbers_of(file, shared.genesis.output_count);
            let (whole_bytes, packed_bytes) = (size(whole)?, size(packed)?);
            let room = match whole_bytes {
                0 => packed_entries(packed_bytes),
                _ => numbers.end - numbers.start,
            };
            let is_sparse = (spent.count_unspent(numbers) as f64) < SPARSE_WHEN_SHORT * room as f64;
            let is_awaited =
                (shared.damage.lock().chunks.range(chunks_of(file, chunks))).count() > 0;
            if freed < bytes && is_sparse && !is_awaited && self.write_packed_file(file, spent)? {
                shared.files.remove(whole)?;
                shared.queue.note_replaced(Replaced::First { file });
                freed += (whole_bytes + packed_bytes).saturating_sub(size(packed)?);
            }
        }
        Ok(freed)
    }

    /// False if neither the archive nor the folder has one of its chunks, which is then on its way from a peer.
    fn write_packed_file(&mut self, file: u64, spent: &SpentBits) -> Result<bool, StorageError> {
        self.identify()?;
        let shared = self.shared.clone();
        let (files, numbers) = (&shared.files, numbers_of(file, shared.genesis.output_count));
        let (total, mut written) = (spent.count_unspent(numbers.clone()), 0);
        let draft = files.draft(Name::PackedGenesis(file))?;
        for index in chunks_of(file, shared.genesis.chunks.len() as u64) {
            let Some(chunk) = self.archived_chunk(index)? else {
                return files.remove_draft(&draft).map(|()| false);
            };
            let outputs = chunk.as_chunks::<OUTPUT_BYTES>().0.iter().copied();
            let numbered = (index * GENESIS_CHUNK_OUTPUTS..).zip(outputs);
            let unspent = Vec::from_iter(numbered.filter(|(number, _)| !spent.is_spent(*number)));
            write_packed(&draft, numbers.start, &unspent, written, total)?;
            written += unspent.len() as u64;
        }
        // The archive may have been moved away meanwhile, and the chunks put into its empty place.
        self.identify()?;
        files.publish(&draft)?;
        files.sync_names().map(|()| true)
    }

    /// As the archive has just given it back, if need be after it was copied there again.
    fn archived_chunk(&self, index: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let archived = get_genesis_chunk(&*self.archive, &self.shared.genesis, index)?;
        if archived.is_some() {
            return Ok(archived);
        }
        let own = self.shared.genesis_chunk(index)?;
        if let Some(chunk) = &own {
            put_and_verify(&*self.archive, &genesis_chunk_name(index), chunk)?;
        }
        Ok(own)
    }
}
