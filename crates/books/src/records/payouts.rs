//! Payouts: many payments from one payer, which are ordered, approved and stopped together.
//!
//! A row has no record of its own kind. It is an ordinary order, whose idempotency key says which row it is.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::Hash;

use super::deals::Key;
use crate::party::Party;
use crate::values::{Id, Money, Text};

pub const MAX_PAYOUT_ROWS: u32 = 1_000_000;
/// A back end's keys are in ASCII, so none can pass for a row's.
const SEPARATOR: char = '·';

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PayoutOrder {
    /// Its id is the payout's.
    pub key: Key,
    pub payer: Party,
    pub total: Money,
    pub rows: u32,
    pub needs_approval: bool,
    /// The rows.
    pub details: Hash,
}

/// A decision about a payout as a whole.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Steering {
    pub payout: Id,
    pub action: PayoutAction,
    /// A token's name, unless the gateway decided it.
    pub by: Option<Text>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PayoutAction {
    Approve,
    Pause(PauseCause),
    Resume,
    Cancel,
    /// Gives each row that has failed another attempt.
    Retry,
    /// Appends are accepted in any order, so rows that were in flight can follow a pause or a cancellation. The append that
    /// has this names none with such rows, and so the ledger refuses them from then on.
    Fence,
}

/// All but the first would refuse every row alike, so they pause the payout and fail no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PauseCause {
    Requested,
    InsufficientFunds,
    OverLimit,
    Blocked,
    Frozen,
    TokenRevoked,
}

/// The idempotency key of one attempt at one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowKey {
    pub payout: Id,
    /// Both count from 1.
    pub row: u32,
    pub attempt: u32,
}

impl fmt::Display for RowKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (payout, row, attempt) = (self.payout, self.row, self.attempt);
        write!(f, "po_{payout}{SEPARATOR}{row}{SEPARATOR}{attempt}")
    }
}

impl Key {
    pub fn payout_row(&self) -> Option<RowKey> {
        let (payout, rest) = (self.text.as_str().strip_prefix("po_")?).split_once(SEPARATOR)?;
        let (row, attempt) = rest.split_once(SEPARATOR)?;
        Some(RowKey {
            payout: Id(hex::FromHex::from_hex(payout).ok()?),
            row: row.parse().ok()?,
            attempt: attempt.parse().ok()?,
        })
    }
}
