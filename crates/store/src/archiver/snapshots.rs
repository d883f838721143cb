//! Copying a snapshot to the archive now and then, so that a restore need not replay from the genesis.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use trellis_ledger::Header;
use trellis_ledger::snapshot::Part;
use trellis_replica::{History, StorageError};

use super::volumes::Volumes;
use crate::restore_point::{RestorePoint, get_part, put_part};
use crate::snapshots::HeldSnapshot;

/// Replaying a ledger costs about as much as replaying this many outputs, even if it is empty.
const OUTPUTS_A_LEDGER: u64 = 64;

#[derive(Clone, Default)]
pub(super) struct SnapshotCopier {
    /// How far the node's newest restore point is. `None` until this run has looked for it.
    last_progress: Option<u64>,
    /// The snapshot that is being copied, and the parts that are left.
    copying: Option<(Arc<HeldSnapshot>, Vec<Part>)>,
    /// The last one that it has begun in this run.
    last_begun: u64,
}

/// The work of a replay from the genesis to this ledger.
fn progress(header: &Header) -> u64 {
    header.output_count + OUTPUTS_A_LEDGER * header.sequence
}

impl SnapshotCopier {
    /// Copies one more part, of a snapshot that follows no later ledger than `archived`. Returns whether there was any.
    pub fn copy_next(&mut self, volumes: &Volumes, archived: u64) -> Result<bool, StorageError> {
        if self.copying.is_none() {
            self.begin(volumes, archived)?;
            self.keep(volumes)?;
        }
        let has_copied = self.copy_part(volumes)?;
        self.keep(volumes)?;
        Ok(has_copied)
    }

    /// A copy may take longer than a snapshot is kept otherwise. But the disk budget comes first.
    fn keep(&self, &Volumes { shared, .. }: &Volumes) -> Result<(), StorageError> {
        let has_room = !shared.room.is_over_budget.load(Ordering::Relaxed);
        let copying = self.copying.as_ref().filter(|_| has_room);
        (shared.snapshots).keep_for_copy(&shared.files, copying.map(|it| it.0.sequence()))
    }

    fn copy_part(&mut self, volumes: &Volumes) -> Result<bool, StorageError> {
        let Volumes { shared, archive } = *volumes;
        let Some((held, parts)) = &mut self.copying else {
            return Ok(false);
        };
        let sequence = held.sequence();
        if let Some(&part) = parts.last() {
            // A colleague that shares the archive makes the same snapshots, and may have been here first.
            let hash = held.manifest.hash_of(part).expect("the manifest lists it");
            if get_part(archive, sequence, hash)?.is_none() {
                let Some(bytes) = shared.snapshot_part(sequence, part)? else {
                    tracing::warn!(
                        sequence,
                        "a snapshot was replaced or damaged before the archive had all of it"
                    );
                    self.copying = None;
                    return Ok(true);
                };
                put_part(archive, sequence, &bytes)?;
            }
            parts.pop();
            return Ok(true);
        }
        if let Some(gaps) = volumes.as_if_pruned_to(sequence)? {
            let snapshot = held.snapshot.clone();
            RestorePoint { snapshot, gaps }.put(archive, &shared.options.key)?;
            self.last_progress = Some(progress(&held.snapshot.header));
            tracing::info!(sequence, "archived a snapshot");
        }
        self.copying = None;
        Ok(true)
    }

    /// A snapshot is due each time that the progress passes a multiple of its stride, which is between half and all of its
    /// outputs. So a restore replays about as much as it downloads, and snapshots take no more room than ledgers do.
    fn begin(&mut self, volumes: &Volumes, archived: u64) -> Result<(), StorageError> {
        let Volumes { shared, archive } = *volumes;
        let newest = shared.snapshots.up_to(archived).into_iter().next();
        let Some(held) = newest.filter(|held| held.sequence() > self.last_begun) else {
            return Ok(());
        };
        let last_progress = match self.last_progress {
            Some(known) => known,
            None => {
                let point = RestorePoint::newest(archive, &shared.options.key.public(), u64::MAX)?;
                point.map_or(0, |point| progress(&point.snapshot.header))
            }
        };
        (self.last_progress, self.last_begun) = (Some(last_progress), held.sequence());
        let made = shared.genesis.output_count..held.snapshot.header.output_count;
        let stride = (held.state.spent().count_unspent(made) / 2).next_power_of_two();
        if progress(&held.snapshot.header) / stride > last_progress / stride {
            let chunks = (0..held.manifest.chunks.len() as u32).map(Part::Chunk);
            let pieces = (0..held.manifest.pieces.len() as u32).map(Part::Piece);
            let parts = chunks.chain(pieces).chain([Part::Manifest]).collect();
            self.copying = Some((held, parts));
        }
        Ok(())
    }
}
