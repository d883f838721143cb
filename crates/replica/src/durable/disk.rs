//! The store as components see it. They can read and append, but only the router hands writes over.

use trellis_ledger::snapshot::Manifest;
use trellis_ledger::{Applied, Batch, Commit, Ledger, Output, Proposal, Seal, State};

use crate::{Certificate, Missing, Storage, StorageError};

#[derive(Clone, Copy)]
pub(crate) struct DiskState {
    /// Whether an effect of this turn depends on something in the log.
    pub needs_sync: bool,
    /// What the store said after the last call that could change it. Every view has it, and asking is not free.
    pub has_all_outputs: bool,
    /// See [`crate::context::View::write_ms`].
    pub write_ms: u64,
    pub stall_ms: u64,
}

impl DiskState {
    pub fn of(storage: &dyn Storage) -> DiskState {
        DiskState {
            needs_sync: false,
            write_ms: 0,
            stall_ms: 0,
            has_all_outputs: storage.has_all_outputs(),
        }
    }
}

pub(crate) struct Disk<'a> {
    storage: &'a mut dyn Storage,
    state: &'a mut DiskState,
}

impl<'a> Disk<'a> {
    pub fn new(storage: &'a mut dyn Storage, state: &'a mut DiskState) -> Disk<'a> {
        Disk { storage, state }
    }

    /// Makes the log part of this turn's write.
    pub fn require_sync(&mut self) {
        self.state.needs_sync = true;
    }

    pub fn will_sync(&self) -> bool {
        self.state.needs_sync
    }

    pub fn output(&mut self, number: u64) -> Result<Output, StorageError> {
        self.storage.output(number)
    }

    pub fn keep_batch(&mut self, batch: &Batch) -> Result<(), StorageError> {
        self.storage.keep_batch(batch)
    }

    pub fn keep_proposal(&mut self, proposal: &Proposal) -> Result<(), StorageError> {
        self.storage.keep_proposal(proposal)
    }

    pub fn append_ledger(
        &mut self,
        ledger: &Ledger,
        certificate: Option<&Certificate>,
        applied: &Applied,
        state: &State,
    ) -> Result<(), StorageError> {
        self.require_sync();
        self.changing_outputs(|storage| storage.append_ledger(ledger, certificate, applied, state))
    }

    pub fn append_seals(&mut self, sequence: u64, seals: &[Seal]) -> Result<(), StorageError> {
        self.storage.append_seals(sequence, seals)
    }

    pub fn keep_seals_ahead(&mut self, sequence: u64, seals: &[Seal]) -> Result<(), StorageError> {
        self.storage.keep_seals_ahead(sequence, seals)
    }

    pub fn keep_commits(&mut self, sequence: u64, commits: &[Commit]) -> Result<(), StorageError> {
        self.storage.keep_commits(sequence, commits)
    }

    pub fn missing(&mut self, limit: usize) -> Result<Vec<Missing>, StorageError> {
        self.changing_outputs(|storage| storage.missing(limit))
    }

    pub fn mend_chunk(&mut self, index: u64, outputs: &[u8]) -> Result<(), StorageError> {
        self.changing_outputs(|storage| storage.mend_chunk(index, outputs))
    }

    pub fn mend_ledger(&mut self, ledger: &Ledger) -> Result<(), StorageError> {
        self.changing_outputs(|storage| storage.mend_ledger(ledger))
    }

    pub fn fill_gap(&mut self, ledgers: &[Ledger]) -> Result<(), StorageError> {
        self.storage.fill_gap(ledgers)
    }

    pub fn begin_snapshot(
        &mut self,
        state: &State,
        manifest: &Manifest,
    ) -> Result<Vec<u32>, StorageError> {
        self.storage.begin_snapshot(state, manifest)
    }

    pub fn keep_snapshot_chunk(&mut self, index: u32, outputs: &[u8]) -> Result<(), StorageError> {
        self.storage.keep_snapshot_chunk(index, outputs)
    }

    pub fn finish_snapshot(
        &mut self,
        contents: Vec<u8>,
        manifest: Manifest,
    ) -> Result<(), StorageError> {
        self.storage.finish_snapshot(contents, manifest)
    }

    fn changing_outputs<T>(&mut self, change: impl FnOnce(&mut dyn Storage) -> T) -> T {
        let result = change(self.storage);
        self.state.has_all_outputs = self.storage.has_all_outputs();
        result
    }
}
