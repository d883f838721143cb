//! What a wallet is asked to do, and what came of it.

use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, Freeze, Hash, MAX_REFERENCE_BYTES, Output, Rejection, SupplyChange};

use super::WalletError;
use crate::api::{Address, PaymentStatus};

/// A payment counts its inputs, and its outputs, in one byte.
pub(super) const MAX_PARTS: usize = u8::MAX as usize;

/// What a wallet is to pay. It chooses the inputs and the change itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The one asset that the order moves.
    pub asset: AssetId,
    /// Each with an amount in the asset's smallest unit. All are paid, or none.
    pub payees: Vec<(Address, u64)>,
    /// Where the money comes from.
    pub source: Source,
    /// Anyone who reads the ledger can see it.
    pub reference: Vec<u8>,
}

/// Where an order's money comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// The payees are paid from the wallet.
    Balance,
    /// The payees are paid with new money.
    Issue,
    /// As `Balance`, and this much more leaves the wallet and ceases to exist.
    Redeem(u64),
    /// Nobody is paid. The wallet is the asset's issuer, and freezes the owner's outputs of it or thaws them.
    Freeze {
        /// Whose outputs it is about.
        owner: Address,
        /// `false` thaws.
        frozen: bool,
    },
}

impl Order {
    /// Pays `amount`, in the asset's smallest unit, from the wallet.
    pub fn pay(payee: Address, asset: AssetId, amount: u64) -> Order {
        Order {
            asset,
            payees: vec![(payee, amount)],
            source: Source::Balance,
            reference: Vec::new(),
        }
    }

    /// Pays `amount` of new money. Only the asset's issuer can.
    pub fn issue(payee: Address, asset: AssetId, amount: u64) -> Order {
        Order {
            source: Source::Issue,
            ..Order::pay(payee, asset, amount)
        }
    }

    /// Destroys `amount` of the wallet's money. Only the asset's issuer can.
    pub fn redeem(asset: AssetId, amount: u64) -> Order {
        Order {
            asset,
            payees: Vec::new(),
            source: Source::Redeem(amount),
            reference: Vec::new(),
        }
    }

    /// With `frozen: false` it thaws.
    pub fn freeze(owner: Address, asset: AssetId, frozen: bool) -> Order {
        Order {
            asset,
            payees: Vec::new(),
            source: Source::Freeze { owner, frozen },
            reference: Vec::new(),
        }
    }

    pub(super) fn freezes(&self) -> Option<Freeze> {
        let Source::Freeze { owner, frozen } = self.source else {
            return None;
        };
        Some(Freeze {
            asset: self.asset,
            owner: owner.0,
            frozen,
        })
    }

    /// What it takes from the wallet and does to the supply, if it can be a payment at all.
    pub(super) fn cost(&self) -> Result<(u64, Option<SupplyChange>), WalletError> {
        for (payee, _) in &self.payees {
            payee.0.needing_a_secret()?;
        }
        let redeemed = if let Source::Redeem(amount) = self.source {
            Some(amount)
        } else {
            None
        };
        let amounts: Vec<u64> = self
            .payees
            .iter()
            .map(|(_, amount)| *amount)
            .chain(redeemed)
            .collect();
        if amounts.is_empty() != self.freezes().is_some() || amounts.contains(&0) {
            return Err(WalletError::Order(
                "every amount must be above zero, and there must be one unless it is a freeze",
            ));
        } else if self.payees.len() >= MAX_PARTS {
            return Err(WalletError::Order(
                "one payment reaches at most 254 payees; split it",
            ));
        } else if self.reference.len() > MAX_REFERENCE_BYTES {
            return Err(WalletError::Order(
                "a reference has at most 64 bytes; shorten it",
            ));
        }
        let total = amounts.into_iter().try_fold(0, u64::checked_add);
        let total = total.ok_or(WalletError::Order(
            "its amounts add up to more than any supply",
        ))?;
        let change = |issued, redeemed| {
            Some(SupplyChange {
                asset: self.asset,
                issued,
                redeemed,
            })
        };
        Ok(match self.source {
            Source::Balance | Source::Freeze { .. } => (total, None),
            Source::Issue => (0, change(total, 0)),
            Source::Redeem(amount) => (total, change(0, amount)),
        })
    }

    pub(super) fn outputs(&self) -> impl Iterator<Item = Output> {
        self.payees.iter().map(|(payee, amount)| Output {
            owner: payee.0,
            asset: self.asset,
            amount: *amount,
        })
    }
}

/// The payment that an order became, and its final answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Paid {
    /// The payment's id, which does not depend on its signatures.
    pub id: Hash,
    /// Whether it was confirmed.
    #[serde(flatten)]
    pub outcome: Outcome,
}

/// A payment's final answer. To show a confirmation to someone else, get a [`super::Proof`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    /// The payees' outputs are numbered on from `first_output`, in the order's order.
    Confirmed {
        /// The sequence of that ledger.
        ledger: u64,
        /// The number of the payment's first output.
        first_output: u64,
    },
    /// It was never applied, and never will be.
    Rejected {
        /// The rule that it breaks.
        rejection: Rejection,
    },
    /// It was never applied, and never will be.
    Expired,
}

impl Outcome {
    pub(super) fn is_confirmed(self) -> bool {
        matches!(self, Outcome::Confirmed { .. })
    }

    pub(super) fn of(status: &PaymentStatus) -> Option<Outcome> {
        match *status {
            PaymentStatus::Confirmed {
                ledger,
                first_output,
            } => Some(Outcome::Confirmed {
                ledger,
                first_output,
            }),
            PaymentStatus::Rejected { rejection, .. } => Some(Outcome::Rejected { rejection }),
            PaymentStatus::Expired => Some(Outcome::Expired),
            PaymentStatus::Pending
            | PaymentStatus::Unknown { .. }
            | PaymentStatus::TryLater { .. } => None,
        }
    }
}
