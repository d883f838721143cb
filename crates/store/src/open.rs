//! Starting from whatever is on the disk: a checkpoint, and the tail of the log after it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use trellis_ledger::{Batch, Genesis, Hash, Proposal, PublicKey, State};
use trellis_replica::{History, LOOSE_BATCH_WINDOWS, Recovered, StorageError, WriteNumber};

use crate::checkpoint::{Checkpoint, Due};
use crate::disk::Files;
use crate::gaps::Gaps;
use crate::journal::VoteJournal;
use crate::log::{self, Appender, Found, Place, Position};
use crate::outputs::{Created, First};
use crate::shared_store::SharedStore;
use crate::snapshots::staged_sequence;
use crate::store::{Loose, Unsynced};
use crate::task_queue::Task;
use crate::{Archiver, Disk, Maintenance, Name, OpenError, Options, Store, Writer};

pub struct Opened {
    pub store: Store,
    pub recovered: Recovered,
    pub writer: Arc<Writer>,
    pub maintenance: Maintenance,
    /// `None` without an archive.
    pub archiver: Option<Archiver>,
}

impl Store {
    /// Writes the first, empty vote journal: a record that this key has never voted, which is true only at founding.
    pub fn init(disk: Arc<dyn Disk>, owner: PublicKey) -> Result<(), OpenError> {
        let files = Files(disk);
        if VoteJournal::exists(&files)? {
            return Err(OpenError::AlreadyUsed);
        }
        Ok(VoteJournal::found(&files, owner)?)
    }

    /// Everything that it returns is durable, even if the last run ended before it could sync.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Opened, OpenError> {
        let mut opened = Store::recover(disk.clone(), options.clone())?;
        if !opened.store.install_fetched_snapshot()? {
            return Ok(opened);
        }
        drop(opened);
        Store::recover(disk, options)
    }

    fn recover(disk: Arc<dyn Disk>, options: Options) -> Result<Opened, OpenError> {
        let files = Files(disk);
        // First, so that nothing is changed in a folder that turns out to be another node's.
        let journal = VoteJournal::open(&files, &options)?;
        files.remove_drafts()?;
        let shared = Arc::new(open_shared_store(files.clone(), options)?);
        let Checkpoint {
            tail: from,
            gaps,
            mut state,
        } = Checkpoint::load(&files, &shared.genesis.hash())?.unwrap_or_else(|| Checkpoint {
            tail: Position::default(),
            gaps: Gaps::default(),
            state: State::at_genesis(&shared.genesis),
        });
        let checkpointed = state.tip().sequence;
        let mut checkpoint_due = Due::after(&shared.options, &state, 0);
        let next_segment =
            sync_tail(&files, from)?.max(shared.index.last_segment_after(checkpointed)?) + 1;
        let index_is_short = shared.index.ledgers.extent()? <= checkpointed
            && !gaps.present_in(checkpointed..=checkpointed).is_empty();
        let tail = Tail::scan(
            &shared,
            if index_is_short {
                Position::default()
            } else {
                from
            },
        )?;
        *shared.gaps.lock() = narrowed(&shared, gaps)?;
        shared.snapshots.load(&files, &state)?;
        let mut created = Created::new(&shared.files, shared.layout);
        replay(&shared, &mut state, &mut created)?;

        let (loose, batches) = tail.loose_batches(&shared, state.tip().sequence)?;
        let first = First::open(&files, &shared.genesis)?;
        shared.damage.lock().chunks.extend(first.absent_chunks());
        let log = Appender::new(&shared.options, next_segment);
        let found = journal.as_ref().map(|it| it.journal().clone());
        let writer = Arc::new(Writer::new(files, shared.options.clone(), journal));
        shared.queue.note_synced(log.end())?;
        checkpoint_due.appended_bytes = checkpoint_due.appended_bytes.saturating_sub(tail.bytes);
        let mut open = tail.proposals;
        open.retain(|(proposal, _)| proposal.value.sequence > state.tip().sequence);
        // Of several for one slot, the earliest is collected last, and so stays.
        let earliest = open.iter().rev().map(|(it, at)| (it.value.sequence, *at));
        let mut store = Store {
            proposals: earliest.collect(),
            wanted: wanted(&shared, &state)?,
            shared: shared.clone(),
            log,
            first,
            created,
            writer: writer.clone(),
            last_write: WriteNumber::default(),
            in_flight: VecDeque::new(),
            tip: state.tip().clone(),
            loose,
            unsynced: Unsynced::default(),
            checkpoint_due,
            recreated: None,
            staging: None,
            staged_for: staged_sequence(&shared.files)?,
        };
        store.mend_outputs()?;
        store.want_other_damaged_outputs(&state)?;
        let proposals = open.into_iter().map(|(proposal, _)| proposal).collect();
        Ok(Opened {
            store,
            recovered: Recovered {
                state,
                batches,
                proposals,
                journal: found,
            },
            writer,
            archiver: Archiver::new(&shared),
            maintenance: Maintenance::new(shared),
        })
    }
}

/// The ledgers in the folder of a node that is not running, without applying any. It reads the whole log.
pub fn read_history(disk: Arc<dyn Disk>, options: Options) -> Result<Arc<dyn History>, OpenError> {
    let shared = open_shared_store(Files(disk), options)?;
    let checkpoint = Checkpoint::load(&shared.files, &shared.genesis.hash())?;
    for volume in checkpoint.iter().flat_map(|it| it.gaps.pruned()) {
        shared.gaps.lock().add_pruned(volume.clone());
    }
    let last_pruned = shared
        .gaps
        .lock()
        .pruned()
        .last()
        .map(|it| it.last.sequence);
    sync_tail(&shared.files, Position::default())?;
    Tail::scan(&shared, Position::default())?;
    let last_indexed = shared.index.ledgers.extent()?.saturating_sub(1);
    shared.set_tip(last_indexed.max(last_pruned.unwrap_or(0)));
    Ok(Arc::new(shared))
}

fn open_shared_store(files: Files, options: Options) -> Result<SharedStore, OpenError> {
    let genesis = files
        .load::<Genesis>(Name::Genesis)?
        .filter(|genesis| genesis.check().is_ok());
    Ok(SharedStore::open(
        files,
        options,
        genesis.ok_or(OpenError::NoGenesis)?,
    )?)
}

/// Leaves nothing to be read that the disk itself lacks. Returns the number of the last segment.
///
/// After a sync has failed, Linux keeps the pages in its cache, counts them as written, and lets the next sync succeed.
/// So whatever an earlier run may have failed to sync, and this one would not write again, is dropped from the cache.
fn sync_tail(files: &Files, from: Position) -> Result<u32, StorageError> {
    let mut last = u64::from(from.segment);
    for name in files.list()? {
        match name {
            Name::Log(segment) if segment >= from.segment.into() => {
                files.open(name)?.map(|file| file.sync()).transpose()?;
                last = last.max(segment);
            }
            Name::LedgerIndex(_) | Name::SealIndex(_) | Name::Staged(_) | Name::StagedTail => {}
            _ => continue,
        }
        files.open(name)?.inspect(|file| file.drop_from_cache());
    }
    files.sync_names()?;
    Ok(last as u32)
}

/// Takes out of a checkpoint's gaps the ledgers that were fetched after it.
fn narrowed(shared: &SharedStore, mut gaps: Gaps) -> Result<Gaps, StorageError> {
    for sequences in gaps.ranges() {
        for sequence in sequences.rev() {
            let ledger = shared.find_ledger_at_start(sequence)?;
            if !ledger.is_some_and(|ledger| gaps.fill(&ledger.header)) {
                break;
            }
        }
    }
    Ok(gaps)
}

/// Applies the log's ledgers for as long as they can be read. Any beyond one that cannot stay where they are.
fn replay(shared: &SharedStore, state: &mut State, created: &mut Created) -> Result<(), OpenError> {
    while let Some(ledger) = shared.find_ledger_at_start(state.tip().sequence + 1)? {
        let parent = state.tip().clone();
        created.write(parent.output_count, &state.replay(&ledger)?.created)?;
        // The last run may have ended before it could make this snapshot.
        let (schedule, sequence) = (shared.options.snapshots, ledger.header.sequence);
        let is_made = || {
            shared
                .snapshots
                .up_to(sequence)
                .iter()
                .any(|it| it.sequence() == sequence)
        };
        if schedule.is_some_and(|it| it.is_due(&parent, &ledger.header)) && !is_made() {
            shared.queue.add(Task::Snapshot(Box::new(state.clone())));
        }
    }
    let (tip, last_found) = (
        state.tip().sequence,
        shared.index.ledgers.extent()?.saturating_sub(1),
    );
    if last_found > tip {
        tracing::warn!(
            "ledger {} is torn or damaged in the log; fetching it from peers",
            tip + 1
        );
    }
    shared.set_output_count(state.tip().output_count);
    shared.set_map_changes(tip, state.map_changes().clone());
    shared.set_tip(tip);
    shared.set_last_found(last_found);
    shared.count_unspent(state);
    Ok(())
}

/// The pieces that an earlier run could not go on without.
fn wanted(shared: &SharedStore, state: &State) -> Result<BTreeSet<Name>, StorageError> {
    let mut wanted = BTreeSet::new();
    for name in shared.files.list()? {
        match name {
            Name::WantedChunk(index) if index < shared.genesis.chunks.len() as u64 => {
                shared.damage.lock().note_chunk(index);
            }
            Name::WantedOutput(number)
                if (shared.genesis.output_count..state.tip().output_count).contains(&number)
                    && !state.spent().is_spent(number) => {}
            Name::WantedChunk(_) | Name::WantedOutput(_) | Name::WantedLedger(_) => {
                shared.files.remove(name)?;
                continue;
            }
            _ => continue,
        }
        wanted.insert(name);
    }
    Ok(wanted)
}

/// What the end of the log holds besides ledgers.
#[derive(Default)]
struct Tail {
    /// When each batch was kept, and the ledger that took it.
    batches: BTreeMap<Place, (u64, Option<u64>)>,
    proposals: Vec<(Proposal, Position)>,
    bytes: u64,
}

type LooseBatches = (BTreeMap<Hash, Loose>, Vec<(Batch, u64)>);

impl Tail {
    /// Brings the index up to date on the way.
    fn scan(shared: &SharedStore, from: Position) -> Result<Tail, StorageError> {
        let mut tail = Tail::default();
        log::scan(
            &shared.reader,
            &shared.options.salt,
            from,
            |place, found| {
                shared.index.note(place, &found)?;
                tail.take(place, found, shared.genesis.charter.window());
                Ok(())
            },
        )?;
        Ok(tail)
    }

    fn take(&mut self, place: Place, found: Found, window: u64) {
        self.bytes += u64::from(place.length);
        match found {
            Found::Batch { kept_at } => drop(self.batches.insert(place, (kept_at, None))),
            Found::Proposal(proposal)
                if self.proposals.iter().all(|(held, _)| *held != *proposal) =>
            {
                self.proposals.push((*proposal, place.start))
            }
            Found::Ledger(record) => {
                let sequence = record.header.sequence;
                for place in &record.batches {
                    self.batches
                        .entry(*place)
                        .and_modify(|(_, taken_by)| *taken_by = Some(sequence));
                }
                // The last few ledgers may turn out to be torn, and then their batches and proposals count again.
                let long_ago = sequence.saturating_sub(4 * LOOSE_BATCH_WINDOWS * window);
                self.batches.retain(|_, (kept_at, _)| *kept_at >= long_ago);
                self.proposals
                    .retain(|(proposal, _)| proposal.value.sequence >= long_ago);
            }
            Found::Proposal(_) | Found::Seals { .. } => {}
        }
    }

    fn loose_batches(&self, shared: &SharedStore, tip: u64) -> Result<LooseBatches, StorageError> {
        let (mut places, mut batches) = (BTreeMap::new(), Vec::new());
        for (&place, &(kept_at, taken_by)) in self.batches.iter().rev() {
            let loose = Loose {
                place,
                kept_at: kept_at.min(tip),
            };
            if loose.outlasts(tip, shared.genesis.charter.window())
                && taken_by.is_none_or(|sequence| sequence > tip)
                && let Some(batch) = shared.reader.batch(place)?
                && !places.contains_key(&batch.hash())
            {
                places.insert(batch.hash(), loose);
                batches.push((batch, loose.kept_at));
            }
        }
        batches.reverse();
        Ok((places, batches))
    }
}
