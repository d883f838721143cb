//! The keys of an account, all of which follow from a gateway's seed.

use serde::{Deserialize, Serialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey};

/// The version of the records' encoding and of the rules that post them.
///
/// Both keys derive from it, so an account moves to another version as it moves to another seed: by replacing its signing
/// key, which takes the admin's word. An older program then stops at that ledger. A version inside the records would let
/// anyone who has stolen the seed stop every copy of the books for good, by naming one that does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecordsVersion {
    One = 1,
    /// Its appends are compact, and can refuse an order in one ledger.
    Two = 2,
}

impl RecordsVersion {
    /// Oldest first.
    pub const ALL: [RecordsVersion; 2] = [RecordsVersion::One, RecordsVersion::Two];
    pub const NEWEST: RecordsVersion = RecordsVersion::Two;
}

const FROM_SEED: Domain = Domain::new("trellis/books-from-seed");
const FROM_VIEW: Domain = Domain::new("trellis/books-from-view-key");

#[derive(Clone)]
pub struct AccountKeys {
    pub signing: SecretKey,
    pub view: ViewKey,
}

/// It reads the records that one signing key signed, and can sign nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct ViewKey {
    pub signer: PublicKey,
    #[serde(flatten)]
    secret: Secret,
}

/// Its name in a file says which version it reads, so a program that lacks that version refuses the file.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Secret {
    #[serde(rename = "secret")]
    One(Hash),
    #[serde(rename = "secret_2")]
    Two(Hash),
}

impl AccountKeys {
    /// Those of version 1.
    pub fn from_seed(seed: &[u8; 32]) -> AccountKeys {
        AccountKeys::of_version(seed, RecordsVersion::One)
    }

    /// One seed has other keys in each version. A [`Writer`](crate::Writer) and a [`Reader`](crate::Reader) that have both follow
    /// the account through the rekey from one to the other.
    pub fn of_version(seed: &[u8; 32], version: RecordsVersion) -> AccountKeys {
        let derive = |purpose: &str| FROM_SEED.hash_of(&(seed, purpose, version as u16));
        let signing = SecretKey::from_seed(derive("signing").0);
        let view = ViewKey {
            signer: signing.public(),
            secret: match version {
                RecordsVersion::One => Secret::One(derive("view")),
                RecordsVersion::Two => Secret::Two(derive("view")),
            },
        };
        AccountKeys { signing, view }
    }

    /// What the account's address follows from, so that empty books can find it.
    pub fn tag(first_seed: &[u8; 32]) -> Hash {
        FROM_SEED.hash_of(&(first_seed, "tag"))
    }
}

impl ViewKey {
    pub fn version(&self) -> RecordsVersion {
        match self.secret {
            Secret::One(_) => RecordsVersion::One,
            Secret::Two(_) => RecordsVersion::Two,
        }
    }

    pub(crate) fn derive(&self, purpose: &str, subject: &Hash) -> Hash {
        let (Secret::One(secret) | Secret::Two(secret)) = self.secret;
        FROM_VIEW.hash_of(&(secret, purpose, subject))
    }
}
