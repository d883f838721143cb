//! Outputs, and what an address holds and has done.

use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, Hash, Output};
use utoipa::ToSchema;

use super::{Address, Amount};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputInfo {
    /// What a payment names to spend it.
    pub number: u64,
    pub owner: Address,
    pub asset: AssetId,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputReply {
    pub as_of: u64,
    #[serde(flatten)]
    pub status: OutputStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum OutputStatus {
    Unspent {
        output: OutputInfo,
    },
    Spent,
    /// No ledger up to `as_of` has created it.
    NotYet,
}

/// Some of an address's unspent outputs, by rising number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputPage {
    pub as_of: u64,
    pub outputs: Vec<OutputInfo>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

/// Some of an address's unspent outputs of one asset: larger amounts first, and equal ones by rising number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LargestOutputs {
    pub as_of: u64,
    pub outputs: Vec<OutputInfo>,
    /// The total of the outputs that come after these.
    pub remaining: Amount,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balances {
    pub as_of: u64,
    /// Only the assets that the address holds.
    pub balances: Vec<Balance>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    pub asset: AssetId,
    pub amount: Amount,
    /// How many outputs make up the amount.
    pub outputs: u64,
    /// Whether the asset's issuer has frozen the address, which then cannot spend it.
    pub frozen: bool,
}

/// Some of the owners whom an asset's issuer has frozen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FrozenOwners {
    pub as_of: u64,
    pub owners: Vec<Address>,
    /// The `from` of the next page, if there is one.
    pub next: Option<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    pub as_of: u64,
    pub entries: Vec<HistoryEntry>,
    /// Whether more entries follow the last one here. To get them, pass its `cursor`.
    pub more: bool,
}

/// What one payment did to one address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    /// Its place in the history. It means the same on every node.
    pub cursor: String,
    pub ledger: u64,
    pub close_time_ms: u64,
    /// Missing for what the genesis gave.
    pub payment: Option<Hash>,
    /// In hexadecimal.
    pub reference: String,
    pub movements: Vec<Movement>,
}

/// The address's outputs of one asset that a payment spent and created. Change counts as received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Movement {
    pub asset: AssetId,
    pub spent: Amount,
    pub received: Amount,
}

impl Movement {
    /// How much the balance rose.
    pub fn net(&self) -> i128 {
        i128::from(self.received.0) - i128::from(self.spent.0)
    }
}
