//! The keys of an account, all of which follow from a gateway's seed.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_ledger::{Domain, Hash, PublicKey, SecretKey};

/// The version of the records' encoding and of the rules that post them.
///
/// Both keys derive from it, so an account moves to another version as it moves to another seed: by replacing its signing
/// key, which takes the admin's word. An older program then stops at that ledger. A version inside the records would let
/// anyone who has stolen the seed stop every copy of the books for good, by naming one that does not exist.
const RECORDS_VERSION: u16 = 1;

const FROM_SEED: Domain = Domain::new("trellis/books-from-seed");
const FROM_VIEW: Domain = Domain::new("trellis/books-from-view-key");

#[derive(Clone)]
pub struct AccountKeys {
    pub signing: SecretKey,
    pub view: ViewKey,
}

/// It reads the records that one signing key signed, and can sign nothing.
#[derive(Clone, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ViewKey {
    pub signer: PublicKey,
    secret: Hash,
}

impl AccountKeys {
    pub fn from_seed(seed: &[u8; 32]) -> AccountKeys {
        let derive = |purpose: &str| FROM_SEED.hash_of(&(seed, purpose, RECORDS_VERSION));
        let signing = SecretKey::from_seed(derive("signing").0);
        let view = ViewKey {
            signer: signing.public(),
            secret: derive("view"),
        };
        AccountKeys { signing, view }
    }

    /// What the account's address follows from, so that empty books can find it.
    pub fn tag(first_seed: &[u8; 32]) -> Hash {
        FROM_SEED.hash_of(&(first_seed, "tag"))
    }
}

impl ViewKey {
    pub(crate) fn derive(&self, purpose: &str, subject: &Hash) -> Hash {
        FROM_VIEW.hash_of(&(self.secret, purpose, subject))
    }
}
