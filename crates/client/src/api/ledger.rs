//! Ledgers, the payments in them, and receipts.

use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, Hash, Header, PaymentView, Receipt, Seal};
use utoipa::ToSchema;

use super::{Address, Amount, OutputInfo};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerInfo {
    pub as_of: u64,
    /// The header's hash.
    pub hash: Hash,
    pub header: Header,
}

/// Consecutive headers, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeaderPage {
    pub as_of: u64,
    pub headers: Vec<Header>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealedHeader {
    pub as_of: u64,
    pub header: Header,
    /// All that the node holds, as it received them. Check them before relying on them.
    pub seals: Vec<Seal>,
}

/// A confirmed payment, decoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentInfo {
    pub id: Hash,
    pub expiry_ms: u64,
    pub inputs: Vec<u64>,
    pub outputs: Vec<OutputInfo>,
    pub supply_changes: Vec<SupplyChangeInfo>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub freezes: Vec<FreezeInfo>,
    pub signers: Vec<Address>,
    /// In hexadecimal.
    pub reference: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SupplyChangeInfo {
    pub asset: AssetId,
    pub issued: Amount,
    pub redeemed: Amount,
}

/// An issuer's order to freeze an owner's outputs of an asset, or to thaw them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FreezeInfo {
    pub asset: AssetId,
    pub owner: Address,
    pub frozen: bool,
}

impl PaymentInfo {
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
            signers: payment.signers().map(Address).collect(),
            reference: hex::encode(payment.reference()),
        }
    }
}

/// Some of the payments that one ledger applied, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentPage {
    pub as_of: u64,
    pub payments: Vec<PaymentInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentReply {
    pub as_of: u64,
    pub ledger: u64,
    pub close_time_ms: u64,
    pub payment: PaymentInfo,
    /// What its inputs were, in their order. Only a node whose indexes are ready can tell.
    pub spent: Option<Vec<SpentOutput>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SpentOutput {
    pub output: OutputInfo,
    /// The payment that created it. Missing if the genesis did.
    pub created_by: Option<Hash>,
}

/// What the payments of one ledger come to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerTotals {
    pub as_of: u64,
    /// Only the assets that they touch.
    pub totals: Vec<AssetTotal>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetTotal {
    pub asset: AssetId,
    /// In outputs for others than their payment's signers.
    pub paid: Amount,
    /// In outputs for the signers or their joint addresses: change, and what the sides of an exchange get from each other.
    pub to_signers: Amount,
    pub issued: Amount,
    pub redeemed: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptReply {
    pub as_of: u64,
    pub receipt: Receipt,
    /// The hash of the trust map under which its seals count.
    pub trust_map: Hash,
}
