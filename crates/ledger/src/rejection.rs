//! The reasons for which a ledger passes over a payment.

use serde::{Deserialize, Serialize};

use crate::AssetId;
use crate::actions::{ActionFlaw, MAX_SPONSORED_ACCOUNTS, REMEMBERED_APPENDS};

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
    #[error(
        "these bytes stand for a transfer, which only its parties' appends can settle; send those instead"
    )]
    BareTransfer,
    #[error("the account's action is malformed: {flaw}")]
    BadAction { flaw: ActionFlaw },
    #[error("no account has that address, as far as this node knows; open it first")]
    UnknownAccount,
    #[error("the account's present key has not signed, or an earlier replacement of it is missing")]
    WrongAccountKey,
    #[error(
        "a ledger has already accepted this append, opened this account, or replaced its key under this serial"
    )]
    AlreadyDone,
    #[error(
        "the append's basis is longer than the account's log, as far as this node knows; send it again shortly"
    )]
    BasisAhead,
    #[error(
        "the account has had more than {REMEMBERED_APPENDS} appends since this one's basis; catch up, and decide again"
    )]
    BasisTooOld,
    #[error(
        "the append's basis is no prefix of the account's log; its author followed another chain"
    )]
    FalseBasis,
    #[error(
        "this append and number {append} of the account's log were written without knowing each other; catch up, and decide again"
    )]
    Conflict { append: u64 },
    #[error("the account lacks that much of asset {asset} to redeem, or is frozen in it")]
    CannotRedeem { asset: AssetId },
    #[error(
        "the mandate is not by the present admin of the account's sponsor, or that firm is no member, or was expelled"
    )]
    NoSponsor,
    #[error(
        "the sponsor's admission is {admission}; compute the address from that, and get a new mandate"
    )]
    WrongAdmission { admission: u32 },
    #[error(
        "the sponsor has {MAX_SPONSORED_ACCOUNTS} accounts, which is the most; ask another member"
    )]
    TooManyAccounts,
    #[error("an account needs a name that none of its sponsor's others has, and keeps that name")]
    AccountName,
    #[error(
        "anyone can sign for one of its payees or signers, such as a key of all zeros; use a real key"
    )]
    AnybodysKey,
    #[error("the account's tag keeps that address for another first key; get a new mandate")]
    OtherHolder,
    #[error(
        "an owner of asset {asset} has been frozen since the time in the append's guard; catch up, and decide again"
    )]
    FreezeSince { asset: AssetId },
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
                | Rejection::BareTransfer
                | Rejection::UnknownAccount
                | Rejection::WrongAccountKey
                | Rejection::BasisAhead
                | Rejection::CannotRedeem { .. }
                | Rejection::NoSponsor
                | Rejection::WrongAdmission { .. }
        )
    }

    /// Whether a payment that some ledger has applied could get this for good. Its id must then be looked up before anyone
    /// is told that it was rejected.
    pub fn may_be_a_copy(self) -> bool {
        matches!(
            self,
            Rejection::SpentInput { .. }
                | Rejection::Expired
                | Rejection::AlreadyDone
                | Rejection::BasisTooOld
        )
    }
}
