//! An account's open initiations and authorizations, in a Merkle trie.
//!
//! A busy account has tens of thousands, and a ledger changes some of them. Here a ledger hashes only the paths that it
//! changed, finds what has lapsed without looking at the rest, and shares all else with copies of the state.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::actions::Transfer;
use crate::{Domain, Hash};

/// A set of up to this many entries is a leaf. A larger one is split by the next four bits of their keys.
const LEAF_ENTRIES: usize = 16;

const KEY: Domain = Domain::new("trellis/entry-key");
const LEAF: Domain = Domain::new("trellis/entry-leaf");
const BRANCH: Domain = Domain::new("trellis/entry-branch");

/// Where a transfer's entries are kept. An authorization can name any id, so ids themselves could make the trie deep.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key(Hash);

impl Key {
    pub fn of(transfer: &Hash) -> Key {
        Key(KEY.hash(&transfer.0))
    }

    fn digit(&self, depth: usize) -> usize {
        usize::from(self.0.0[depth / 2] >> (4 - depth % 2 * 4) & 15)
    }
}

/// An entry is over once this is below its account's serial and the close time. So a new key ends all entries at once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Deadline {
    pub serial: u32,
    pub expiry_ms: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub id: Hash,
    pub deadline: Deadline,
    /// `None` for an authorization.
    pub initiated: Option<Arc<Transfer>>,
}

#[derive(Clone, Default)]
pub(super) struct Entries(Arc<Node>);

#[derive(Clone, Default)]
struct Node {
    count: usize,
    body: Body,
    /// Its hash and its earliest deadline, kept until it changes.
    digest: OnceLock<(Hash, Option<Deadline>)>,
}

#[derive(Clone)]
enum Body {
    /// By rising keys.
    Leaf(Vec<(Key, Entry)>),
    Branch(Box<[Entries; 16]>),
}

impl Default for Body {
    fn default() -> Body {
        Body::Leaf(Vec::new())
    }
}

impl Entries {
    pub fn len(&self) -> usize {
        self.0.count
    }

    pub fn get(&self, key: &Key) -> Option<&Entry> {
        let (mut node, mut depth) = (self, 0);
        loop {
            match &node.0.body {
                Body::Leaf(entries) => {
                    return entries.iter().find(|it| it.0 == *key).map(|it| &it.1);
                }
                Body::Branch(children) => (node, depth) = (&children[key.digit(depth)], depth + 1),
            }
        }
    }

    /// It must have none under `key`.
    pub fn insert(&mut self, key: Key, entry: Entry) {
        self.insert_at(0, key, entry);
    }

    pub fn remove(&mut self, key: &Key) -> Option<Entry> {
        self.get(key)?;
        self.remove_at(0, key)
    }

    /// The first `most`, by rising keys, whose deadlines are below `now`.
    pub fn over(&self, now: Deadline, most: usize) -> Vec<Entry> {
        let mut found = Vec::new();
        self.find_over(now, most, &mut found);
        found
    }

    pub fn earliest(&self) -> Option<Deadline> {
        self.digest().1
    }

    pub fn hash(&self) -> Hash {
        self.digest().0
    }

    /// By rising keys.
    pub fn all(&self) -> Vec<&(Key, Entry)> {
        match &self.0.body {
            Body::Leaf(entries) => entries.iter().collect(),
            Body::Branch(children) => children.iter().flat_map(Entries::all).collect(),
        }
    }

    fn change(&mut self) -> &mut Node {
        let node = Arc::make_mut(&mut self.0);
        node.digest.take();
        node
    }

    fn insert_at(&mut self, depth: usize, key: Key, entry: Entry) {
        let node = self.change();
        node.count += 1;
        match &mut node.body {
            Body::Branch(children) => children[key.digit(depth)].insert_at(depth + 1, key, entry),
            Body::Leaf(entries) if entries.len() < LEAF_ENTRIES => {
                entries.insert(entries.partition_point(|it| it.0 < key), (key, entry));
            }
            Body::Leaf(entries) => {
                let mut children = Box::<[Entries; 16]>::default();
                for (key, entry) in entries.drain(..).chain([(key, entry)]) {
                    children[key.digit(depth)].insert_at(depth + 1, key, entry);
                }
                node.body = Body::Branch(children);
            }
        }
    }

    fn remove_at(&mut self, depth: usize, key: &Key) -> Option<Entry> {
        let node = self.change();
        let removed = match &mut node.body {
            Body::Branch(children) => children[key.digit(depth)].remove_at(depth + 1, key)?,
            Body::Leaf(entries) => {
                entries
                    .remove(entries.iter().position(|it| it.0 == *key)?)
                    .1
            }
        };
        node.count -= 1;
        if node.count == LEAF_ENTRIES {
            let entries = self.all().into_iter().cloned().collect();
            self.change().body = Body::Leaf(entries);
        }
        Some(removed)
    }

    fn find_over(&self, now: Deadline, most: usize, found: &mut Vec<Entry>) {
        if found.len() == most || self.earliest().is_none_or(|it| it >= now) {
            return;
        }
        match &self.0.body {
            Body::Leaf(entries) => {
                let over = entries.iter().filter(|(_, entry)| entry.deadline < now);
                found.extend(over.take(most - found.len()).map(|it| it.1.clone()));
            }
            Body::Branch(children) => children
                .iter()
                .for_each(|it| it.find_over(now, most, found)),
        }
    }

    fn digest(&self) -> (Hash, Option<Deadline>) {
        *self.0.digest.get_or_init(|| match &self.0.body {
            Body::Leaf(entries) if entries.is_empty() => (Hash::default(), None),
            Body::Leaf(entries) => {
                // An initiation's id commits to its terms.
                let brief = |(_, it): &(Key, Entry)| (it.id, it.deadline, it.initiated.is_some());
                let earliest = entries.iter().map(|(_, entry)| entry.deadline).min();
                let hash = LEAF.hash_of(&Vec::from_iter(entries.iter().map(brief)));
                (hash, earliest)
            }
            Body::Branch(children) => {
                let digests = children.each_ref().map(Entries::digest);
                let earliest = digests.iter().filter_map(|it| it.1).min();
                (
                    BRANCH.hash(digests.map(|it| it.0.0).as_flattened()),
                    earliest,
                )
            }
        })
    }
}

impl BorshSerialize for Entries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.all().into_iter().map(|(_, entry)| entry)).serialize(writer)
    }
}

impl BorshDeserialize for Entries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Entries> {
        let (mut entries, mut last) = (Entries::default(), None);
        for entry in Vec::<Entry>::deserialize_reader(reader)? {
            let key = Key::of(&entry.id);
            if last.replace(key) >= Some(key) {
                return Err(io::Error::other("an account's entries are out of order"));
            }
            entries.insert(key, entry);
        }
        Ok(entries)
    }
}
