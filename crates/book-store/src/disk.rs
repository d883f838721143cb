//! The embedded store and the files of one set of books, opened.

use std::fs;
use std::ops::Bound;
use std::path::Path;

use fjall::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
    PartitioningPolicy, PinningPolicy,
};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvPair, Slice};

use crate::error::{Result, damaged};
use crate::files::Series;
use crate::layout::{STATE, Space};
use crate::state::State;

const MERGING_THREADS: usize = 3;
const MOST_OPEN_FILES: usize = 4_096;
/// A start after a kill reads this much again.
const JOURNAL_BYTES: u64 = 256 << 20;
const WRITE_BUFFER_BYTES: u64 = if cfg!(test) { 8 << 10 } else { 32 << 20 };

pub struct Disk {
    spaces: Vec<Keyspace>,
    pub database: Database,
    /// Those of [`Space::Ids`], which stay for ever.
    pub rows: Series,
    /// Entries and events.
    pub history: Series,
}

impl Disk {
    pub fn open(folder: &Path, cache_bytes: u64) -> Result<Disk> {
        let [tables, rows, history] = ["tables", "rows", "history"].map(|it| folder.join(it));
        [&rows, &history]
            .into_iter()
            .try_for_each(fs::create_dir_all)?;
        trellis_store::index::check_lists(&tables).map_err(damaged)?;
        let database = Database::builder(tables)
            .cache_size(cache_bytes)
            .worker_threads(MERGING_THREADS)
            .max_cached_files(Some(MOST_OPEN_FILES))
            .journal_compression(CompressionType::None)
            .max_journaling_size(JOURNAL_BYTES)
            .open()?;
        let open = |space| database.keyspace(&format!("{space:?}"), || options(space));
        Ok(Disk {
            spaces: fjall::Result::from_iter(Space::ALL.map(open))?,
            database,
            rows: Series(rows),
            history: Series(history),
        })
    }

    pub fn space(&self, space: Space) -> &Keyspace {
        &self.spaces[space as usize]
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Result<Option<Slice>> {
        Ok(self.space(space).get(key)?)
    }

    /// The row that a table's value stands for.
    pub fn row(&self, space: Space, value: &[u8]) -> Result<Vec<u8>> {
        match space {
            Space::Ids => self.rows.read(value),
            _ => Ok(value.into()),
        }
    }

    /// The keys with that prefix, `after` one, in their order. It may show the first part of a save that is synced, and being applied.
    pub fn scan(
        &self,
        space: Space,
        prefix: &[u8],
        after: Option<Vec<u8>>,
    ) -> impl Iterator<Item = Result<KvPair>> + use<> {
        let (start, end) = fjall::util::prefix_to_range(prefix);
        let start = after
            .filter(|it| it[..] >= *prefix)
            .map_or(start, |it| Bound::Excluded(it.into()));
        let pairs = self.space(space).range((start, end));
        pairs.map(|it| Ok(it.into_inner()?))
    }

    pub fn state(&self) -> Result<State> {
        let found = self.get(Space::Small, STATE)?;
        found.map_or(Ok(State::default()), |it| State::from_bytes(&it))
    }
}

/// These count only when the keyspace is made.
fn options(space: Space) -> KeyspaceCreateOptions {
    let bloom = FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(10.0));
    let filters = match space {
        Space::Lists => FilterPolicy::disabled(),
        _ => FilterPolicy::all(bloom),
    };
    // That leaves the last level without filters, which for years of ids no memory would hold. A new id costs one read.
    let is_unfiltered_at_last = matches!(space, Space::People | Space::Ids);
    // Lists grow with every entry, and no payment waits for them.
    let is_pinned = space != Space::Lists;
    KeyspaceCreateOptions::default()
        .max_memtable_size(WRITE_BUFFER_BYTES)
        .expect_point_read_hits(is_unfiltered_at_last)
        .filter_policy(filters)
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .filter_block_partitioning_policy(PartitioningPolicy::all(false))
        .index_block_pinning_policy(PinningPolicy::all(is_pinned))
        .index_block_partitioning_policy(PartitioningPolicy::all(!is_pinned))
        .data_block_compression_policy(CompressionPolicy::disabled())
}
