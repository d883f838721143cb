//! A table of the books, of which memory may hold only a part.
//!
//! The rules read rows as if all were there. A row that has not been loaded reads as absent, and its key is noted. The caller
//! then loads those, and runs the rules again. So which rows a rule needs is written only once, in that rule.

use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::hash_map::EntryRef;
use hashbrown::{HashMap, HashSet};

pub trait Row: Clone + BorshSerialize + BorshDeserialize {
    type Key: Clone + Ord + Hash + BorshSerialize + BorshDeserialize;
    fn key(&self) -> Self::Key;
}

#[derive(Clone)]
pub struct Table<R: Row> {
    /// Whether a key that is not in `loaded` is known to have no row.
    is_whole: bool,
    loaded: HashMap<R::Key, Option<R>>,
    /// Rows that have not been used since the last [`Table::age`]. One in `loaded` overrides them.
    unused: HashMap<R::Key, Option<R>>,
    /// `None` deletes.
    changed: HashMap<R::Key, Option<R>>,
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

    pub(crate) fn get_mut(&mut self, key: &R::Key) -> Option<&mut R> {
        if !self.changed.contains_key(key) {
            let row = self.get(key)?.clone();
            self.changed.insert(key.clone(), Some(row));
        }
        self.changed.get_mut(key)?.as_mut()
    }

    pub(crate) fn get_or_put(&mut self, key: &R::Key, new: impl FnOnce() -> R) -> &mut R {
        if !self.changed.contains_key(key) {
            let row = self.get(key).cloned();
            self.changed.insert(key.clone(), row);
        }
        let row = self
            .changed
            .get_mut(key)
            .expect("it has just been inserted");
        row.get_or_insert_with(new)
    }

    pub(crate) fn put(&mut self, row: R) {
        self.changed.insert(row.key(), Some(row));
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
            .extend(found.into_iter().map(|row| (row.key(), Some(row))));
    }

    /// Takes those of the wanted rows that `find` has, and goes on wanting the rest. Returns whether there were any.
    pub fn load_some(&mut self, mut find: impl FnMut(&R::Key) -> Option<R>) -> bool {
        let before = self.wanted.len();
        self.wanted.retain(|key| match find(key) {
            None => true,
            row => {
                self.loaded.insert(key.clone(), row);
                false
            }
        });
        self.wanted.len() < before
    }

    /// Adds a change that no posting here has made, as when books are copied from one store to another. Without a row `before`,
    /// the key is new.
    pub fn note_change(&mut self, before: Option<R>, row: R) {
        self.loaded.entry(row.key()).or_insert(before);
        self.put(row);
    }

    /// What the last posting wrote or deleted, by rising keys.
    pub fn changes(&self) -> impl Iterator<Item = RowChange<'_, R>> {
        sorted(self.changed.iter()).map(|(key, row)| RowChange {
            key,
            before: self.loaded.get(key).and_then(Option::as_ref),
            row: row.as_ref(),
            is_new: matches!(self.loaded.get(key), Some(None)),
        })
    }

    /// The committed rows that pass `test`, of all that are in memory, used lately or not. They come by rising keys.
    pub fn find_in_memory(&self, test: impl Fn(&R) -> bool) -> impl Iterator<Item = &R> {
        let unused = (self.unused.iter()).filter(|(key, _)| !self.loaded.contains_key(*key));
        let rows = self.loaded.iter().chain(unused);
        sorted(rows.filter_map(move |(key, row)| Some((key, row.as_ref().filter(|it| test(it))?))))
            .map(|(_, row)| row)
    }

    /// Those that are in memory and committed, by rising keys.
    pub fn rows(&self) -> impl Iterator<Item = &R> {
        sorted(self.loaded.iter()).filter_map(|(_, row)| row.as_ref())
    }
}

/// For books that stay in memory from ledger to ledger, ahead of their database.
impl<R: Row> Table<R> {
    pub(crate) fn take_wanted(&mut self) -> Table<R> {
        Table {
            wanted: std::mem::take(&mut self.wanted),
            ..Table::default()
        }
    }

    pub(crate) fn absorb(&mut self, fetched: Table<R>) {
        for (key, row) in fetched.loaded {
            if !self.unused.contains_key(&key) {
                self.loaded.entry(key).or_insert(row);
            }
        }
    }

    pub(crate) fn take_changes(&mut self) -> Table<R> {
        let mut changes = Table {
            changed: std::mem::take(&mut self.changed),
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
