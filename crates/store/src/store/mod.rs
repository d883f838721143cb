//! The replica's side of a store: appending, syncing and reading outputs.

mod repair;
mod skipped_edits;
mod skipping;
mod unsynced;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::BorshSerialize;
use trellis_ledger::snapshot::Manifest;
use trellis_ledger::{Applied, Batch, Commit, Hash, Header, Ledger, Output, Proposal, Seal, State};
use trellis_replica::{
    Certificate, History, LOOSE_BATCH_WINDOWS, Missing, Storage, StorageError, Write, WriteNumber,
    Written,
};

use self::unsynced::InFlight;
use crate::checkpoint::{Checkpoint, Due};
use crate::log::{Appender, Kind, LedgerEntry, LedgerRecord, Place, Position, SealsRecord};
use crate::outputs::{Created, First, Recreated, chunk_place, chunks_of, numbers_of};
use crate::shared_store::SharedStore;
use crate::snapshots::Staging;
use crate::task_queue::Replaced;
use crate::{Name, Writer};

pub(crate) use unsynced::Unsynced;

/// A batch in the log that no ledger has taken.
#[derive(Clone, Copy)]
pub(crate) struct Loose {
    pub place: Place,
    pub kept_at: u64,
}

impl Loose {
    pub fn outlasts(&self, sequence: u64, window: u64) -> bool {
        self.kept_at + LOOSE_BATCH_WINDOWS * window >= sequence
    }
}

pub struct Store {
    pub(crate) shared: Arc<SharedStore>,
    pub(crate) log: Appender,
    pub(crate) writer: Arc<Writer>,
    pub(crate) first: First,
    pub(crate) created: Created,
    /// The last ledger appended.
    pub(crate) tip: Header,
    pub(crate) loose: BTreeMap<Hash, Loose>,
    /// For each slot after the tip, where the first proposal that was kept for it begins.
    pub(crate) proposals: BTreeMap<u64, Position>,
    /// What is in no write yet.
    pub(crate) unsynced: Unsynced,
    /// Oldest first.
    pub(crate) in_flight: VecDeque<InFlight>,
    pub(crate) last_write: WriteNumber,
    pub(crate) checkpoint_due: Due,
    /// The outputs that were last made again, since damage seldom takes only one.
    pub(crate) recreated: Option<Recreated>,
    /// The markers on disk of pieces without which some output cannot be read.
    pub(crate) wanted: BTreeSet<Name>,
    /// The snapshot that is being fetched.
    pub(crate) staging: Option<Staging>,
    /// The ledger whose snapshot has files on the disk, from this run or an earlier one.
    pub(crate) staged_for: Option<u64>,
}

impl Store {
    /// The checkpoint becomes a maintenance task only once its write is durable, so that it is never ahead of the log.
    fn checkpoint(&mut self, state: &State) {
        let tail = self
            .loose
            .values()
            .map(|loose| loose.place.start)
            .chain(self.proposals.values().copied())
            .fold(self.log.end(), Ord::min);
        self.unsynced.checkpoint = Some(Box::new(Checkpoint {
            tail,
            gaps: self.shared.gaps.lock().clone(),
            state: state.clone(),
        }));
        self.checkpoint_due = Due::after(&self.shared.options, state, self.log.appended_bytes());
    }

    fn is_checkpoint_due(&self) -> bool {
        let Due {
            sequence,
            appended_bytes,
        } = self.checkpoint_due;
        (self.tip.sequence >= sequence || self.log.appended_bytes() >= appended_bytes)
            && self.all_unsynced().all(|it| it.checkpoint.is_none())
            && !self.shared.queue.is_checkpointing()
    }

    fn close_replaced_files(&mut self) -> Result<(), StorageError> {
        for replaced in self.shared.queue.take_replaced() {
            self.shared.readers.close(match replaced {
                Replaced::First { file } => {
                    self.first.reopen(file)?;
                    numbers_of(file, self.shared.genesis.output_count)
                }
                Replaced::Created(span) => {
                    self.created.close(span);
                    self.shared.layout.numbers_of(span)
                }
            });
        }
        Ok(())
    }

    pub(crate) fn write_ledger(
        &mut self,
        ledger: &Ledger,
        certificate: Option<&Certificate>,
    ) -> LedgerEntry {
        let mut batches = Vec::with_capacity(ledger.batches.len());
        for batch in &ledger.batches {
            batches.push(match self.loose.remove(&batch.hash()) {
                Some(loose) => loose.place,
                None => {
                    let body = (self.tip.sequence, batch);
                    let appended = self.log.append_fetched(Kind::Batch, &body);
                    self.pass_on(appended)
                }
            });
        }
        let (header, proposal, results) = (
            ledger.header.clone(),
            ledger.proposal.clone(),
            ledger.results.clone(),
        );
        let record = LedgerRecord {
            header,
            proposal,
            results,
            batches,
            certificate: certificate.cloned(),
        };
        LedgerEntry {
            place: self.append(Kind::Ledger, &record),
            header: record.header,
        }
    }

    fn append(&mut self, kind: Kind, body: &impl BorshSerialize) -> Place {
        let appended = self.log.append(kind, body);
        self.pass_on(appended)
    }
}

impl Storage for Store {
    fn output(&mut self, number: u64) -> Result<Output, StorageError> {
        let is_first = number < self.shared.genesis.output_count;
        match if is_first {
            self.first.read(number)?
        } else {
            self.created.read(number)?
        } {
            Some(output) => Ok(output),
            None if is_first => Err(self.want_chunk_of(number)?),
            None => self.recreate(number),
        }
    }

    fn keep_batch(&mut self, batch: &Batch) -> Result<(), StorageError> {
        let kept_at = self.tip.sequence;
        if self
            .loose
            .get(&batch.hash())
            .is_none_or(|loose| loose.kept_at < kept_at)
        {
            let place = self.append(Kind::Batch, &(kept_at, batch));
            self.loose.insert(batch.hash(), Loose { place, kept_at });
            self.created.write_back.note_batch(batch.size());
        }
        Ok(())
    }

    fn keep_proposal(&mut self, proposal: &Proposal) -> Result<(), StorageError> {
        let place = self.append(Kind::Proposal, proposal);
        self.proposals
            .entry(proposal.value.sequence)
            .or_insert(place.start);
        Ok(())
    }

    fn append_ledger(
        &mut self,
        ledger: &Ledger,
        certificate: Option<&Certificate>,
        applied: &Applied,
        state: &State,
    ) -> Result<(), StorageError> {
        let sequence = ledger.header.sequence;
        assert_eq!(
            sequence,
            self.tip.sequence + 1,
            "ledgers are appended in order"
        );
        if self
            .shared
            .stranded_ledger(sequence)?
            .is_none_or(|held| held.header != ledger.header)
        {
            let entry = self.write_ledger(ledger, certificate);
            self.unsynced.ledgers.push(entry);
        }
        if let Some(signed) = state.governance().change_of_keys(sequence) {
            (self.shared.files).save(Name::ChangeOfKeys(sequence), &signed)?;
        }
        self.close_replaced_files()?;
        self.created
            .write(self.tip.output_count, &applied.created)?;
        let schedule = self.shared.options.snapshots;
        if schedule.is_some_and(|schedule| schedule.is_due(&self.tip, &ledger.header)) {
            self.unsynced.snapshot = Some(Box::new(state.clone()));
        }
        self.tip = ledger.header.clone();
        self.unsynced.map_changes = Some(state.map_changes().clone());
        self.discard_overtaken_snapshot()?;
        self.forget_spent_wanted_outputs(state)?;
        self.loose
            .retain(|_, loose| loose.outlasts(sequence, state.window()));
        self.proposals.retain(|slot, _| *slot > sequence);
        if self.is_checkpoint_due() {
            self.checkpoint(state);
        }
        Ok(())
    }

    fn keep_commits(&mut self, sequence: u64, commits: &[Commit]) -> Result<(), StorageError> {
        self.shared.files.save(Name::Commits(sequence), &commits)
    }

    fn append_seals(&mut self, sequence: u64, seals: &[Seal]) -> Result<(), StorageError> {
        if seals.is_empty() {
            return Ok(());
        }
        let earlier = match self.all_unsynced().find_map(|it| it.seals.get(&sequence)) {
            Some(place) => Some(*place),
            None => self.shared.index.seals.get(sequence)?,
        };
        let place = self.append(
            Kind::Seals,
            &SealsRecord {
                sequence,
                earlier,
                seals: seals.to_vec(),
            },
        );
        self.unsynced.seals.insert(sequence, place);
        Ok(())
    }

    fn keep_seals_ahead(&mut self, sequence: u64, seals: &[Seal]) -> Result<(), StorageError> {
        self.append_seals(sequence, seals)?;
        self.sync_appended()
    }

    fn write(&mut self, write: Write) {
        self.hand_over(write.number, write.syncs_log, write.entries);
    }

    fn written(&self) -> Result<Written, StorageError> {
        self.writer.written()
    }

    fn publish(&mut self, last: WriteNumber) -> Result<(), StorageError> {
        self.publish_up_to(last)
    }

    fn unwritten_bytes(&self) -> usize {
        self.writer.unwritten_bytes()
    }

    fn history(&self) -> Arc<dyn History> {
        self.shared.clone()
    }

    fn missing(&mut self, limit: usize) -> Result<Vec<Missing>, StorageError> {
        self.list_missing(limit)
    }

    fn has_all_outputs(&self) -> bool {
        self.wanted.is_empty() && self.first.is_complete()
    }

    fn mend_chunk(&mut self, index: u64, outputs: &[u8]) -> Result<(), StorageError> {
        self.close_replaced_files()?;
        self.first.write_chunk(index, outputs)?;
        let file = chunk_place(index).file;
        let unwritten = Vec::from_iter(self.first.unwritten_chunks(file));
        self.shared.damage.lock().chunks.extend(&unwritten);
        self.shared.damage.lock().chunks.remove(&index);
        // A start forgets a file that was only begun, so a chunk stays wanted until its file is whole.
        if unwritten.is_empty() {
            for chunk in chunks_of(file, self.shared.genesis.chunks.len() as u64) {
                if !self.shared.damage.lock().chunks.contains(&chunk) {
                    self.no_longer_want(Name::WantedChunk(chunk))?;
                }
            }
        }
        Ok(())
    }

    fn mend_ledger(&mut self, ledger: &Ledger) -> Result<(), StorageError> {
        self.write_earlier(std::slice::from_ref(ledger))?;
        self.shared
            .damage
            .lock()
            .ledgers
            .remove(&ledger.header.sequence);
        self.mend_outputs().map(drop)
    }

    fn fill_gap(&mut self, ledgers: &[Ledger]) -> Result<(), StorageError> {
        self.write_skipped(ledgers)?;
        self.mend_outputs().map(drop)
    }

    fn begin_snapshot(
        &mut self,
        state: &State,
        manifest: &Manifest,
    ) -> Result<Vec<u32>, StorageError> {
        self.begin_staging(state, manifest)
    }

    fn keep_snapshot_chunk(&mut self, index: u32, outputs: &[u8]) -> Result<(), StorageError> {
        let staging = self.staging.as_mut();
        staging.map_or(Ok(()), |staging| staging.write_chunk(index, outputs))
    }

    fn finish_snapshot(
        &mut self,
        contents: Vec<u8>,
        manifest: Manifest,
    ) -> Result<(), StorageError> {
        self.commit_staging(&contents, &manifest, None)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.writer.close();
        self.shared.queue.close();
    }
}
