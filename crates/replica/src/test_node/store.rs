//! A store in memory that holds outputs and seals. The components that are tested on it need no more.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use trellis_ledger::snapshot::{Manifest, Part, Schedule, Snapshot};
use trellis_ledger::trust::SignedEdit;
use trellis_ledger::{
    Applied, Batch, Commit, Genesis, Header, Ledger, MapChanges, Output, Proposal, Seal, State,
};

use crate::{Certificate, History, Missing, Storage, StorageError, Write, WriteNumber, Written};

type Stored<T> = Result<T, StorageError>;

#[derive(Clone)]
pub(super) struct MemoryStore {
    genesis: Arc<Genesis>,
    contents: Arc<Mutex<Contents>>,
}

#[derive(Default)]
struct Contents {
    outputs: Vec<Output>,
    ledgers: BTreeMap<u64, Ledger>,
    stranded: BTreeMap<u64, Ledger>,
    seals: BTreeMap<u64, Vec<Seal>>,
    seal_reads: usize,
    /// Of headers, ledgers, certificates and edits.
    ledger_reads: usize,
    certificates: BTreeMap<u64, Certificate>,
    changes_of_keys: BTreeMap<u64, SignedEdit>,
    map_changes: MapChanges,
    last_write: WriteNumber,
}

impl MemoryStore {
    pub fn new(genesis: Genesis, outputs: Vec<Output>) -> MemoryStore {
        let contents = Contents {
            outputs,
            ..Contents::default()
        };
        MemoryStore {
            genesis: Arc::new(genesis),
            contents: Arc::new(Mutex::new(contents)),
        }
    }

    pub fn seal_reads(&self) -> usize {
        self.contents.lock().unwrap().seal_reads
    }

    pub fn reads(&self) -> usize {
        let contents = self.contents.lock().unwrap();
        contents.seal_reads + contents.ledger_reads
    }

    pub fn keep_certificate(&self, sequence: u64, certificate: Certificate) {
        let mut contents = self.contents.lock().unwrap();
        contents.certificates.insert(sequence, certificate);
    }

    pub fn strand(&self, ledger: Ledger) {
        let mut contents = self.contents.lock().unwrap();
        contents.stranded.insert(ledger.header.sequence, ledger);
    }

    pub fn replace_ledger(&self, ledger: Ledger) {
        let mut contents = self.contents.lock().unwrap();
        contents.ledgers.insert(ledger.header.sequence, ledger);
    }

    pub fn keep_change_of_keys(&self, sequence: u64, signed: SignedEdit) {
        let mut contents = self.contents.lock().unwrap();
        contents.changes_of_keys.insert(sequence, signed);
    }

    fn with<T>(&self, work: impl FnOnce(&mut Contents) -> T) -> Stored<T> {
        Ok(work(&mut self.contents.lock().unwrap()))
    }
}

fn unsupported<T>() -> Stored<T> {
    Err(StorageError::Failed(
        "the store for tests cannot be repaired or replaced".into(),
    ))
}

impl Storage for MemoryStore {
    fn output(&mut self, number: u64) -> Stored<Output> {
        self.with(|it| it.outputs[number as usize])
    }

    fn keep_batch(&mut self, _: &Batch) -> Stored<()> {
        Ok(())
    }

    fn keep_proposal(&mut self, _: &Proposal) -> Stored<()> {
        Ok(())
    }

    fn append_ledger(
        &mut self,
        ledger: &Ledger,
        _: Option<&Certificate>,
        applied: &Applied,
        state: &State,
    ) -> Stored<()> {
        self.with(|it| {
            it.outputs
                .extend(applied.created.as_chunks().0.iter().map(Output::from_bytes));
            it.ledgers.insert(ledger.header.sequence, ledger.clone());
            it.map_changes = state.map_changes().clone();
        })
    }

    fn keep_commits(&mut self, _: u64, _: &[Commit]) -> Stored<()> {
        Ok(())
    }

    fn append_seals(&mut self, sequence: u64, seals: &[Seal]) -> Stored<()> {
        self.with(|it| it.seals.entry(sequence).or_default().extend(seals))
    }

    fn keep_seals_ahead(&mut self, sequence: u64, seals: &[Seal]) -> Stored<()> {
        self.append_seals(sequence, seals)
    }

    fn write(&mut self, write: Write) {
        self.contents.lock().unwrap().last_write = write.number;
    }

    fn written(&self) -> Stored<Written> {
        self.with(|it| Written {
            logged: it.last_write,
            durable: it.last_write,
        })
    }

    fn publish(&mut self, _: WriteNumber) -> Stored<()> {
        Ok(())
    }

    fn unwritten_bytes(&self) -> usize {
        0
    }

    fn history(&self) -> Arc<dyn History> {
        Arc::new(self.clone())
    }

    fn missing(&mut self, _: usize) -> Stored<Vec<Missing>> {
        Ok(Vec::new())
    }

    fn has_all_outputs(&self) -> bool {
        true
    }

    fn mend_chunk(&mut self, _: u64, _: &[u8]) -> Stored<()> {
        unsupported()
    }

    fn mend_ledger(&mut self, _: &Ledger) -> Stored<()> {
        unsupported()
    }

    fn fill_gap(&mut self, _: &[Ledger]) -> Stored<()> {
        unsupported()
    }

    fn begin_snapshot(&mut self, _: &State, _: &Manifest) -> Stored<Vec<u32>> {
        unsupported()
    }

    fn keep_snapshot_chunk(&mut self, _: u32, _: &[u8]) -> Stored<()> {
        unsupported()
    }

    fn finish_snapshot(&mut self, _: Vec<u8>, _: Manifest) -> Stored<()> {
        unsupported()
    }
}

impl History for MemoryStore {
    fn genesis(&self) -> Arc<Genesis> {
        self.genesis.clone()
    }

    fn genesis_chunk(&self, _: u64) -> Stored<Option<Vec<u8>>> {
        Ok(None)
    }

    fn tip(&self) -> u64 {
        self.contents.lock().unwrap().ledgers.len() as u64
    }

    fn outputs_at_hand(&self, numbers: &[u64]) -> Stored<Vec<Option<Output>>> {
        self.with(|it| {
            numbers
                .iter()
                .map(|number| it.outputs.get(*number as usize).copied())
                .collect()
        })
    }

    fn header(&self, sequence: u64) -> Stored<Option<Header>> {
        Ok(self.ledger(sequence)?.map(|ledger| ledger.header))
    }

    fn ledger(&self, sequence: u64) -> Stored<Option<Ledger>> {
        self.with(|it| it.ledger_reads += 1)?;
        self.with(|it| it.ledgers.get(&sequence).cloned())
    }

    fn certificate(&self, sequence: u64) -> Stored<Option<Certificate>> {
        self.with(|it| it.ledger_reads += 1)?;
        self.with(|it| it.certificates.get(&sequence).cloned())
    }

    fn change_of_keys(&self, sequence: u64) -> Stored<Option<SignedEdit>> {
        self.with(|it| it.ledger_reads += 1)?;
        self.with(|it| it.changes_of_keys.get(&sequence).cloned())
    }

    fn stranded_ledger(&self, sequence: u64) -> Stored<Option<Ledger>> {
        self.with(|it| it.stranded.get(&sequence).cloned())
    }

    fn seals(&self, sequence: u64) -> Stored<Vec<Seal>> {
        self.with(|it| it.seals.get(&sequence).cloned().unwrap_or_default())
    }

    fn seals_at_hand(&self, sequence: u64) -> Stored<Vec<Seal>> {
        self.with(|it| it.seal_reads += 1)?;
        self.seals(sequence)
    }

    fn gaps(&self) -> Vec<RangeInclusive<u64>> {
        Vec::new()
    }

    fn snapshot_schedule(&self) -> Option<Schedule> {
        None
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        Vec::new()
    }

    fn snapshot_part(&self, _: u64, _: Part) -> Stored<Option<Vec<u8>>> {
        Ok(None)
    }

    fn map_changes(&self, _: u64) -> Stored<MapChanges> {
        self.with(|it| it.map_changes.clone())
    }
}
