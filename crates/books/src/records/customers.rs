//! Customers, and what the firm has laid down for each.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::{Domain, Hash, PublicKey};

use crate::values::{Money, Text};

const DETAILS: Domain = Domain::new("trellis/personal-details");

/// It creates the customer, or replaces all of this. An earlier address is still credited.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Profile {
    pub id: Text,
    /// Where it takes deposits. A view key cannot derive this, and so it is written out.
    pub address: PublicKey,
    /// The number of the seed that has the address's key.
    pub seed: u32,
    pub accepts_remittances: bool,
    /// Its name and phone number.
    pub details: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Controls {
    pub customer: Text,
    pub blocked: bool,
    /// For the assets named, these replace the firm's.
    pub daily_limits: Vec<Money>,
    /// Their amounts as the request wrote them, such as `300` for `300.00`. The API gives those back.
    pub written: Vec<Text>,
}

/// An unspent output at a customer's address. It is in that customer's balance, but backs no payment until it is swept.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Deposit {
    pub number: u64,
    pub customer: Text,
    pub address: PublicKey,
    pub money: Money,
}

/// What stands in a record for some personal details. `salt` must be random, and be erased with them.
pub fn details_hash(salt: &Hash, details: &str) -> Hash {
    DETAILS.hash_of(&(salt, details))
}
