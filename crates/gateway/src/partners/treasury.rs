//! What a firm tells an issuer of a funding or a redemption, again and again until it has ended, and what it hears back.

use serde::{Deserialize, Serialize};

use crate::model::{TreasuryKind, TreasuryStatus};
use crate::money::Money;

/// Two details of a redemption's remittance. Only a gateway adds the second, which has the order's id at its firm.
pub const BANK_REFERENCE: &str = "bank_reference";
pub const TREASURY_ORDER: &str = "treasury_order";

#[derive(Debug, Serialize, Deserialize)]
pub struct TreasuryNotice {
    pub kind: TreasuryKind,
    /// The id of a funding's payment request, or the reference of a redemption's remittance.
    #[serde(with = "hex")]
    pub link: [u8; 16],
    /// For a redemption, the issuer goes by what it has received.
    pub money: Money,
    pub bank_reference: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TreasuryReport {
    pub status: TreasuryStatus,
    pub note: Option<String>,
}
