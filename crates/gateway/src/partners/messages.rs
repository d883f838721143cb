//! The requests between gateways. Each reply is `{"Ok": …}` or `{"Err": an ApiError}`.

use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use trellis_client::api::Address;
use trellis_ledger::{AssetId, Hash, Payment};

use crate::announcement::{Announcement, Sought};
use crate::error::{ApiError, ErrorCode};
use crate::ivms101::Person;
use crate::money::Money;

pub const PATH: &str = "/partner/v1";
/// How long a sender has to sign, before the desk offers the same outputs to others.
pub const LEASE_TIME: Duration = Duration::from_secs(5);
/// In one [`Request::Recall`].
pub const MOST_SOUGHT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Gets the `EncryptionKey` for private requests.
    Key,
    /// Another request, encrypted. It gets that request's reply, encrypted too. See [`super::privacy`].
    Private(String),
    /// Gets a `Payee`.
    LookUp { payee: String },
    /// Gets an [`Acceptance`].
    Announce(Box<Announcement>),
    /// Gets an encoded [`DeskQuote`].
    Quote(Wanted),
    /// Gets a `DeskLeg`.
    Lease { quote: String },
    /// The payment has the sender's signature, and zeros for the desk's.
    Settle { quote: String, payment: Payment },
    /// Gets an `Accepted` for each of those that were remittances to the asker, or as many of them as fit in a reply.
    Recall(Vec<Sought>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Acceptance {
    /// The payee's.
    pub address: Address,
    /// Who the payee is, if the announcement did not say and its firm knows.
    pub beneficiary: Option<Person>,
    /// For the sender's firm to keep, and to show if it is asked to recall the announcement. Version 0.1.0 gives none.
    #[serde(default)]
    pub receipt: Option<Hash>,
}

/// An exchange with one side fixed. A quote gives the other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Wanted {
    ToPay { price: Money, payee_asset: AssetId },
    ToReceive { asset: AssetId, received: Money },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeskQuote {
    pub nonce: Hash,
    pub desk: String,
    /// The firm that may use it.
    pub firm: String,
    pub price: Money,
    /// The part of the price that is not exchanged.
    #[serde(default)]
    pub fee: u64,
    pub received: Money,
    /// It is also the payment's expiry, so the ledger itself enforces it.
    pub expires_ms: u64,
    /// By which the desk knows its own quote again, without having stored it.
    pub tag: Hash,
}

impl DeskQuote {
    pub fn is_for(&self, wanted: Wanted) -> bool {
        let is_as_wanted = match wanted {
            Wanted::ToPay { price, payee_asset } => {
                self.price == price && self.received.asset == payee_asset
            }
            Wanted::ToReceive { asset, received } => {
                self.price.asset == asset && self.received == received
            }
        };
        is_as_wanted && self.fee < self.price.units && self.received.units > 0
    }

    pub fn encode(&self) -> String {
        BASE64_URL_SAFE_NO_PAD
            .encode(serde_json::to_vec(self).expect("a quote has only strings for keys"))
    }

    pub fn decode(text: &str) -> Result<DeskQuote, ApiError> {
        let quote = BASE64_URL_SAFE_NO_PAD
            .decode(text)
            .ok()
            .and_then(|bytes| serde_json::from_slice(&bytes).ok());
        quote.ok_or_else(|| {
            ErrorCode::BadRequest.because("that is no quote; pass one that /v1/quotes gave")
        })
    }
}
