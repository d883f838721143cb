//! Starting from whatever is on the disk: a checkpoint, and the tail of the log after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_ledger::{Batch, Diverged, Genesis, Hash, Proposal, PublicKey, State};
use trellis_replica::{History, Journal, LOOSE_BATCH_LEDGERS, Recovered, StorageError};

use crate::checkpoint::{Checkpoint, Due};
use crate::disk::Files;
use crate::journal::VoteJournal;
use crate::library::Library;
use crate::log::{self, Found, Place, Position, Writer};
use crate::outputs::{Created, First};
use crate::store::{Loose, Unsynced};
use crate::{Chores, Disk, Name, Options, Store};

/// A first journal is only this large. It is brought to its full size when it is opened.
const FIRST_JOURNAL_BYTES: u64 = 4096;

pub struct Opened {
    pub store: Store,
    pub recovered: Recovered,
    pub chores: Chores,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data folder holds no readable genesis; a node that knows the network's hash fetches it from peers"
    )]
    NoGenesis,
    #[error(
        "the data folder has been used before, so it cannot be given a first vote journal; just start the node"
    )]
    AlreadyUsed,
    #[error(
        "the data folder belongs to the node with the key {found}, and this node's key is {wanted}; \
         correct `data` or `key_file` in the configuration, or start from an empty folder"
    )]
    OtherNode { found: PublicKey, wanted: PublicKey },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "{0}, though its own log holds it; audit the data folder, and start again from an empty one"
    )]
    Diverged(#[from] Diverged),
}

impl Store {
    /// Writes the first, empty vote journal: the word that this key has never voted. Only founding may say that.
    pub fn init(disk: Arc<dyn Disk>, owner: PublicKey) -> Result<(), OpenError> {
        let files = Files(disk);
        if VoteJournal::exists(&files)? {
            return Err(OpenError::AlreadyUsed);
        }
        VoteJournal::create(&files, FIRST_JOURNAL_BYTES, owner, Journal::default())?;
        Ok(())
    }

    /// Everything that it returns is durable, even if the last run ended before it could sync.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Opened, OpenError> {
        let files = Files(disk);
        // First, so that nothing is changed in a folder that turns out to be another node's.
        let journal = VoteJournal::open(&files, options.journal_bytes, options.owner)?;
        files.remove_drafts()?;
        let library = Arc::new(open_library(files.clone(), options)?);
        let Checkpoint {
            tail: from,
            mut state,
        } = Checkpoint::load(&files, &library.genesis.hash())?.unwrap_or_else(|| Checkpoint {
            tail: Position::default(),
            state: State::at_genesis(&library.genesis),
        });
        let checkpointed = state.tip().sequence;
        let next_segment =
            sync_tail(&files, from)?.max(library.index.last_segment_after(checkpointed)?) + 1;
        let index_is_short = library.index.ledgers.extent()? <= checkpointed;
        let tail = Tail::scan(
            &library,
            if index_is_short {
                Position::default()
            } else {
                from
            },
        )?;
        let mut created = Created::new(&library);
        replay(&library, &mut state, &mut created)?;

        let (loose, batches) = tail.loose_batches(&library, state.tip().sequence)?;
        let first = First::open(&files, &library.genesis)?;
        library.damage.lock().chunks.extend(first.absent_chunks());
        let log = Writer::new(files, &library.options, next_segment);
        library.queue.note_synced(log.end())?;
        let mut checkpoint_due = Due::after(&library.options, checkpointed, 0);
        checkpoint_due.appended_bytes = checkpoint_due.appended_bytes.saturating_sub(tail.bytes);
        let store = Store {
            wanted: wanted(&library)?,
            library: library.clone(),
            log,
            first,
            created,
            journal,
            tip: state.tip().clone(),
            loose,
            unsynced: Unsynced::default(),
            checkpoint_due,
            recreated: None,
        };
        let mut proposals = tail.proposals;
        proposals.retain(|proposal| proposal.value.sequence == state.tip().sequence + 1);
        let journal = store
            .journal
            .as_ref()
            .map(|journal| journal.journal().clone());
        Ok(Opened {
            store,
            recovered: Recovered {
                state,
                batches,
                proposals,
                journal,
            },
            chores: Chores::new(library),
        })
    }
}

/// The ledgers in the folder of a node that is not running, without applying any. It reads the whole log.
pub fn read_history(disk: Arc<dyn Disk>, options: Options) -> Result<Arc<dyn History>, OpenError> {
    let library = open_library(Files(disk), options)?;
    sync_tail(&library.files, Position::default())?;
    Tail::scan(&library, Position::default())?;
    library.set_tip(library.index.ledgers.extent()?.saturating_sub(1));
    Ok(Arc::new(library))
}

fn open_library(files: Files, options: Options) -> Result<Library, OpenError> {
    let genesis = files
        .load::<Genesis>(Name::Genesis)?
        .filter(|genesis| genesis.check().is_ok());
    Ok(Library::open(
        files,
        options,
        genesis.ok_or(OpenError::NoGenesis)?,
    )?)
}

/// Returns the number of the last segment.
fn sync_tail(files: &Files, from: Position) -> Result<u32, StorageError> {
    let mut last = u64::from(from.segment);
    for name in files.list()? {
        if let Name::Log(segment) | Name::Archived(segment) = name
            && segment >= from.segment.into()
        {
            files.open(name)?.map(|file| file.sync()).transpose()?;
            last = last.max(segment);
        }
    }
    files.sync_names()?;
    Ok(last as u32)
}

/// Applies the log's ledgers for as long as they can be read. Any beyond a gap stay where they are.
fn replay(library: &Library, state: &mut State, created: &mut Created) -> Result<(), OpenError> {
    while let Some(ledger) = library.find_ledger(state.tip().sequence + 1)? {
        let first_output = state.tip().output_count;
        created.write(first_output, &state.replay(&ledger)?.created)?;
    }
    let (tip, last_found) = (
        state.tip().sequence,
        library.index.ledgers.extent()?.saturating_sub(1),
    );
    if last_found > tip {
        tracing::warn!(
            "ledger {} is torn or damaged in the log; fetching it from peers",
            tip + 1
        );
    }
    library.set_output_count(state.tip().output_count);
    library.set_tip(tip);
    library.set_last_found(last_found);
    Ok(())
}

/// The pieces that an earlier run could not go on without.
fn wanted(library: &Library) -> Result<BTreeSet<Name>, StorageError> {
    let mut wanted = BTreeSet::new();
    for name in library.files.list()? {
        match name {
            Name::WantedChunk(index) if index < library.genesis.chunks.len() as u64 => {
                library.damage.lock().note_chunk(index);
            }
            Name::WantedLedger(sequence)
                if sequence <= library.tip() && library.ledger(sequence)?.is_none() => {}
            Name::WantedChunk(_) | Name::WantedLedger(_) => {
                library.files.remove(name)?;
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
    proposals: Vec<Proposal>,
    bytes: u64,
}

type LooseBatches = (BTreeMap<Hash, Loose>, Vec<(Batch, u64)>);

impl Tail {
    /// Brings the index up to date on the way.
    fn scan(library: &Library, from: Position) -> Result<Tail, StorageError> {
        let mut tail = Tail::default();
        log::scan(
            &library.reader,
            &library.options.salt,
            from,
            |place, found| {
                library.index.note(place, &found)?;
                tail.take(place, found);
                Ok(())
            },
        )?;
        Ok(tail)
    }

    fn take(&mut self, place: Place, found: Found) {
        self.bytes += u64::from(place.length);
        match found {
            Found::Batch { kept_at } => drop(self.batches.insert(place, (kept_at, None))),
            Found::Proposal(proposal) if !self.proposals.contains(&proposal) => {
                self.proposals.push(*proposal)
            }
            Found::Ledger(record) => {
                let sequence = record.header.sequence;
                for place in &record.batches {
                    self.batches
                        .entry(*place)
                        .and_modify(|(_, taken_by)| *taken_by = Some(sequence));
                }
                // The last few ledgers may turn out to be torn, and then their batches and proposals count again.
                let long_ago = sequence.saturating_sub(4 * LOOSE_BATCH_LEDGERS);
                self.batches.retain(|_, (kept_at, _)| *kept_at >= long_ago);
                self.proposals
                    .retain(|proposal| proposal.value.sequence >= long_ago);
            }
            Found::Proposal(_) | Found::Seals { .. } => {}
        }
    }

    fn loose_batches(&self, library: &Library, tip: u64) -> Result<LooseBatches, StorageError> {
        let (mut places, mut batches) = (BTreeMap::new(), Vec::new());
        for (&place, &(kept_at, taken_by)) in self.batches.iter().rev() {
            let loose = Loose {
                place,
                kept_at: kept_at.min(tip),
            };
            if loose.outlasts(tip)
                && taken_by.is_none_or(|sequence| sequence > tip)
                && let Some(batch) = library.reader.batch(place)?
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
