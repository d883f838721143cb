//! How an append says which others its author knew of: a basis for those that it had posted, and names for those in flight.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::output::array_at;
use crate::{Domain, Hash};

/// How many appends one append can name as in flight.
pub const MAX_NAMES: usize = 256;
/// How many of an account's last appends the ledger keeps the names of. A basis from before those is refused.
pub const REMEMBERED_APPENDS: usize = 512;

const LOG: Domain = Domain::new("trellis/account-log");

/// The first eight bytes of an append's id. They are ordered as bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ShortId(pub [u8; 8]);

impl ShortId {
    pub fn of(id: &Hash) -> ShortId {
        ShortId(array_at(&id.0, 0))
    }
}

/// A prefix of an account's log. The default is the empty one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Basis {
    /// How many appends it has.
    pub count: u64,
    /// Their running hash.
    pub hash: Hash,
}

impl Basis {
    /// The prefix that is longer by the append with this id and these names.
    pub fn after(&self, id: &Hash, names: &[ShortId]) -> Basis {
        Basis {
            count: self.count.saturating_add(1),
            hash: LOG.hash_of(&(self.hash, id, names)),
        }
    }
}
