//! The keys under which items are kept, and what ends them.

use borsh::{BorshDeserialize, BorshSerialize};
use trellis_books::Text;
use trellis_books::rows::Head;
use trellis_ledger::{Domain, Hash};

const KEY_ID: Domain = Domain::new("trellis/page-key-id");

/// How far the books had come. It goes by the close time first, since a restart of the network uses ledgers' numbers again.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Epoch {
    pub close_time_ms: u64,
    pub ledger: u64,
}

impl Epoch {
    pub fn of(head: &Head) -> Epoch {
        Epoch {
            close_time_ms: head.close_time_ms,
            ledger: head.last.sequence,
        }
    }
}

/// All of a key but its secret. Each item has it, so that one whose key is gone can still tell an erasure from a loss.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub customer: Text,
    /// An erasure ends the keys from before it, and spares those that came after, however often it is posted again.
    pub made: Epoch,
    /// A name and a phone number have a key of their own, which ends when the customer gets others.
    pub contact: Option<Hash>,
    /// Twins that cannot see each other give one customer two keys.
    pub id: [u8; 8],
}

#[derive(Clone, PartialEq, Eq)]
pub struct Key {
    pub lock: Lock,
    pub secret: Hash,
}

impl Key {
    /// So whoever can write to the database can take a key away, but cannot put another in its place.
    pub(crate) fn id_of(secret: &Hash) -> [u8; 8] {
        KEY_ID.hash(&secret.0).0.as_chunks().0[0]
    }
}

/// It destroys keys in every copy, and no copy takes them again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ending {
    pub customer: Text,
    pub scope: Scope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    /// The ledger that erased the customer, or that replaced its contact.
    pub at: Epoch,
    /// The details that were replaced. `None` for an erasure.
    pub contact: Option<Hash>,
}

impl Scope {
    /// For a lock of its customer's.
    pub fn ends(&self, lock: &Lock) -> bool {
        lock.made < self.at && self.contact.is_none_or(|it| lock.contact == Some(it))
    }
}
