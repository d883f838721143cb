//! Finding a payee by phone number, and the lists of partners, desks, assets and customers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_client::api::Address;
use utoipa::ToSchema;

use crate::error::ErrorCode;

#[derive(Debug, Serialize, ToSchema)]
pub struct FoundPayees {
    /// One for each firm that has the number, in the order of their names. They may be different people, so let the sender choose.
    pub payees: Vec<FoundPayee>,
    /// Firms that may have the number too, but have not said.
    pub unanswered: Vec<Unanswered>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct FoundPayee {
    pub firm: String,
    /// For the sender to check before paying. Null if the firm has no name for its customer.
    #[schema(example = "Wa*** K***")]
    pub masked_name: Option<String>,
    /// Pass it with a remittance to this firm and number, which then pays this person or nobody.
    pub payee_token: PayeeToken,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Unanswered {
    pub firm: String,
    pub code: ErrorCode,
}

/// Stands for one person who has one phone number at one firm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
pub struct PayeeToken(String);

impl PayeeToken {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for PayeeToken {
    type Error = &'static str;

    fn try_from(text: String) -> Result<PayeeToken, Self::Error> {
        let digits = text.strip_prefix("payee_");
        let id: Option<[u8; 16]> = digits.and_then(|it| hex::FromHex::from_hex(it).ok());
        id.map(|it| PayeeToken(format!("payee_{}", hex::encode(it))))
            .ok_or("that is no payee_token; pass one that /v1/payees gave")
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Partner {
    pub firm: String,
    /// A look-up asks it about the numbers that begin with one of these. Null until it has answered since this gateway started.
    pub phone_prefixes: Option<Vec<String>>,
    /// What it claims beyond those. The setting `believed_prefixes` decides.
    pub ignored_prefixes: Vec<String>,
    /// The assets that it takes from this firm, by their codes, as it said within the last 30 s. Absent if it has set no terms.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub terms: Option<BTreeMap<String, PartnerTerms>>,
    /// Present while this gateway's last message to it has failed. It sends one at least every 30 s.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub down: Option<Outage>,
    /// Present, and true, if a second account claims this sponsored firm's name. Only the account that was pinned is dealt with.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub contested: Option<bool>,
}

/// The most that a partner takes of an asset. Null is no limit.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PartnerTerms {
    pub per_payment: Option<String>,
    /// From this firm, until midnight UTC.
    pub per_day: Option<String>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Outage {
    pub since_ms: u64,
    /// The last.
    pub error: String,
}

/// A firm that was found by its card on the ledger, and is now a partner.
#[derive(Debug, Serialize, ToSchema)]
pub struct PartnerEvent {
    pub firm: String,
    /// The account that has its name. A sponsored firm is dealt with at no other.
    pub account: Address,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Desk {
    pub firm: String,
    /// As it last sent them. Only a quote binds it.
    pub rates: Vec<Rate>,
    /// It has not kept to a quote. Until this time, its quote is the best only if no desk in good standing gives one.
    pub passed_over_until_ms: Option<u64>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Rate {
    pub buys: String,
    pub sells: String,
    pub rate: String,
    pub fee: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Asset {
    pub code: String,
    /// An amount has at most this many.
    pub decimals: u8,
    /// Whether its issuer can freeze an owner.
    pub freezable: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PartnerPage {
    pub partners: Vec<Partner>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct DeskPage {
    pub desks: Vec<Desk>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct AssetPage {
    pub assets: Vec<Asset>,
    /// The `cursor` of the next page, if there is one.
    pub next: Option<String>,
}
