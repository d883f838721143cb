//! Payments that are agreed now and made later, at most once: a merchant's payment request, and a hold on a customer's money.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::deals::Key;
use crate::party::Party;
use crate::values::{Id, Money, Text};

/// A payment request or a hold. Its id is that of its key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Intent {
    pub key: Key,
    /// The customer whose money a hold reserves. Anyone may pay a request, so that has none.
    pub payer: Option<Text>,
    pub payee: Party,
    pub money: Money,
    #[serde(with = "hex")]
    pub reference: Vec<u8>,
    /// From the close time of the ledger that has this record.
    pub lifetime_ms: u64,
}

/// It ends an intent that has not been paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Ending {
    pub intent: Id,
    /// The token that cancels the request or voids the hold. Without one, the intent has expired.
    pub by: Option<Text>,
}
