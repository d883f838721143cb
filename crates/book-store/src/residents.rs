//! Customers in flat arrays in memory, since reading them from the disk would be half the cost of a payment.
//!
//! It is only a cache. It never says that a row is absent, so the store is asked for all that it lacks.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::RwLock;
use trellis_books::{Tables, Text};

use crate::slot::Slot;

/// An array that grows is locked meanwhile. With 90 million customers each has 14 MB.
const SHARDS: usize = 1_024;

pub struct Residents {
    shards: Vec<RwLock<Shard>>,
    most_in_a_shard: usize,
    hasher: DefaultHashBuilder,
}

#[derive(Default)]
struct Shard {
    slots: Vec<Slot>,
    places: HashTable<u32>,
}

impl Shard {
    fn find(&self, hash: u64, id: &[u8]) -> Option<usize> {
        let found = self
            .places
            .find(hash, |it| self.slots[*it as usize].id() == id);
        found.map(|it| *it as usize)
    }
}

impl Residents {
    pub fn new(most: usize) -> Residents {
        Residents {
            shards: Vec::from_iter((0..SHARDS).map(|_| RwLock::default())),
            most_in_a_shard: most.div_ceil(SHARDS),
            hasher: DefaultHashBuilder::default(),
        }
    }

    /// Loads the wanted rows that it has.
    pub fn give(&self, tables: &mut Tables) {
        tables
            .customers
            .load_some(|id| self.read(id, |slot| slot.customer(id)));
        tables
            .balances
            .load_some(|(id, asset)| self.read(id, Slot::balance).filter(|it| it.asset == *asset));
    }

    pub fn follow(&self, changes: &Tables) {
        for it in changes.customers.changes() {
            self.change(it.key, |slot| slot.set_customer(it.row));
        }
        for it in changes.balances.changes() {
            self.change(&it.key.0, |slot| slot.set_balance(it.row));
        }
    }

    /// A shard's table uses a hash's lowest and highest bits.
    fn shard_of(&self, id: &[u8]) -> (u64, &RwLock<Shard>) {
        let hash = self.hasher.hash_one(id);
        (hash, &self.shards[(hash >> 32) as usize % SHARDS])
    }

    fn read<T>(&self, id: &Text, read: impl FnOnce(&Slot) -> Option<T>) -> Option<T> {
        let id = id.as_str().as_bytes();
        let (hash, shard) = self.shard_of(id);
        let shard = shard.read();
        read(&shard.slots[shard.find(hash, id)?])
    }

    /// It gives the customer a slot, if there is room.
    pub fn change(&self, id: &Text, change: impl FnOnce(&mut Slot)) {
        let id = id.as_str().as_bytes();
        let (hash, shard) = self.shard_of(id);
        let shard = &mut *shard.write();
        if let Some(place) = shard.find(hash, id) {
            return change(&mut shard.slots[place]);
        }
        let Shard { slots, places } = shard;
        if let Some(mut slot) = Slot::new(id).filter(|_| slots.len() < self.most_in_a_shard) {
            change(&mut slot);
            if slots.len() == slots.capacity() {
                // Doubling could leave gigabytes unused.
                slots.reserve_exact(slots.len() / 8 + 1);
            }
            slots.push(slot);
            let hash_at = |place: &u32| self.hasher.hash_one(slots[*place as usize].id());
            places.insert_unique(hash, slots.len() as u32 - 1, hash_at);
        }
    }
}
