//! The bytes of keys and values. Every byte is written again at each compaction, so they are few.
//!
//! ```text
//! 'i' tag(id)                     -> ledger, first output
//! 'o' tag(owner) end ledger       -> what the ledger did to the owner; `end` is its header's output count
//! 'p' ledger run                  -> the ids and references of up to 64 payments
//! 't'                             -> the marker: format, salt, and how far the indexes go
//! 'u'                             -> the last ledger that was forgotten, if any was
//! ```

use trellis_ledger::{Hash, Header, PublicKey};

use super::IndexError;

pub(super) const MARKER: &[u8] = b"t";
pub(super) const FORGOTTEN: &[u8] = b"u";
pub(super) const RUN_PAYMENTS: u32 = 64;

/// Stands for an id or an owner. It is 96 bits of a hash under a salt that never leaves the node, so nobody can aim
/// for a collision, and ten thousand million keys collide by chance once in a thousand million networks.
pub(super) type Tag = [u8; 12];

#[derive(Clone, Copy, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Salt(pub [u8; 32]);

impl Salt {
    pub fn of_id(&self, id: &Hash) -> Tag {
        self.tag(&id.0)
    }

    pub fn of_owner(&self, owner: &PublicKey) -> Tag {
        self.tag(&owner.0)
    }

    fn tag(&self, bytes: &[u8; 32]) -> Tag {
        *blake3::keyed_hash(&self.0, bytes)
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer than a tag")
    }
}

/// Where a confirmed payment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub ledger: u64,
    pub first_output: u64,
}

/// A ledger, as owners' keys name it. Both fields rise together, so an owner's entries can be searched by either.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct When {
    /// The ledger's outputs are numbered below this.
    pub end: u64,
    pub ledger: u64,
}

impl From<&Header> for When {
    fn from(header: &Header) -> When {
        When {
            end: header.output_count,
            ledger: header.sequence,
        }
    }
}

pub(super) enum Key {
    Id,
    Owner(Tag, When),
    Run { ledger: u64 },
    Other,
}

impl Key {
    pub fn parse(key: &[u8]) -> Result<Key, IndexError> {
        Ok(match key {
            [b'i', ..] => Key::Id,
            [b'o', rest @ ..] => {
                Key::Owner(*rest.first_chunk().ok_or_else(garbled)?, when_of(key)?)
            }
            [b'p', rest @ ..] => Key::Run {
                ledger: Fields(rest).sortable()?,
            },
            _ => Key::Other,
        })
    }
}

pub(super) fn id_key(tag: &Tag) -> [u8; 13] {
    let mut key = [b'i'; 13];
    key[1..].copy_from_slice(tag);
    key
}

pub(super) fn owner_key(tag: &Tag, when: When) -> Vec<u8> {
    let mut key = Vec::with_capacity(32);
    key.push(b'o');
    key.extend(tag);
    put_sortable(&mut key, when.end);
    put_sortable(&mut key, when.ledger);
    key
}

pub(super) fn when_of(owner_key: &[u8]) -> Result<When, IndexError> {
    let mut fields = Fields(owner_key);
    fields.bytes(1 + size_of::<Tag>())?;
    Ok(When {
        end: fields.sortable()?,
        ledger: fields.sortable()?,
    })
}

pub(super) fn run_key(ledger: u64, run: u32) -> Vec<u8> {
    let mut key = vec![b'p'];
    put_sortable(&mut key, ledger);
    put_sortable(&mut key, run.into());
    key
}

/// A length and then big-endian bytes, which sort as the numbers do.
fn put_sortable(bytes: &mut Vec<u8>, number: u64) {
    let zeros = number.leading_zeros() as usize / 8;
    bytes.push(8 - zeros as u8);
    bytes.extend(&number.to_be_bytes()[zeros..]);
}

/// Seven bits a byte, lowest first.
pub(super) fn put_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// What is left to read of a key or value.
pub(super) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], IndexError> {
        self.0.split_off(..count).ok_or_else(garbled)
    }

    pub fn number<T: TryFrom<u64>>(&mut self) -> Result<T, IndexError> {
        let length = self
            .0
            .iter()
            .take(10)
            .position(|byte| *byte < 0x80)
            .ok_or_else(garbled)?
            + 1;
        let number = self
            .bytes(length)?
            .iter()
            .rfold(0, |number, byte| number << 7 | u64::from(byte & 0x7f));
        number.try_into().map_err(|_| garbled())
    }

    fn sortable(&mut self) -> Result<u64, IndexError> {
        let length = self.bytes(1)?[0];
        Ok(self
            .bytes(length.into())?
            .iter()
            .fold(0, |number, byte| number << 8 | u64::from(*byte)))
    }
}

pub(super) fn garbled() -> IndexError {
    IndexError::Unusable("an entry is garbled or missing".into())
}
