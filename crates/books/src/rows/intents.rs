//! What has become of a payment request or a hold.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::records::{Deal, Intent};
use crate::table::Row;
use crate::values::{Id, Text};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Intended {
    pub intent: Intent,
    pub created_ms: u64,
    pub state: IntentState,
}

/// All but the first two are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IntentState {
    Open,
    /// A transfer that would pay it is open. It is open again unless that settles.
    Paying,
    Paid(Settlement),
    Cancelled,
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    pub by: Incoming,
    /// The sender's, for a remittance.
    pub firm: Option<Text>,
    pub amount: u64,
    /// Where the payee's entry is.
    pub ledger: u64,
    pub place: u32,
    /// That of the entry, if it has one.
    pub review: Option<Text>,
}

/// A payment that a customer has received, by what its refunds name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Incoming {
    /// The id of another customer's order.
    Order(Id),
    /// A remittance's reference.
    Remittance(Id),
}

impl Row for Intended {
    type Key = Id;
    fn key(&self) -> Id {
        self.intent.key.id
    }
}

impl Intended {
    /// No ledger that closes after this pays it.
    pub fn expires_ms(&self) -> u64 {
        self.created_ms.saturating_add(self.intent.lifetime_ms)
    }

    /// A request's payee must get exactly its amount. A capture may take less than its hold.
    pub(crate) fn is_met_by(&self, deal: &Deal) -> bool {
        let Intent {
            payer,
            payee,
            money,
            ..
        } = &self.intent;
        let Some((_, got)) = deal.payee().filter(|(to, _)| *to == payee) else {
            return false;
        };
        match deal.order.as_ref().filter(|_| deal.is_capture()) {
            Some(order) => {
                payer.clone().map(Into::into).as_ref() == Some(&order.payer)
                    && (order.paid, got.asset) == (got, money.asset)
                    && got.amount <= money.amount
                    && deal.trade.is_none()
            }
            None => payer.is_none() && got == *money,
        }
    }
}
