//! A desk's prices.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use trellis_ledger::{AssetId, Hash};

use crate::books::{Price, Tariff};
use crate::error::{ApiError, ErrorCode};
use crate::money::{Assets, Money};

/// A desk's prices, which it sends ahead. They bind it to nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PriceList {
    /// The ledger that last changed one.
    pub changed: u64,
    pub prices: Vec<Price>,
}

impl PriceList {
    pub fn tariff(&self, buys: AssetId, sells: AssetId) -> Option<Tariff> {
        let found = self
            .prices
            .iter()
            .find(|it| (it.buys, it.sells) == (buys, sells));
        found.map(|it| it.tariff)
    }
}

/// An exchange with one side fixed. A quote gives the other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Wanted {
    ToPay { price: Money, payee_asset: AssetId },
    ToReceive { asset: AssetId, received: Money },
}

impl Wanted {
    /// What the sender pays and what the payee gets. The side that is not fixed is rounded in the desk's favour.
    pub fn amounts(self, tariff: Tariff, assets: &Assets) -> Option<(Money, Money)> {
        match self {
            Wanted::ToPay { price, payee_asset } => {
                let units = price.units.checked_sub(tariff.fee)?;
                let received =
                    assets.convert(Money { units, ..price }, payee_asset, tariff.rate)?;
                Some((price, received))
            }
            Wanted::ToReceive { asset, received } => {
                let cost = assets.cost(assets.check(received).ok()?, asset, tariff.rate)?;
                let units = cost.checked_add(tariff.fee)?;
                Some((Money { asset, units }, received))
            }
        }
    }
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
    /// It is also the transfer's expiry, so the ledger itself enforces it.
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
