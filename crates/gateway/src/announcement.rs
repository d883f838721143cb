//! What a sender's firm tells the payee's of a remittance. Both keep it in their books, and the ledger has its hash.

use serde::{Deserialize, Serialize};
use trellis_client::api::Address;
use trellis_ledger::{Domain, Hash};

use crate::error::ApiError;
use crate::ivms101::Person;
use crate::model::{Details, check_details, check_text};
use crate::money::Money;

/// In a remittance's reference. A refund's has twice as many.
pub const REFERENCE_BYTES: usize = 16;
const REFERENCE: Domain = Domain::new("trellis/remittance");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// Random.
    pub nonce: Hash,
    /// The sender's address. The desk learns the reference too, and could otherwise pay in the sender's name.
    pub payer: Address,
    /// An id or a phone number. For a refund, it is the `id` that the remittance was announced with.
    pub payee: String,
    /// The payment's id at the sender's firm, by which it can be refunded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// The reference of the remittance that it returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<[u8; 16]>,
    pub received: Money,
    pub originator: Option<Person>,
    pub beneficiary: Option<Person>,
    pub details: Details,
    pub expires_ms: u64,
}

impl Announcement {
    pub fn check(&self) -> Result<(), ApiError> {
        check_details(&self.details)?;
        (self.originator.iter()).try_for_each(Person::check_as_originator)?;
        self.beneficiary.iter().try_for_each(Person::check)?;
        self.id.iter().try_for_each(|id| check_text("an id", id))
    }

    /// What the payment carries on the ledger. It tells an onlooker nothing, and no other firm can announce it. It
    /// covers all the terms, so a remittance cannot pass for another that has been screened. A refund's is followed by
    /// that of the remittance, so that the ledger itself remembers which have been returned.
    pub fn reference(&self, sender_firm: &str) -> Vec<u8> {
        let terms = serde_json::to_vec(self).expect("an announcement has only strings for keys");
        let own = &REFERENCE.hash_of(&(sender_firm, terms)).0[..REFERENCE_BYTES];
        own.iter()
            .chain(self.refund_of.iter().flatten())
            .copied()
            .collect()
    }
}

/// A payment on the ledger, with its first signer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sought {
    pub payer: Address,
    pub ledger: u64,
    /// Among the payments that its ledger applied.
    pub place: u64,
}

/// An announcement, with the payee's firm's own proof that it accepted it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accepted {
    pub terms: Announcement,
    pub receipt: Hash,
}
