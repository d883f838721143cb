//! All that a folder knows of one customer's keys.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::Text;
use trellis_ledger::{Domain, Hash};

use crate::key::{Epoch, Key, Lock, Scope};

const PHONE: Domain = Domain::new("trellis/phone-tag");

/// It stands for a phone number, and must be erased as that is, since all numbers can be tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PhoneTag(pub [u8; 16]);

impl PhoneTag {
    pub fn of(number: &Text) -> PhoneTag {
        PhoneTag(PHONE.hash_of(number).0.as_chunks().0[0])
    }
}

/// A contact's key comes with its phone number, so that the number goes when the key does.
#[derive(Clone, PartialEq, Eq)]
pub struct Held {
    pub key: Key,
    pub phone: Option<PhoneTag>,
}

/// It never holds a key that one of its endings covers, in whichever order the two come.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Locker {
    /// They are no part of its bytes. A folder must keep them where it can overwrite them.
    #[borsh(skip)]
    pub held: Vec<Held>,
    endings: BTreeSet<Scope>,
    /// The details that the posted profile names, if no key opens them.
    lacked: Option<Hash>,
}

impl Locker {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.held.iter().map(|it| &it.key)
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
    pub(crate) fn add(&mut self, key: Key, phone: Option<&Text>) -> bool {
        let is_wanted = self.end_of(&key.lock).is_none() && self.key(&key.lock).is_none();
        if is_wanted {
            self.lacked.take_if(|it| key.lock.contact == Some(*it));
            let phone = phone.map(PhoneTag::of);
            self.held.push(Held { key, phone });
        }
        is_wanted
    }

    /// Returns whether that is news.
    pub(crate) fn end(&mut self, scope: Scope) -> bool {
        self.held.retain(|it| !scope.ends(&it.key.lock));
        self.endings.insert(scope)
    }

    pub(crate) fn note_profile(&mut self, details: Option<Hash>) {
        self.lacked = details.filter(|_| self.keys().all(|it| it.lock.contact != details));
    }
}
