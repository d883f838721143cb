//! Recalls. The sender's firm asks for a remittance back, and only the payee's firm locks or returns it. Each records its own
//! side of the **case**, under one id. No record here moves money: a refund does, which may [name](super::Purpose::Return) its case.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use trellis_ledger::{Domain, Hash};

use super::deals::Key;
use crate::party::Party;
use crate::values::{DAY_MS, Id, Money, Text, as_digits};

const CASE_ID: Domain = Domain::new("trellis/books-case-id");

/// One at a time.
pub const CASES_PER_REMITTANCE: u8 = 2;
/// Those that one partner may have open at a payee's firm.
pub const CASES_PER_PARTNER: u32 = 1_000;
/// How long after a remittance its case can be opened.
pub const CASE_OPENING_MS: u64 = 80 * DAY_MS;
/// The longest that the payee's firm is given to answer, and what its one extension adds.
pub const CASE_LIFETIME_MS: u64 = 7 * DAY_MS;
pub const CASE_EXTENSION_MS: u64 = 23 * DAY_MS;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CaseOpening {
    /// The remittance's.
    pub reference: Id,
    /// Among that remittance's cases, from 0.
    pub number: u8,
    /// The remittance's id at the sender's firm, and the ledger that paid it.
    pub senders_id: Id,
    pub ledger: u64,
    /// The payee's firm has none.
    pub key: Option<Key>,
    /// The other firm.
    pub partner: Text,
    /// Who has paid or was paid here.
    pub customer: Party,
    /// What is asked for, in the asset that the payee got.
    pub money: Money,
    pub reason: RecallReason,
    /// From the close time of the ledger that has this record.
    pub lifetime_ms: u64,
    /// The sender's firm's own note.
    pub details: Option<Hash>,
    /// What the other firm has signed. It has only ids, codes and numbers.
    pub statement: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CaseStep {
    pub case: Id,
    pub action: CaseAction,
    /// A token's name, unless the gateway takes it by itself.
    pub by: Option<Text>,
    /// As in the opening.
    pub statement: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CaseAction {
    /// The writer fills in how much is added to the lock.
    Lock {
        #[serde(serialize_with = "as_digits")]
        more: u64,
    },
    Extend,
    /// The sender's firm hears that the other has the case, or has extended it.
    Hear {
        due_ms: u64,
        is_extended: bool,
    },
    Become(CaseState),
}

/// All but the first three are final.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum CaseState {
    /// The payee's firm has not said that it has the case.
    Unsent,
    Open,
    /// The sender's firm has asked to end it, but a return may come first.
    Withdrawing,
    Returned,
    Refused(RefusalCode),
    Withdrawn,
    Expired,
}

/// As in ISO 20022's camt.056.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum RecallReason {
    #[serde(rename = "FRAD")]
    Fraud,
    #[serde(rename = "DUPL")]
    Duplicate,
    #[serde(rename = "TECH")]
    TechnicalProblem,
    #[serde(rename = "AC03")]
    WrongPayee,
    #[serde(rename = "AM09")]
    WrongAmount,
    #[serde(rename = "CUST")]
    CustomersRequest,
}

/// As in ISO 20022's camt.029.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum RefusalCode {
    #[serde(rename = "AM04")]
    InsufficientFunds,
    #[serde(rename = "AC04")]
    AccountClosed,
    #[serde(rename = "ARDT")]
    AlreadyReturned,
    #[serde(rename = "CUST")]
    PayeeRefuses,
    #[serde(rename = "LEGL")]
    Legal,
    #[serde(rename = "NOAS")]
    PayeeIsSilent,
    #[serde(rename = "NOOR")]
    NotReceived,
}

impl CaseOpening {
    pub fn id_of(reference: Id, number: u8) -> Id {
        Id::of(CASE_ID.hash_of(&(reference, number)))
    }

    pub fn id(&self) -> Id {
        CaseOpening::id_of(self.reference, self.number)
    }

    /// Whether this firm has sent the remittance.
    pub fn is_own(&self) -> bool {
        self.key.is_some()
    }
}

impl CaseState {
    pub fn is_final(self) -> bool {
        use CaseState::{Open, Unsent, Withdrawing};
        !matches!(self, Unsent | Open | Withdrawing)
    }
}
