//! All that a folder knows of one customer's keys.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::Text;
use trellis_ledger::Hash;

use crate::key::{Epoch, Key, Lock, Scope};

/// It never holds a key that one of its endings covers, in whichever order the two come.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Locker {
    /// A contact's key comes with its phone number, so that the number goes when the key does.
    keys: Vec<(Key, Option<Text>)>,
    endings: BTreeSet<Scope>,
    /// The details that the posted profile names, if no key opens them.
    lacked: Option<Hash>,
}

impl Locker {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.keys.iter().map(|(key, _)| key)
    }

    /// Each phone number, with the hash of the details that have it.
    pub fn phones(&self) -> impl Iterator<Item = (&Text, Hash)> {
        (self.keys.iter()).filter_map(|(key, phone)| phone.as_ref().zip(key.lock.contact))
    }

    /// Whether the customer may have a phone number that this folder does not know.
    pub fn lacks_contact(&self) -> bool {
        self.lacked.is_some()
    }

    pub(crate) fn key(&self, lock: &Lock) -> Option<&Key> {
        self.keys().find(|it| it.lock == *lock)
    }

    /// The first ledger that ends it, if any.
    pub(crate) fn end_of(&self, lock: &Lock) -> Option<Epoch> {
        self.endings.iter().find(|it| it.ends(lock)).map(|it| it.at)
    }

    /// Returns whether it was taken.
    pub(crate) fn add(&mut self, key: Key, phone: Option<Text>) -> bool {
        let is_wanted = self.end_of(&key.lock).is_none() && self.key(&key.lock).is_none();
        if is_wanted {
            self.lacked.take_if(|it| key.lock.contact == Some(*it));
            self.keys.push((key, phone));
        }
        is_wanted
    }

    /// Returns whether that is news.
    pub(crate) fn end(&mut self, scope: Scope) -> bool {
        self.keys.retain(|(key, _)| !scope.ends(&key.lock));
        self.endings.insert(scope)
    }

    pub(crate) fn note_profile(&mut self, details: Option<Hash>) {
        self.lacked = details.filter(|_| self.keys().all(|it| it.lock.contact != details));
    }
}
