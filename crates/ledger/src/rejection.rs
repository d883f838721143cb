//! The reasons for which a ledger passes over a payment.

use serde::{Deserialize, Serialize};

use crate::AssetId;

/// Why a ledger cannot take a payment. Ledgers record only that they did not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Rejection {
    #[error("the payment spends nothing; give it at least one input")]
    NoInputs,
    #[error("the payment lists output {input} twice; list each input once")]
    RepeatedInput { input: u64 },
    #[error("the payment creates an output of amount 0; leave that output out")]
    ZeroAmount,
    #[error(
        "the network has no asset {asset} to issue, redeem or freeze; a motion must add it first"
    )]
    UnknownAsset { asset: AssetId },
    #[error(
        "issuing, redeeming or freezing asset {asset} needs enough of its issuer's keys among the signers"
    )]
    MissingIssuer { asset: AssetId },
    #[error("the payment changes the supply of asset {asset} twice; make that one change")]
    RepeatedSupplyChange { asset: AssetId },
    #[error("the payment's expiry has passed; sign a new one")]
    Expired,
    #[error("the payment's expiry is further ahead than the charter's lifetime; send it later")]
    TooEarly,
    #[error(
        "output {input} does not exist yet, as far as this node knows; send the payment again shortly"
    )]
    UnknownInput { input: u64 },
    #[error("output {input} is already spent by another payment; choose other inputs")]
    SpentInput { input: u64 },
    #[error("the owner of output {input} has not signed for it, or too few of its keys have")]
    WrongOwner { input: u64 },
    #[error(
        "the inputs and outputs of asset {asset} do not balance; there are no fees, so return the change"
    )]
    Unbalanced { asset: AssetId },
    #[error("issuing this would take the supply of asset {asset} past 2^64; redeem some first")]
    SupplyOverflow { asset: AssetId },
    #[error("the payment has format {format}, which needs a later version of the protocol")]
    NewerFormat { format: u8 },
    #[error(
        "the payment creates an output below the least amount for asset {asset}; pay more, or leave more change or none"
    )]
    BelowMinimum { asset: AssetId },
    #[error(
        "this firm has lately added as many outputs as the network allows; send the payment later, or to another firm"
    )]
    TooMuchGrowth,
    #[error(
        "the issuer has frozen output {input}; no ledger takes the payment unless its owner is thawed before the expiry"
    )]
    Frozen { input: u64 },
    #[error("asset {asset} was not declared freezable, and so can never be frozen")]
    NotFreezable { asset: AssetId },
    #[error("as many owners are frozen in asset {asset} as can be; thaw some first")]
    TooManyFrozen { asset: AssetId },
    #[error(
        "the payment has the format for freezing, but no order that can be read; check how it was encoded"
    )]
    NoFreeze,
}

impl Rejection {
    /// Whether no later ledger can take the payment either, whatever is amended or thawed meanwhile.
    pub fn is_for_good(self) -> bool {
        !matches!(
            self,
            Rejection::TooEarly
                | Rejection::UnknownInput { .. }
                | Rejection::SupplyOverflow { .. }
                | Rejection::UnknownAsset { .. }
                | Rejection::MissingIssuer { .. }
                | Rejection::NewerFormat { .. }
                | Rejection::BelowMinimum { .. }
                | Rejection::TooMuchGrowth
                | Rejection::Frozen { .. }
                | Rejection::TooManyFrozen { .. }
        )
    }
}
