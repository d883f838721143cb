//! Payments and credits that wait for the screening service or for a person.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use trellis_ledger::Hash;

use super::deals::Key;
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
pub struct Hold {
    pub key: Key,
    pub customer: Text,
    pub money: Money,
    /// If not, it waits for the screening service.
    pub needs_a_person: bool,
    /// The request, and why it waits.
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
    pub customer: Text,
    pub money: Money,
    pub of: Reviewed,
    pub state: ReviewState,
    pub opened_ms: u64,
    /// The last one, and the close time of its ledger.
    pub verdict: Option<(Verdict, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reviewed {
    Order {
        key: Key,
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
        Text::new(format!("pay_{payment}")).expect("it is short and plain")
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

    /// A refused credit can still be allowed, unless it is on its way back. Every other decision is final.
    pub fn may_become(&self, next: ReviewState) -> bool {
        use ReviewState::{Allowed, Held, Refused, Screening};
        match (self.state, next, &self.of) {
            (_, Allowed, Reviewed::Credit { .. }) => self.locked() > 0,
            (Screening, Held | Allowed | Refused, _) | (Held, Allowed | Refused, _) => true,
            _ => false,
        }
    }
}
