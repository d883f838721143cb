//! A table of the books, of which memory may hold only a part.
//!
//! The rules read rows as if all were there. A row that has not been loaded reads as absent, and its key is noted. The caller
//! then loads those, and runs the rules again. So which rows a rule needs is written only once, in that rule.

use std::hash::{BuildHasher, Hash};
use std::hint::black_box;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::hash_map::EntryRef;
use hashbrown::{HashMap, HashSet};

/// So many keys are [foreseen](Table::foresee) at a time, that what has been read for them is still in the nearest cache.
const KEYS_AT_ONCE: usize = 64;

pub trait Row: Clone + BorshSerialize + BorshDeserialize {
    type Key: Clone + Ord + Hash + BorshSerialize + BorshDeserialize;
    fn key(&self) -> Self::Key;

    /// Any number that takes reading each cache line which the rules will need. Only speed depends on it.
    fn touch(&self) -> usize {
        0
    }
}

/// A row takes up to 400 bytes. Behind a pointer it is never moved or copied, and a key that has none takes little room.
type Rows<R> = HashMap<<R as Row>::Key, Option<Arc<R>>>;

#[derive(Clone)]
pub struct Table<R: Row> {
    /// Whether a key that is not in `loaded` is known to have no row.
    is_whole: bool,
    loaded: Rows<R>,
    /// Rows that have not been used since the last [`Table::age`]. One in `loaded` overrides them.
    unused: Rows<R>,
    /// `None` deletes.
    changed: Rows<R>,
    wanted: HashSet<R::Key>,
    /// How often a row was read that had not been loaded.
    pub(crate) misses: u64,
}

pub struct RowChange<'a, R: Row> {
    pub key: &'a R::Key,
    /// As far as it was read.
    pub before: Option<&'a R>,
    /// `None` deletes.
    pub row: Option<&'a R>,
    /// The database was asked for this key, and had no row.
    pub is_new: bool,
}

impl<R: Row> Default for Table<R> {
    fn default() -> Table<R> {
        Table::new(false)
    }
}

impl<R: Row> Table<R> {
    pub(crate) fn new(is_whole: bool) -> Table<R> {
        Table {
            is_whole,
            loaded: HashMap::new(),
            unused: HashMap::new(),
            changed: HashMap::new(),
            wanted: HashSet::new(),
            misses: 0,
        }
    }

    pub fn get(&mut self, key: &R::Key) -> Option<&R> {
        self.get_shared(key).map(Arc::as_ref)
    }

    pub(crate) fn get_shared(&mut self, key: &R::Key) -> Option<&Arc<R>> {
        if let Some(row) = self.changed.get(key) {
            return row.as_ref();
        }
        match self.loaded.entry_ref(key) {
            EntryRef::Occupied(found) => found.into_mut().as_ref(),
            EntryRef::Vacant(place) => {
                let row = self.unused.remove(key);
                if row.is_none() && !self.is_whole {
                    self.wanted.insert(key.clone());
                    self.misses += 1;
                }
                place.insert_with_key(key.clone(), row?).as_ref()
            }
        }
    }

    /// The same as [`Table::get`] of each key, but several times faster for rows that the processor's caches lack.
    pub(crate) fn foresee(&mut self, keys: &[R::Key]) {
        for keys in keys.chunks(KEYS_AT_ONCE) {
            touch::<R>(&self.loaded, keys);
            touch::<R>(&self.unused, keys);
            keys.iter().for_each(|key| _ = self.get(key));
        }
    }

    pub(crate) fn get_mut(&mut self, key: &R::Key) -> Option<&mut R> {
        self.get(key)?;
        Some(self.get_or_put(key, || unreachable!("it has just been found")))
    }

    pub(crate) fn get_or_put(&mut self, key: &R::Key, new: impl FnOnce() -> R) -> &mut R {
        let before = match self.changed.contains_key(key) {
            true => None,
            false => self.get(key).cloned(),
        };
        let row = match self.changed.entry_ref(key) {
            EntryRef::Occupied(found) => found.into_mut(),
            EntryRef::Vacant(place) => place.insert_with_key(key.clone(), before.map(Arc::new)),
        };
        Arc::make_mut(row.get_or_insert_with(|| new().into()))
    }

    pub(crate) fn put(&mut self, row: R) {
        self.changed.insert(row.key(), Some(row.into()));
    }

    /// For keys that the database cannot have, so that it is not asked for them.
    pub(crate) fn note_absent(&mut self, keys: &[R::Key]) {
        if !self.is_whole {
            self.take_in(keys.iter().map(|key| (key.clone(), None)));
        }
    }

    /// Those that it lacks.
    fn take_in(&mut self, rows: impl Iterator<Item = (R::Key, Option<Arc<R>>)>) {
        for (key, row) in rows {
            if !self.unused.contains_key(&key) {
                self.loaded.entry(key).or_insert(row);
            }
        }
    }

    pub(crate) fn remove(&mut self, key: &R::Key) {
        self.changed.insert(key.clone(), None);
    }

    /// Has the database asked again for every row.
    pub(crate) fn forget(&mut self) {
        if !self.is_whole {
            self.loaded.clear();
            self.unused.clear();
        }
    }

    /// The keys that were read, and have not been loaded.
    pub fn wanted(&self) -> impl Iterator<Item = &R::Key> {
        sorted(self.wanted.iter().map(|key| (key, ()))).map(|(key, ())| key)
    }

    /// Takes the rows that exist for the wanted keys. The rest of those keys have none.
    pub fn load(&mut self, found: impl IntoIterator<Item = R>) {
        let wanted = std::mem::take(&mut self.wanted);
        self.loaded
            .extend(wanted.into_iter().map(|key| (key, None)));
        self.loaded
            .extend(found.into_iter().map(|row| (row.key(), Some(row.into()))));
    }

    /// Takes those of the wanted rows that `find` has, and goes on wanting the rest. Returns whether there were any.
    pub fn load_some(&mut self, mut find: impl FnMut(&R::Key) -> Option<R>) -> bool {
        let before = self.wanted.len();
        self.wanted.retain(|key| match find(key) {
            None => true,
            row => {
                self.loaded.insert(key.clone(), row.map(Arc::new));
                false
            }
        });
        self.wanted.len() < before
    }

    /// Adds a change that no posting here has made, as when books are copied from one store to another. Without a row `before`,
    /// the key is new.
    pub fn note_change(&mut self, before: Option<R>, row: R) {
        self.loaded.entry(row.key()).or_insert(before.map(Arc::new));
        self.put(row);
    }

    /// What the last posting wrote or deleted, by rising keys.
    pub fn changes(&self) -> impl Iterator<Item = RowChange<'_, R>> {
        sorted(self.changed.iter()).map(|(key, row)| RowChange {
            key,
            before: self.loaded.get(key).and_then(Option::as_deref),
            row: row.as_deref(),
            is_new: matches!(self.loaded.get(key), Some(None)),
        })
    }

    /// The committed rows that pass `test`, of all that are in memory, used lately or not. They come by rising keys.
    pub fn find_in_memory(&self, test: impl Fn(&R) -> bool) -> impl Iterator<Item = &R> {
        let unused = (self.unused.iter()).filter(|(key, _)| !self.loaded.contains_key(*key));
        let rows = self.loaded.iter().chain(unused);
        sorted(
            rows.filter_map(move |(key, row)| Some((key, row.as_deref().filter(|it| test(it))?))),
        )
        .map(|(_, row)| row)
    }

    /// Those that are in memory and committed, by rising keys.
    pub fn rows(&self) -> impl Iterator<Item = &R> {
        sorted(self.loaded.iter()).filter_map(|(_, row)| row.as_deref())
    }
}

/// For books that stay in memory from ledger to ledger, ahead of their database.
impl<R: Row> Table<R> {
    pub(crate) fn pass_wanted(&mut self, other: &mut Table<R>) {
        other.wanted.extend(std::mem::take(&mut self.wanted));
    }

    pub(crate) fn absorb(&mut self, fetched: Table<R>) {
        self.take_in(fetched.loaded.into_iter());
    }

    pub(crate) fn take_changes(&mut self) -> Table<R> {
        let room = HashMap::with_capacity(self.changed.len());
        let mut changes = Table {
            changed: std::mem::replace(&mut self.changed, room),
            ..Table::default()
        };
        changes.loaded.reserve(changes.changed.len());
        for (key, row) in &changes.changed {
            let before = self.loaded.insert(key.clone(), row.clone());
            if let Some(before) = before.or_else(|| self.unused.remove(key)) {
                changes.loaded.insert(key.clone(), before);
            }
        }
        changes
    }

    pub(crate) fn add_changes(&mut self, mut later: Table<R>) {
        for (key, row) in later.changed {
            let before = later.loaded.remove_entry(&key);
            if self.changed.insert(key, row).is_none() {
                self.loaded.extend(before);
            }
        }
    }

    pub(crate) fn age(&mut self) -> Table<R> {
        let room = HashMap::with_capacity(self.loaded.len());
        let used = std::mem::replace(&mut self.loaded, room);
        Table {
            unused: std::mem::replace(&mut self.unused, used),
            ..Table::default()
        }
    }

    pub(crate) fn used_rows(&self) -> usize {
        self.loaded.len()
    }

    pub fn changed_rows(&self) -> usize {
        self.changed.len()
    }
}

/// Finding a row among millions waits for memory three times in a row, 100 ns or more each. Short loops that do not depend on what
/// they read let the processor wait for a dozen keys at once (software prefetching, without `unsafe`).
fn touch<R: Row>(rows: &Rows<R>, keys: &[R::Key]) {
    if rows.is_empty() {
        return;
    }
    let (mut hashes, mut found) = ([0; KEYS_AT_ONCE], [None; KEYS_AT_ONCE]);
    for (hash, key) in hashes.iter_mut().zip(keys) {
        *hash = rows.hasher().hash_one(key);
    }
    for (row, hash) in found.iter_mut().zip(&hashes[..keys.len()]) {
        *row = (rows.raw_entry().from_hash(*hash, |_| true)).map(|(_, row)| row);
    }
    let found = found.map(|row| row?.as_ref());
    black_box(
        found
            .iter()
            .flatten()
            .map(|row| row.touch())
            .fold(0, usize::wrapping_add),
    );
}

/// So that no hash map's order shows. A database also finds and writes keys faster in the order of its index.
fn sorted<K: Ord, V>(pairs: impl Iterator<Item = (K, V)>) -> impl Iterator<Item = (K, V)> {
    let mut pairs = Vec::from_iter(pairs);
    pairs.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    pairs.into_iter()
}

/// What is done to all tables alike.
pub(crate) trait AnyTable {
    fn wants_rows(&self) -> bool;
    fn discard(&mut self);
    fn commit(&mut self);
}

impl<R: Row> AnyTable for Table<R> {
    fn wants_rows(&self) -> bool {
        !self.wanted.is_empty()
    }

    fn discard(&mut self) {
        self.changed.clear();
    }

    fn commit(&mut self) {
        for (key, row) in std::mem::take(&mut self.changed) {
            match row {
                None if self.is_whole => self.loaded.remove(&key),
                row => self.loaded.insert(key, row),
            };
        }
    }
}
