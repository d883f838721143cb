//! Texts by their hashes, within a bound of bytes. A text goes once half of the room has been filled without a use of it.

use std::collections::HashMap;

use parking_lot::Mutex;
use trellis_ledger::Hash;

/// Each has its own lock, and is small enough to be grown or dropped in a millisecond.
const SHARDS: usize = 128;
/// What a text takes in its table.
const ENTRY_BYTES: usize = 96;
/// A payout's rows are longer, and are read once.
const LONGEST_TEXT: usize = 16 << 10;

pub struct Shelf {
    shards: Vec<Mutex<Shard>>,
    generation_bytes: usize,
}

#[derive(Default)]
struct Shard {
    era: u64,
    newer: HashMap<Hash, Box<str>>,
    newer_bytes: usize,
    older: HashMap<Hash, Box<str>>,
}

impl Shelf {
    pub fn new(most_bytes: usize) -> Shelf {
        Shelf {
            shards: (0..SHARDS).map(|_| Mutex::default()).collect(),
            generation_bytes: most_bytes / SHARDS / 2,
        }
    }

    pub fn put(&self, era: u64, hash: Hash, text: &str) {
        if text.len() <= LONGEST_TEXT {
            self.in_era(era, hash, |it| {
                it.put(hash, text.into(), self.generation_bytes)
            });
        }
    }

    pub fn get(&self, era: u64, hash: Hash) -> Option<String> {
        self.in_era(era, hash, |shard| {
            if let Some(text) = shard.newer.get(&hash) {
                return Some(text.to_string());
            }
            let text = shard.older.remove(&hash)?;
            shard.put(hash, text.clone(), self.generation_bytes);
            Some(text.into())
        })?
    }

    pub fn remove(&self, era: u64, hash: Hash) {
        self.in_era(era, hash, |it| {
            [it.newer.remove(&hash), it.older.remove(&hash)]
        });
    }

    /// `None` if that era is over.
    fn in_era<T>(&self, era: u64, hash: Hash, work: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        let mut shard = self.shards[usize::from(hash.0[0]) % SHARDS].lock();
        if shard.era < era {
            *shard = Shard {
                era,
                ..Shard::default()
            };
        }
        (shard.era == era).then(|| work(&mut shard))
    }
}

impl Shard {
    fn put(&mut self, hash: Hash, text: Box<str>, generation_bytes: usize) {
        self.newer_bytes += ENTRY_BYTES + text.len();
        self.newer.insert(hash, text);
        if self.newer_bytes >= generation_bytes {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.newer_bytes = 0;
        }
    }
}
