//! Orders that turn money in a bank into money on the ledger and back, and the balances that a firm watches.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::deals::Key;
use super::intents::Intent;
use super::outcomes::Reason;
use crate::values::{DAY_MS, Id, Money, Text};

/// How long an issuer has to pay a funding.
const FUNDING_LIFETIME_MS: u64 = 30 * DAY_MS;

/// The firm and the issuer each keep their own. A record replaces the whole order, and moves no money: deals do that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct TreasuryOrder {
    pub id: Id,
    /// Counts its records from 0, so that no step is taken twice, or from a state that has passed.
    pub version: u32,
    pub kind: TreasuryKind,
    /// The issuer's order has none.
    pub key: Option<Key>,
    /// The other firm.
    pub partner: Text,
    /// Who pays or is paid here. At the issuer, that is its reserve.
    pub customer: Text,
    pub money: Money,
    pub bank_reference: Text,
    pub created_ms: u64,
    pub state: TreasuryState,
    /// What both firms know it by: the id of a funding's payment request, or the reference of a redemption's remittance.
    pub link: Option<Id>,
    /// The id of this firm's confirmed payment for it.
    pub payment: Option<Id>,
    /// The issuer's own bank reference, or why it rejects the order.
    pub remark: Option<Text>,
    /// Why its last step was refused.
    pub problem: Option<Reason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TreasuryKind {
    Funding,
    Redemption,
}

/// All but the first three are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TreasuryState {
    /// The issuer has not been asked yet.
    Placed,
    /// This firm pays `to` in the name of the token `by`, under a key that follows from the order's id and version.
    Paying {
        by: Text,
        to: Text,
    },
    AwaitingIssuer,
    Completed,
    Rejected,
    Cancelled,
    Expired,
    Failed,
}

/// The firm is told when the customer's balance falls below this.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Threshold {
    pub customer: Text,
    pub below: Money,
}

impl TreasuryState {
    pub fn is_final(&self) -> bool {
        use TreasuryState::{AwaitingIssuer, Paying, Placed};
        !matches!(self, Placed | Paying { .. } | AwaitingIssuer)
    }
}

impl TreasuryOrder {
    /// Its next version.
    pub fn then(&self, state: TreasuryState) -> TreasuryOrder {
        TreasuryOrder {
            version: self.version.saturating_add(1),
            state,
            problem: None,
            ..self.clone()
        }
    }

    pub(crate) fn follows(&self, present: Option<&TreasuryOrder>) -> bool {
        present.map(|it| it.version) == self.version.checked_sub(1)
            && present.is_none_or(|it| !it.state.is_final())
    }

    /// A firm's funding has a payment request, which is open just while it awaits the issuer. So it is paid at most once, and
    /// never after it has ended.
    pub(crate) fn payment_request(&self) -> Option<Intent> {
        Some(Intent {
            key: (self.key.clone()).filter(|_| self.kind == TreasuryKind::Funding)?,
            payer: None,
            payee: self.customer.clone().into(),
            money: self.money,
            reference: self.bank_reference.as_str().into(),
            lifetime_ms: FUNDING_LIFETIME_MS,
        })
    }
}
