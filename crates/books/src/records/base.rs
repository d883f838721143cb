//! The books with which an account begins. A gateway that held its customers' money in outputs carries its old books over in
//! these, and a new one has an empty base.
//!
//! Any backup may start to migrate, and die at any chunk. So each chunk names its base, and the first base that is whole counts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::{AssetId, Domain, Hash, PublicKey, encode};

use super::customers::{Controls, Deposit, Profile};
use super::deals::Claim;
use super::outcomes::{Answer, Received};
use super::reviews::Review;
use super::settings::Setting;
use crate::values::{Id, Money, Text};

const BASE: Domain = Domain::new("trellis/books-base");
/// It leaves room in an append for one more item, the names and the tag of the cipher.
const CHUNK_BYTES: usize = 48 * 1024;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
pub struct BaseName {
    /// Of all that it carries.
    pub hash: Hash,
    /// It has the books as this ledger left them.
    pub ledger: u64,
    pub chunks: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Chunk {
    pub base: BaseName,
    pub index: u32,
    pub items: Vec<Carried>,
}

/// Chunks arrive in any order, so no item depends on another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Carried {
    Customer(Profile, Controls),
    /// One under an earlier seed.
    FormerAddress {
        customer: Text,
        address: PublicKey,
        seed: u32,
    },
    /// With the deposits that are not swept, and the credits under review.
    Balance {
        customer: Text,
        money: Money,
    },
    Deposit(Deposit),
    Frozen {
        customer: Text,
        address: PublicKey,
        asset: AssetId,
    },
    /// None is pending.
    Answer(Id, Box<Answer>),
    Received(Received),
    Claim(Claim),
    Review(Box<Review>),
    /// Toward the daily limits of that day, which counts from 1970.
    CustomerSpent {
        customer: Text,
        day: u64,
        money: Money,
    },
    TokenSpent {
        token: Text,
        day: u64,
        money: Money,
    },
    Setting(Setting),
}

impl Chunk {
    /// Cuts the books as of `ledger` into chunks that each fit in an append. It goes through `items` twice and keeps none.
    pub fn split(
        ledger: u64,
        items: impl Iterator<Item = Carried> + Clone,
    ) -> impl Iterator<Item = Chunk> {
        let mut base = BaseName {
            hash: Hash::default(),
            ledger,
            chunks: 0,
        };
        for part in parts(items.clone()) {
            (base.hash, base.chunks) = (BASE.hash_of(&(base.hash, part)), base.chunks + 1);
        }
        (0..)
            .zip(parts(items))
            .map(move |(index, items)| Chunk { base, index, items })
    }
}

/// At least one, even if it is empty.
fn parts(items: impl Iterator<Item = Carried>) -> impl Iterator<Item = Vec<Carried>> {
    let (mut items, mut is_first) = (items.peekable(), true);
    std::iter::from_fn(move || {
        let (mut part, mut bytes) = (Vec::new(), 0);
        while let Some(item) = items.next_if(|_| bytes < CHUNK_BYTES) {
            bytes += encode(&item).len();
            part.push(item);
        }
        (std::mem::take(&mut is_first) || !part.is_empty()).then_some(part)
    })
}
