//! Ledgers, the payments in them, and receipts.

use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, EarlySeal, Hash, Header, PaymentView, Receipt, Seal};
use utoipa::ToSchema;

use super::{ActionInfo, Address, Amount, OutputInfo, TransferInfo};

/// One ledger, without its payments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerInfo {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// The header's hash.
    pub hash: Hash,
    /// What validators sign. It commits to the whole ledger, and to the one before.
    pub header: Header,
}

/// Consecutive headers, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeaderPage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// There are none if the first that was asked for is past `as_of`.
    pub headers: Vec<Header>,
}

/// A ledger's header, with validators' signatures on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealedHeader {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// What validators sign. It commits to the whole ledger, and to the one before.
    pub header: Header,
    /// All that the node holds, as it received them. Check them before relying on them.
    pub seals: Vec<Seal>,
    /// Unchecked too, and only for a request that names a `firm`. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub early_seals: Vec<EarlySeal>,
}

/// A confirmed payment, decoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentInfo {
    /// The payment's id, which does not depend on its signatures.
    pub id: Hash,
    /// No ledger that closes later than this could have taken it. In milliseconds since 1970.
    pub expiry_ms: u64,
    /// The numbers of the outputs that it spent.
    pub inputs: Vec<u64>,
    /// The outputs that it created.
    pub outputs: Vec<OutputInfo>,
    /// The money that it issued or redeemed, if any.
    pub supply_changes: Vec<SupplyChangeInfo>,
    /// The issuer's orders that it carried. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub freezes: Vec<FreezeInfo>,
    /// Left out unless it is an account's action.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub action: Option<ActionInfo>,
    /// Left out unless it stands for a settled transfer, which has no inputs or signers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transfer: Option<TransferInfo>,
    /// The keys that signed it.
    pub signers: Vec<Address>,
    /// In hexadecimal.
    pub reference: String,
}

/// What one payment did to an asset's supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SupplyChangeInfo {
    /// The asset's id.
    pub asset: AssetId,
    /// How much was created.
    pub issued: Amount,
    /// How much was destroyed.
    pub redeemed: Amount,
}

/// An issuer's order to freeze an owner's outputs of an asset, or to thaw them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FreezeInfo {
    /// The asset's id.
    pub asset: AssetId,
    /// Whose outputs it is about.
    pub owner: Address,
    /// `false` thaws.
    pub frozen: bool,
}

impl PaymentInfo {
    /// Decodes a payment whose outputs a ledger numbered on from `first_output`.
    pub fn new(network: &Hash, payment: PaymentView, first_output: u64) -> PaymentInfo {
        let supply_changes = payment.supply_changes().map(|change| SupplyChangeInfo {
            asset: change.asset,
            issued: Amount(change.issued),
            redeemed: Amount(change.redeemed),
        });
        let freezes = payment.freezes().into_iter().map(|order| FreezeInfo {
            asset: order.asset,
            owner: Address(order.owner),
            frozen: order.frozen,
        });
        PaymentInfo {
            id: payment.id(network),
            expiry_ms: payment.expiry_ms(),
            inputs: payment.inputs().collect(),
            outputs: (first_output..)
                .zip(payment.outputs())
                .map(OutputInfo::from)
                .collect(),
            supply_changes: supply_changes.collect(),
            freezes: freezes.collect(),
            action: ActionInfo::of(payment),
            transfer: payment.transfer().map(TransferInfo::from),
            signers: payment.signers().map(Address).collect(),
            reference: hex::encode(payment.reference()),
        }
    }
}

/// Some of the payments that one ledger applied, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentPage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// This page's payments.
    pub payments: Vec<PaymentInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u32>,
}

/// A confirmed payment, and where it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// The ledger that confirmed the payment.
    pub ledger: u64,
    /// When that ledger closed, in milliseconds since 1970.
    pub close_time_ms: u64,
    /// The payment itself.
    pub payment: PaymentInfo,
    /// What its inputs were, in their order. Only a node whose indexes are ready can tell.
    pub spent: Option<Vec<SpentOutput>>,
}

/// An input of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SpentOutput {
    /// What it held, and for whom.
    pub output: OutputInfo,
    /// The payment that created it. Missing if the genesis did.
    pub created_by: Option<Hash>,
}

/// What the payments of one ledger come to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerTotals {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Only the assets that they touch.
    pub totals: Vec<AssetTotal>,
}

/// What the payments of one ledger did with one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetTotal {
    /// The asset's id.
    pub asset: AssetId,
    /// In outputs for others than their payment's signers, and in moves between accounts.
    pub paid: Amount,
    /// In outputs for the signers or their joint addresses: change, and what the sides of an exchange get from each other.
    pub to_signers: Amount,
    /// How much was created.
    pub issued: Amount,
    /// How much was destroyed.
    pub redeemed: Amount,
}

/// The proof that a payment was confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Verify it against a trust map that you have followed from the genesis.
    pub receipt: Receipt,
    /// The hash of the trust map under which its seals count.
    pub trust_map: Hash,
}
