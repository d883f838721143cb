//! The small values that records and rows are made of.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use smol_str::SmolStr;
use trellis_ledger::{AssetId, Hash};

pub const MAX_TEXT_BYTES: usize = 256;
pub const DAY_MS: u64 = 86_400_000;

/// A name of the firm's own choosing, such as a customer's id or an idempotency key. Any database can store and index it, so
/// no record can stop posting.
///
/// One of up to 23 bytes is held in place, so finding a row by it follows no pointer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Text(SmolStr);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a name must have 1 to {MAX_TEXT_BYTES} bytes, and no control characters")]
pub struct BadText;

impl Text {
    pub fn new(text: impl Into<SmolStr>) -> Result<Text, BadText> {
        let text = text.into();
        let fits = (1..=MAX_TEXT_BYTES).contains(&text.len());
        (fits && !text.contains(char::is_control))
            .then_some(Text(text))
            .ok_or(BadText)
    }

    /// The customer who gets the money that no record explains. No other customer's id can begin like it.
    pub fn suspense() -> Text {
        Text(SmolStr::new_inline("_suspense"))
    }

    /// Every order makes two, so this does without formatting. The `prefix` must be plain ASCII.
    pub(crate) fn with_id(prefix: &[u8; 4], id: Id) -> Text {
        let mut text = [0; 4 + 2 * size_of::<Id>()];
        let (start, digits) = text.split_at_mut(prefix.len());
        start.copy_from_slice(prefix);
        hex::encode_to_slice(id.0, digits).expect("it has two digits for each byte");
        Text(str::from_utf8(&text).expect("it is ASCII").into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// It compares and hashes as its text does.
impl std::borrow::Borrow<str> for Text {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Text {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl BorshSerialize for Text {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.as_str(), writer)
    }
}

impl BorshDeserialize for Text {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Text> {
        Text::new(String::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

/// The id of a payment, a quote or a remittance. People see it in hexadecimal.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
pub struct Id(#[serde(with = "hex")] pub [u8; 16]);

impl Id {
    pub fn of(hash: Hash) -> Id {
        Id(hash.0.as_chunks().0[0])
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Money {
    pub asset: AssetId,
    /// In the asset's smallest unit.
    #[serde(serialize_with = "as_digits")]
    pub amount: u64,
}

/// JavaScript would round a large number.
pub(crate) fn as_digits<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(number)
}
