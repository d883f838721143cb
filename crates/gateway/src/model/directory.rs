//! Finding a payee by phone number, and the lists of partners, desks, assets and customers.

use serde::{Deserialize, Serialize};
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
