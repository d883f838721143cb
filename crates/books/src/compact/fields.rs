//! Numbers, hashes and flags, and what one append's records share.

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use trellis_ledger::Hash;
use trellis_ledger::accounts::Step;

use crate::records::{SHORT_HASH_BYTES, shortened, with_payment};
use crate::values::{Id, Money, Text};

/// For a customer's id of 64 bytes, which is the longest that a gateway gives, and its length.
const CREDIT_TEXT_BYTES: usize = 64 + 2;
/// For 160 bytes of an id, an idempotency key, a token's name and a reference together, and their lengths.
pub const ORDER_TEXT_BYTES: usize = 160 + 4 * 2 + 1;

/// The two lowest bits of a byte of flags say which form a hash of details has.
const DETAILS: u8 = 3;
const SHORT_DETAILS: u8 = 1;
const WHOLE_DETAILS: u8 = 2;

/// A step, and its place in its append.
pub type Placed<'a> = (u16, &'a Step);

pub struct Encoder {
    pub bytes: Vec<u8>,
    pub decided_ms: u64,
    /// The names of tokens and firms so far, with their numbers.
    pub names: HashMap<Text, u64>,
    /// That of the last row.
    pub payout: Option<Id>,
    /// Whether the record in hand has a transfer, which everyone can see.
    pub is_public: bool,
    /// What the texts of such records take, and the multiple that they are padded to.
    hidden: usize,
    multiple: usize,
}

pub struct Decoder<'a> {
    pub rest: &'a [u8],
    pub decided_ms: u64,
    pub names: Vec<Text>,
    pub payout: Option<Id>,
}

pub fn flag(bit: u8, is_set: bool) -> u8 {
    bit * u8::from(is_set)
}

/// `tie` is the id that a short one has.
pub fn details_flags(details: Option<Hash>, tie: Option<Id>) -> u8 {
    let is_short = |hash| tie.is_some_and(|it| hash == with_payment(hash, it));
    details.map_or(0, |hash| match is_short(hash) {
        true => SHORT_DETAILS,
        false => WHOLE_DETAILS,
    })
}

impl Encoder {
    pub fn new(decided_ms: u64) -> Encoder {
        Encoder {
            bytes: Vec::with_capacity(256),
            decided_ms,
            names: HashMap::new(),
            payout: None,
            is_public: false,
            hidden: 0,
            multiple: CREDIT_TEXT_BYTES,
        }
    }

    pub fn plain(&mut self, value: &impl BorshSerialize) {
        (value.serialize(&mut self.bytes)).expect("a vector takes any bytes");
    }

    /// Seven bits a byte, the lowest first. Only for a number that is no secret.
    pub fn varint(&mut self, mut number: u64) {
        while number > 0x7f {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }

    pub fn money(&mut self, money: Money, is_in_the_ledger: bool) {
        if is_in_the_ledger {
            self.varint(money.asset.into());
            self.varint(money.amount);
        } else {
            self.plain(&money);
        }
    }

    /// A flag must say whether it is short.
    pub fn hash(&mut self, hash: Hash) {
        match hash == shortened(hash) {
            true => self.bytes.extend(&hash.0[..SHORT_HASH_BYTES]),
            false => self.plain(&hash),
        }
    }

    pub fn details(&mut self, details: Option<Hash>, flags: u8) {
        match (details, flags & DETAILS) {
            (Some(hash), SHORT_DETAILS) => self.bytes.extend(&hash.0[..SHORT_HASH_BYTES]),
            (Some(hash), _) => self.plain(&hash),
            (None, _) => {}
        }
    }

    /// For texts whose length would tie together the transfers of a customer with an unusual id or key.
    pub fn hide(&mut self, write: impl FnOnce(&mut Encoder)) {
        let before = self.bytes.len();
        write(self);
        self.hidden += usize::from(self.is_public) * (self.bytes.len() - before);
    }

    /// An order has more to hide than a credit.
    pub fn hide_for_an_order(&mut self, write: impl FnOnce(&mut Encoder)) {
        if self.is_public {
            self.multiple = ORDER_TEXT_BYTES;
        }
        self.hide(write);
    }

    pub fn padded(mut self) -> Vec<u8> {
        let gap = self.hidden.next_multiple_of(self.multiple) - self.hidden;
        self.bytes.resize(self.bytes.len() + gap, 0);
        self.bytes
    }
}

impl<'a> Decoder<'a> {
    pub fn new(rest: &'a [u8]) -> Decoder<'a> {
        Decoder {
            rest,
            decided_ms: 0,
            names: Vec::new(),
            payout: None,
        }
    }

    pub fn take(&mut self, count: usize) -> Option<&'a [u8]> {
        self.rest.split_off(..count)
    }

    pub fn plain<T: BorshDeserialize>(&mut self) -> Option<T> {
        T::deserialize(&mut self.rest).ok()
    }

    /// The outer `None` is a failure, and the inner one says that the field is absent.
    pub fn when<T>(
        &mut self,
        flag: u8,
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<Option<T>> {
        match flag {
            0 => Some(None),
            _ => read(self).map(Some),
        }
    }

    pub fn varint(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.rest.split_off_first()?;
            number |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number.try_into().ok();
            }
        }
        None
    }

    pub fn money(&mut self, is_in_the_ledger: bool) -> Option<Money> {
        if !is_in_the_ledger {
            return self.plain();
        }
        let (asset, amount) = (self.varint()?.try_into().ok()?, self.varint()?);
        Some(Money { asset, amount })
    }

    pub fn hash(&mut self, is_short: bool) -> Option<Hash> {
        if !is_short {
            return self.plain();
        }
        let mut hash = Hash::default();
        hash.0[..SHORT_HASH_BYTES].copy_from_slice(self.take(SHORT_HASH_BYTES)?);
        Some(hash)
    }

    pub fn details(&mut self, flags: u8, tie: Option<Id>) -> Option<Option<Hash>> {
        match flags & DETAILS {
            DETAILS => None,
            SHORT_DETAILS => Some(Some(with_payment(self.hash(true)?, tie?))),
            form => self.when(form, Decoder::plain),
        }
    }
}
