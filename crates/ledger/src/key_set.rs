//! Several keys, of which some number must sign.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, PublicKey};

pub const MAX_SIGNERS: usize = 16;

const JOINT_ADDRESS: Domain = Domain::new("trellis/joint-address");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct KeySet {
    /// How many of the keys must sign.
    pub need: u8,
    /// In rising order, so that a set has one encoding.
    pub keys: Vec<PublicKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a set of keys needs 1 to {MAX_SIGNERS} different keys in rising order, and a threshold from 1 to their number"
)]
pub struct KeySetError;

impl KeySet {
    /// `keys` may come in any order.
    pub fn new(need: u8, mut keys: Vec<PublicKey>) -> Result<KeySet, KeySetError> {
        keys.sort();
        let set = KeySet { need, keys };
        set.check().map(|()| set)
    }

    pub fn single(key: PublicKey) -> KeySet {
        KeySet {
            need: 1,
            keys: vec![key],
        }
    }

    pub fn check(&self) -> Result<(), KeySetError> {
        let is_sound = (1..=self.keys.len()).contains(&usize::from(self.need))
            && self.keys.len() <= MAX_SIGNERS
            && self.keys.is_sorted_by(|left, right| left < right);
        is_sound.then_some(()).ok_or(KeySetError)
    }

    /// The owner of the outputs that this set can spend. It is a hash in the shape of a key, so nobody can sign as it,
    /// and a payer cannot tell it from any other address.
    pub fn joint_address(&self) -> PublicKey {
        PublicKey(JOINT_ADDRESS.hash_of(self).0)
    }

    /// Whether enough of the keys have signed. A key counts once, however often it signs.
    pub fn is_met(&self, has_signed: impl Fn(&PublicKey) -> bool) -> bool {
        self.keys.iter().filter(|key| has_signed(key)).count() >= usize::from(self.need)
    }
}

/// As in `2 of (trl1…, trl1…, trl1…)`, or just the address if there is one key.
impl fmt::Display for KeySet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let addresses: Vec<String> = self.keys.iter().map(PublicKey::address).collect();
        match &addresses[..] {
            [only] if self.need == 1 => f.write_str(only),
            _ => write!(f, "{} of ({})", self.need, addresses.join(", ")),
        }
    }
}
