//! The embedded store. Each write is one sorted table that carries the marker too, so a crash keeps all of it or none.

use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::sleep;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::config::{BlockSizePolicy, CompressionPolicy, FilterPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use trellis_ledger::{Hash, Header, encode};
use trellis_replica::History;

use super::IndexError;
use super::entries::{self, Draft, Posting};
use super::fold::Fold;
use super::keys::{
    FORGOTTEN, MARKER, Place, RUN_PAYMENTS, Salt, Tag, When, garbled, id_key, owner_key, run_key,
};
use super::lists::check_lists;

/// Indexes of any other format are made again.
const FORMAT: u32 = 1;
const CACHE_BYTES: u64 = 16 << 20;
const MAX_OPEN_FILES: usize = 128;
/// How many new tables gather before they are merged. More means less rewriting, and more to search.
const NEW_TABLES: u8 = 64;
/// With more new tables than this, merging is behind. The next then waits `SLOWING` for each one too many, and so takes
/// more ledgers. That spreads the room which is left over two minutes.
const MANY_NEW_TABLES: usize = 128;
const SLOWING: Duration = Duration::from_millis(20);
/// The embedded store counts new tables in one byte, and cannot be opened again with more than 255.
const MOST_NEW_TABLES: usize = 240;
/// An open iterator keeps on the disk every table that is merged meanwhile, so a fold opens a new one this often.
const FOLD_ENTRIES_AT_ONCE: usize = if cfg!(test) { 100 } else { 1 << 16 };

/// Takes a key and its value.
type WriteEntry<'a> = dyn FnMut(&[u8], &[u8]) -> Result<(), IndexError> + 'a;

#[derive(BorshSerialize, BorshDeserialize)]
struct Marker {
    format: u32,
    salt: Salt,
    sequence: u64,
    header: Hash,
}

pub(super) struct Tables {
    entries: Keyspace,
    /// Owns the thread that merges tables.
    database: Database,
    pub salt: Salt,
    /// Ahead of the marker by the empty ledgers since.
    indexed: AtomicU64,
    /// Of the ledgers up to this one, only what they left each owner is known. 0 if none was forgotten.
    pub forgotten: u64,
    /// Set by a reader that met damage.
    pub condemned: AtomicBool,
}

impl Tables {
    pub fn open(
        folder: &Path,
        history: &dyn History,
        budget_bytes: Option<u64>,
    ) -> Result<Tables, IndexError> {
        check_lists(folder)?;
        let builder = Database::builder(folder)
            .cache_size(CACHE_BYTES)
            .max_cached_files(Some(MAX_OPEN_FILES));
        let database = builder.worker_threads(1).open()?;
        let entries = database.keyspace("entries", || options(budget_bytes))?;
        let (salt, indexed) = match entries.get(MARKER)? {
            None => (Salt(rand::random()), 0),
            Some(bytes) => {
                let marker = Marker::try_from_slice(&bytes)?;
                let header = history.header(marker.sequence)?.map(|header| header.hash());
                if marker.format != FORMAT || header != Some(marker.header) {
                    return Err(IndexError::Unusable(
                        "they are of another format, or of another log".into(),
                    ));
                }
                (marker.salt, marker.sequence)
            }
        };
        let forgotten = entries.get(FORGOTTEN)?;
        let forgotten = forgotten.map_or(Ok(0), |bytes| u64::try_from_slice(&bytes))?;
        if forgotten > 0 && budget_bytes.is_none() {
            return Err(IndexError::Unusable(
                "they lack old ledgers, and no longer have a budget".into(),
            ));
        }
        Ok(Tables {
            forgotten,
            entries,
            database,
            salt,
            indexed: indexed.into(),
            condemned: false.into(),
        })
    }

    pub fn indexed(&self) -> u64 {
        self.indexed.load(Ordering::Acquire)
    }

    /// `draft` has all the ledgers after [`Tables::indexed`], up to `last`.
    pub fn append(&self, draft: Draft, last: &Header) -> Result<(), IndexError> {
        // An idle network writes now and then all the same, so that a restart has few ledgers to look through again.
        if draft.payments() > 0 || last.sequence / 1024 > self.indexed() / 1024 {
            self.add_table(|write| {
                draft.write(&mut *write)?;
                write(MARKER, &self.marker_at(last))
            })?;
        }
        self.indexed.store(last.sequence, Ordering::Release);
        Ok(())
    }

    /// `fill` writes the entries by rising key.
    pub fn add_table(
        &self,
        fill: impl FnOnce(&mut WriteEntry) -> Result<(), IndexError>,
    ) -> Result<(), IndexError> {
        let mut table = self.entries.start_ingestion()?;
        fill(&mut |key, value| Ok(table.write(key, value)?))?;
        Ok(table.finish()?)
    }

    /// Waits a little if merging is behind, and returns whether another table may be added. The embedded store itself
    /// takes tables without bound, also after a merge has failed and none will run again.
    pub fn wait_for_merges(&self) -> Result<bool, IndexError> {
        // There is nothing to persist, but this is the call that fails once a merge has.
        self.database.persist(PersistMode::Buffer)?;
        let too_many = (self.entries.l0_table_count()).saturating_sub(MANY_NEW_TABLES);
        if too_many > 0 && self.database.active_compactions() == 0 {
            // Only a write sets a merge off, and an empty one will do.
            self.entries.start_ingestion()?.finish()?;
        }
        sleep(SLOWING * too_many as u32);
        Ok(self.entries.l0_table_count() < MOST_NEW_TABLES)
    }

    fn marker_at(&self, last: &Header) -> Vec<u8> {
        encode(&Marker {
            format: FORMAT,
            salt: self.salt,
            sequence: last.sequence,
            header: last.hash(),
        })
    }

    /// Says, to whoever opens the tables next, that they have only what the ledgers up to `last` left each owner.
    pub fn mark_as_folded_at(&self, last: &Header) -> Result<(), IndexError> {
        self.add_table(|write| {
            write(MARKER, &self.marker_at(last))?;
            write(FORGOTTEN, &encode(&last.sequence))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.entries.disk_space()
    }

    /// Writes a copy of these tables to the empty tables `copy`, without the older half of the ledgers that they know.
    pub fn fold_into(
        &self,
        copy: Tables,
        history: &dyn History,
        keep_going: impl Fn() -> bool,
    ) -> Result<(), IndexError> {
        let marker = self.entries.get(MARKER)?.ok_or(IndexError::Behind)?;
        let last = Marker::try_from_slice(&marker)?.sequence;
        let up_to = self.forgotten.midpoint(last);
        let mut table = copy.entries.start_ingestion()?;
        let write = |key: &[u8], value: &[u8]| Ok(table.write(key, value)?);
        let mut fold = Fold::new(up_to + 1..last + 1, history.genesis().output_count, write);
        let mut after = Some(Bound::Unbounded);
        while let Some(start) = after.take() {
            if !keep_going() {
                return Err(IndexError::Behind);
            }
            let rest = self.entries.range((start, Bound::Excluded(MARKER.into())));
            for entry in rest.take(FOLD_ENTRIES_AT_ONCE) {
                let (key, value) = entry.into_inner()?;
                fold.take(&key, &value)?;
                after = Some(Bound::<fjall::UserKey>::Excluded(key));
            }
        }
        fold.take(MARKER, &marker)?;
        table.write(FORGOTTEN, encode(&up_to))?;
        Ok(table.finish()?)
    }

    pub fn place(&self, id: &Hash) -> Result<Option<Place>, IndexError> {
        self.entries
            .get(id_key(&self.salt.of_id(id)))?
            .map(|value| entries::place(&value))
            .transpose()
    }

    pub fn id_and_reference(&self, ledger: u64, index: u32) -> Result<(Hash, Vec<u8>), IndexError> {
        let run = self
            .entries
            .get(run_key(ledger, index / RUN_PAYMENTS))?
            .ok_or_else(garbled)?;
        entries::id_and_reference(&run, index)
    }

    /// The owner's postings from `first` to `last`, both included, one ledger at a time.
    pub fn postings(
        &self,
        owner: &Tag,
        first: When,
        last: When,
    ) -> impl DoubleEndedIterator<Item = Result<Vec<Posting>, IndexError>> + use<> {
        let (first, last) = (owner_key(owner, first), owner_key(owner, last));
        let range = (first <= last).then(|| {
            self.entries
                .range((Bound::Included(first), Bound::Included(last)))
        });
        range.into_iter().flatten().map(|entry| {
            let (key, value) = entry.into_inner()?;
            entries::postings(&key, &value)
        })
    }
}

/// Keys are random, so nothing compresses; and reads are few beside writes, so filters cost more than they save.
fn options(budget_bytes: Option<u64>) -> KeyspaceCreateOptions {
    // Each merge of new tables rewrites the whole first level, which is as large as `NEW_TABLES` merged tables, and the
    // old copy stays until the next merge has ended. So that level may have only a sixteenth of a budget.
    let table_bytes = budget_bytes.unwrap_or(u64::MAX) / 16 / u64::from(NEW_TABLES);
    let merging = fjall::compaction::Leveled::default()
        .with_l0_threshold(NEW_TABLES)
        .with_table_target_size(table_bytes.clamp(128 << 10, 64 << 20));
    KeyspaceCreateOptions::default()
        .filter_policy(FilterPolicy::disabled())
        .data_block_compression_policy(CompressionPolicy::disabled())
        .data_block_size_policy(BlockSizePolicy::all(16 << 10))
        .compaction_strategy(Arc::new(merging))
}
