//! What became of an idempotency key, a trade or a remittance.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::{Hash, PublicKey};

use super::deals::{Credit, Key, Order, Trade};
use crate::party::Party;
use crate::values::{Id, Money, Text};

/// The key has moved no money, and never will.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Refusal {
    pub key: Key,
    pub reason: Reason,
    /// The message, which may quote the request or a partner.
    pub details: Option<Hash>,
    /// Unless it names no customer of the firm's.
    pub attempt: Option<Attempt>,
}

/// What a refused key asked for, so that it can be found.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Attempt {
    /// The payer, or the payee who would have made a payment request.
    pub customer: Party,
    pub money: Money,
    #[serde(with = "hex")]
    pub reference: Vec<u8>,
}

impl Refusal {
    /// Whether version 1 lacks anything in it.
    pub(super) fn is_new(&self) -> bool {
        self.reason.is_new() || self.attempt.iter().any(|it| it.customer.is_account())
    }

    pub fn of(order: &Order, reason: Reason) -> Refusal {
        Refusal {
            key: order.key.clone(),
            reason,
            details: None,
            attempt: Some(Attempt {
                customer: order.payer.clone(),
                money: order.paid,
                reference: order.reference.clone(),
            }),
        }
    }
}

/// The final errors of the gateway's API, under the same names. Those after `PayeeChanged` take version 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    UnknownCustomer,
    UnknownFirm,
    UnknownPayee,
    NotFound,
    InsufficientFunds,
    /// Only a base has it, for a key that was refused while customers' money was in outputs.
    TooFragmented,
    BelowLeastAmount,
    Declined,
    Blocked,
    OverLimit,
    Frozen,
    NotIssuer,
    AlreadyRefunded,
    NoQuote,
    RateTooLow,
    QuoteExpired,
    QuoteUsed,
    AlreadyPaid,
    NoLongerOpen,
    WrongAmount,
    /// The API calls these four `declined`.
    RefusedByScreening,
    RefusedInReview,
    NotAsReviewed,
    RefundedOnlyWhole,
    PayeeChanged,
    /// The order's deadline has passed.
    TooLate,
}

impl Reason {
    /// Whether version 1 lacks it.
    pub(super) fn is_new(self) -> bool {
        self as u8 > Reason::PayeeChanged as u8
    }
}

/// What becomes of a transfer's key if the same append's cancellation ends it. It may have settled first, so this record
/// alone ends nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Cancellation {
    pub transfer: Hash,
    /// Without one, the key is undecided again, as after a partner's silence.
    pub reason: Option<Reason>,
    pub details: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Refused(Refusal),
    Order(Order, Progress),
    Trade(Trade, Progress),
    /// Only a base has it.
    Keyless(Keyless, Progress),
    /// The key has made the payment request or the hold that has its id.
    Intent(Key),
}

/// A trade or a sweep from when customers' money was in outputs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Keyless {
    pub payer: Text,
    pub paid: Money,
    pub to: Text,
    /// The sender's, if it is a trade.
    pub firm: Option<Text>,
    pub received: Money,
}

impl Answer {
    pub fn key(&self) -> Option<&Key> {
        match self {
            Answer::Refused(Refusal { key, .. })
            | Answer::Order(Order { key, .. }, _)
            | Answer::Intent(key) => Some(key),
            Answer::Trade(..) | Answer::Keyless(..) => None,
        }
    }

    pub fn details(&self) -> Option<Hash> {
        match self {
            Answer::Refused(Refusal { details, .. }) | Answer::Order(Order { details, .. }, _) => {
                *details
            }
            Answer::Intent(_) | Answer::Trade(..) | Answer::Keyless(..) => None,
        }
    }

    pub fn is_pending(&self) -> bool {
        matches!(self, Answer::Order(_, it) | Answer::Trade(_, it) if it.status == Status::Pending)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Progress {
    pub status: Status,
    /// The id of its transfer, or of its append if it has none.
    pub ledger_payment: Hash,
    /// Its record's place in its append, for a receipt.
    pub record: u32,
    pub created_ms: u64,
    pub expires_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Pending,
    Confirmed {
        ledger: u64,
    },
    /// Its transfer lapsed or failed, and moved no money.
    Expired,
}

/// A remittance or a refund that has reached a customer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Received {
    pub reference: Id,
    pub credit: Credit,
    pub review: Option<Text>,
    /// The sender's address. Only a base has one, for a remittance from when customers' money was in outputs.
    pub payer: Option<PublicKey>,
}
