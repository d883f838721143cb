//! Payments and credits that wait for the screening service or for a person.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::Hash;

use super::deals::{Key, Order};
use crate::party::Party;
use crate::values::{Id, Money, Text};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReviewState {
    Screening,
    Held,
    Allowed,
    Refused,
}

/// It opens the review of an order. That of a credit needs no record, since posting opens it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Referral {
    pub key: Key,
    pub customer: Party,
    pub money: Money,
    /// The customer whom it would pay within the firm.
    pub payee: Option<Text>,
    /// Why it waits for a person. Without one, it waits for the screening service.
    pub reason: Option<Hash>,
    /// The request.
    pub details: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Verdict {
    pub review: Text,
    pub state: ReviewState,
    /// A token's name, unless the screening service gave it.
    pub by: Option<Text>,
    /// The reason or the note.
    pub details: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Review {
    pub id: Text,
    pub customer: Party,
    pub money: Money,
    pub of: Reviewed,
    pub state: ReviewState,
    pub opened_ms: u64,
    /// The details that say why it was held.
    pub reason: Option<Hash>,
    /// The last one, and the close time of its ledger.
    pub verdict: Option<(Verdict, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reviewed {
    Order {
        key: Key,
        payee: Option<Text>,
        details: Hash,
    },
    /// That of the customer's entry at this place in this ledger.
    Credit {
        ledger: u64,
        place: u32,
        came_while_blocked: bool,
        /// A refund holds the money, or has taken it.
        is_returned: bool,
    },
}

impl Review {
    pub fn id_of_order(payment: Id) -> Text {
        Text::with_id(b"pay_", payment)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, ReviewState::Screening | ReviewState::Held)
    }

    /// Unless it is a credit's.
    pub fn key(&self) -> Option<&Key> {
        match &self.of {
            Reviewed::Order { key, .. } => Some(key),
            Reviewed::Credit { .. } => None,
        }
    }

    /// The same request can come to mean other customers, since a phone number can change hands.
    pub(crate) fn is_of(&self, order: &Order) -> bool {
        (&self.customer, self.money) == (&order.payer, order.paid)
            && matches!(&self.of, Reviewed::Order { payee, .. } if payee.as_ref() == order.payee().map(|it| &it.customer))
    }

    /// How much of its customer's balance it keeps from being spent.
    pub fn locked(&self) -> u64 {
        let is_there = matches!(
            self.of,
            Reviewed::Credit {
                is_returned: false,
                ..
            }
        );
        match is_there && self.state != ReviewState::Allowed {
            true => self.money.amount,
            false => 0,
        }
    }

    /// A refused credit can still be allowed, unless it is on its way back. Every other decision is final. The screening
    /// service answers only once, so a late answer of its cannot decide what waits for a person.
    pub fn admits(&self, verdict: &Verdict) -> bool {
        use ReviewState::{Allowed, Held, Refused, Screening};
        match (self.state, verdict.state, &self.of) {
            (Held | Refused, ..) if verdict.by.is_none() => false,
            (_, Allowed, Reviewed::Credit { .. }) => self.locked() > 0,
            (Screening, Held | Allowed | Refused, _) | (Held, Allowed | Refused, _) => true,
            _ => false,
        }
    }
}
