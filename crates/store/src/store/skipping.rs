//! Skipping ahead to a snapshot, and fetching the skipped ledgers afterwards.
//!
//! Once all of a snapshot is on the disk, one file says so. The next start then installs it, when no other thread
//! is using the outputs. Every step of that can be done again after a crash.

use std::io;

use borsh::BorshSerialize;
use trellis_ledger::snapshot::Manifest;
use trellis_ledger::{Ledger, State};
use trellis_replica::{History, StorageError};

use crate::checkpoint::Checkpoint;
use crate::gaps::Gaps;
use crate::snapshots::{SnapshotFile, Staging, discard_staged, move_staged_into_place};
use crate::{Name, Store};

/// Bytes that are written as they are. A slice would get a length before it, which could not say more than 4 GiB.
struct Encoded<'a>(&'a [u8]);

impl BorshSerialize for Encoded<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}

impl Store {
    pub(super) fn begin_staging(
        &mut self,
        state: &State,
        manifest: &Manifest,
    ) -> Result<Vec<u32>, StorageError> {
        self.staging.take().map_or(Ok(()), Staging::abandon)?;
        let (files, layout) = (&self.shared.files, self.shared.layout);
        let staging = Staging::begin(files, layout, &self.tip, state, manifest)?;
        self.staged_for = Some(state.tip().sequence);
        Ok(self.staging.insert(staging).wanted_chunks())
    }

    /// Frees the room of a snapshot that the tip has reached by another way.
    pub(super) fn discard_overtaken_snapshot(&mut self) -> Result<(), StorageError> {
        let tip = self.tip.sequence;
        if self
            .staged_for
            .take_if(|sequence| *sequence <= tip)
            .is_some()
        {
            self.staging.take().map_or(Ok(()), Staging::abandon)?;
            discard_staged(&self.shared.files)?;
        }
        Ok(())
    }

    /// `gaps` say what is known of the ledgers up to the snapshot's. Without them, those after the tip become one gap.
    pub(crate) fn commit_staging(
        &mut self,
        contents: &[u8],
        manifest: &Manifest,
        gaps: Option<Gaps>,
    ) -> Result<(), StorageError> {
        if !self.staging.take().is_some_and(|it| it.is_complete()) {
            return Err(StorageError::Failed("a snapshot lacks some outputs".into()));
        }
        self.sync_log()?;
        self.shared.files.sync_names()?;
        // The first two are the bytes of a `SnapshotFile`.
        let file = (Encoded(contents), manifest, gaps);
        self.shared.files.save(Name::FetchedSnapshot, &file)
    }

    /// Only for a store that has just been opened. Returns whether it installed one, and must then be opened again.
    pub(crate) fn install_fetched_snapshot(&mut self) -> Result<bool, StorageError> {
        let shared = self.shared.clone();
        let files = &shared.files;
        if files.open(Name::FetchedSnapshot)?.is_none() {
            return Ok(false);
        }
        let file: Option<(SnapshotFile, Option<Gaps>)> = files.load(Name::FetchedSnapshot)?;
        let ahead = file.filter(|(file, _)| file.state.tip().sequence > self.tip.sequence);
        let is_ahead = ahead.is_some();
        if let Some((file, gaps)) = ahead {
            let header = file.state.tip();
            tracing::info!(
                from = self.tip.sequence,
                to = header.sequence,
                "installing a snapshot"
            );
            // The older ones may need outputs that the staged segments lack.
            for old in shared.snapshots.up_to(u64::MAX) {
                files.remove(Name::Snapshot(old.sequence()))?;
            }
            move_staged_into_place(files, shared.layout, header)?;
            files.save(Name::Snapshot(header.sequence), &file)?;
            let gaps = gaps.unwrap_or_else(|| {
                let mut gaps = shared.gaps.lock().clone();
                gaps.add(self.tip.sequence, header);
                gaps
            });
            let checkpoint = Checkpoint {
                tail: self.log.end(),
                gaps,
                state: file.state,
            };
            checkpoint.save(files, &shared.index, &self.created.take_unsynced())?;
        }
        files.remove(Name::FetchedSnapshot)?;
        self.staged_for = None;
        discard_staged(files)?;
        Ok(is_ahead)
    }

    pub(super) fn write_skipped(&mut self, ledgers: &[Ledger]) -> Result<(), StorageError> {
        self.keep_changes_of_keys_in(ledgers)?;
        self.write_earlier(ledgers)?;
        for ledger in ledgers {
            self.shared.gaps.lock().fill(&ledger.header);
            (self.shared.damage.lock().ledgers).remove(&ledger.header.sequence);
        }
        let Some(oldest) = ledgers.last().map(|ledger| &ledger.header) else {
            return Ok(());
        };
        match self.shared.header_at_hand(oldest.sequence - 1)? {
            Some(ours) if ours.hash() != oldest.parent => Err(StorageError::Failed(format!(
                "ledger {} in this folder is not the one that the network went on from; keep the folder, and audit it",
                ours.sequence
            ))),
            _ => Ok(()),
        }
    }
}
