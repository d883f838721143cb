//! Outputs, and what an address holds and has done.

use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, Hash, Output};
use utoipa::ToSchema;

use super::{Address, Amount};

/// An output: an amount of one asset that one address can spend, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputInfo {
    /// What a payment names to spend it.
    pub number: u64,
    /// Who can spend it.
    pub owner: Address,
    /// The asset's id.
    pub asset: AssetId,
    /// In the asset's smallest unit.
    pub amount: Amount,
}

impl From<(u64, Output)> for OutputInfo {
    fn from((number, output): (u64, Output)) -> OutputInfo {
        OutputInfo {
            number,
            owner: Address(output.owner),
            asset: output.asset,
            amount: Amount(output.amount),
        }
    }
}

/// What has become of one output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputReply {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// How it stands after that ledger.
    #[serde(flatten)]
    pub status: OutputStatus,
}

/// Whether an output exists, and can still be spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum OutputStatus {
    /// No ledger up to `as_of` has spent it.
    Unspent {
        /// What it holds, and for whom.
        output: OutputInfo,
    },
    /// A payment has spent it.
    Spent,
    /// No ledger up to `as_of` has created it.
    NotYet,
}

/// Some of an address's unspent outputs, by rising number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputPage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// This page's outputs.
    pub outputs: Vec<OutputInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

/// Some of an address's unspent outputs of one asset: larger amounts first, and equal ones by rising number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LargestOutputs {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// This page's outputs.
    pub outputs: Vec<OutputInfo>,
    /// The total of the outputs that come after these.
    pub remaining: Amount,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

/// What an address holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// Only the assets that the address holds.
    pub balances: Vec<Balance>,
}

/// Addresses, of which few may hold anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldersQuery {
    /// At most 1,000.
    #[schema(max_items = 1_000)]
    pub addresses: Vec<Address>,
}

/// Those of some addresses that have unspent outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holders {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// In the order in which they were asked about.
    pub holders: Vec<Address>,
}

/// An address's unspent outputs of one asset, added up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// The asset's id.
    pub asset: AssetId,
    /// Their total.
    pub amount: Amount,
    /// How many outputs make up the amount.
    pub outputs: u64,
    /// Whether the asset's issuer has frozen the address, which then cannot spend it.
    pub frozen: bool,
}

/// Some of the owners whom an asset's issuer has frozen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FrozenOwners {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// In the order of their keys.
    pub owners: Vec<Address>,
    /// The `from` of the next page, if there is one.
    pub next: Option<Address>,
}

/// Some of the payments that touched an address, in the order that was asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    /// The ledger that the reply reflects.
    pub as_of: u64,
    /// One for each payment.
    pub entries: Vec<HistoryEntry>,
    /// Whether more entries follow the last one here. To get them, pass its `cursor`.
    pub more: bool,
}

/// What one payment did to one address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    /// Its place in the history. It means the same on every node.
    pub cursor: String,
    /// The ledger that confirmed the payment.
    pub ledger: u64,
    /// When that ledger closed, in milliseconds since 1970.
    pub close_time_ms: u64,
    /// Missing for what the genesis gave.
    pub payment: Option<Hash>,
    /// In hexadecimal.
    pub reference: String,
    /// One for each asset of the address that the payment touched.
    pub movements: Vec<Movement>,
}

/// The address's outputs of one asset that a payment spent and created. Change counts as received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Movement {
    /// The asset's id.
    pub asset: AssetId,
    /// The total of its outputs that the payment spent.
    pub spent: Amount,
    /// The total of the outputs that the payment gave it.
    pub received: Amount,
}

impl Movement {
    /// How much the balance rose.
    pub fn net(&self) -> i128 {
        i128::from(self.received.0) - i128::from(self.spent.0)
    }
}
