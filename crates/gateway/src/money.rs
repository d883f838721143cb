//! Amounts as the API writes them, such as `"12.50"` of `"USD"`, and as the books keep them.

use parking_lot::RwLock;
use trellis_client::wallet::{format_amount, parse_amount};
use trellis_ledger::{AssetId, Rulebook};

use crate::database::Cell;
use crate::error::{ApiError, ErrorCode};

/// An exchange rate has at most this many decimals.
pub const RATE_DECIMALS: u8 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Money {
    pub asset: AssetId,
    pub units: u64,
}

impl From<Money> for trellis_books::Money {
    fn from(Money { asset, units }: Money) -> Self {
        Self {
            asset,
            amount: units,
        }
    }
}

/// What an asset's number means. It never changes.
#[derive(Clone, serde::Serialize, sqlx::FromRow)]
pub struct AssetName {
    #[sqlx(try_from = "Cell")]
    pub asset: AssetId,
    pub code: String,
    #[sqlx(try_from = "Cell")]
    pub decimals: u8,
}

impl AssetName {
    pub fn all_of(rulebook: &Rulebook) -> Vec<AssetName> {
        let named = (0..).zip(&rulebook.assets);
        named
            .map(|(asset, rules)| AssetName {
                asset,
                code: rules.code.clone(),
                decimals: rules.decimals,
            })
            .collect()
    }
}

pub fn format_rate(rate: u64) -> String {
    let rate = format_amount(rate, RATE_DECIMALS);
    rate.trim_end_matches('0').trim_end_matches('.').into()
}

/// The network's assets, in the order of their numbers. The firms can add more while the gateway runs.
pub struct Assets(RwLock<Vec<AssetName>>);

impl Assets {
    pub fn new(assets: Vec<AssetName>) -> Assets {
        Assets(RwLock::new(assets))
    }

    /// Takes in those of `all` that come after the ones it has.
    pub fn extend_to(&self, all: Vec<AssetName>) {
        let mut known = self.0.write();
        let count = known.len();
        known.extend(all.into_iter().skip(count));
    }

    pub fn has(&self, asset: AssetId) -> bool {
        usize::from(asset) < self.0.read().len()
    }

    pub fn id(&self, code: &str) -> Result<AssetId, ApiError> {
        let position = self.0.read().iter().position(|asset| asset.code == code);
        position.map(|position| position as AssetId).ok_or_else(|| {
            ErrorCode::BadRequest.because(format!("this network has no asset called {code:?}"))
        })
    }

    pub fn parse(&self, amount: &str, code: &str) -> Result<Money, ApiError> {
        self.check(self.parse_or_zero(amount, code)?)
    }

    /// For a limit, which may be zero.
    pub fn parse_or_zero(&self, amount: &str, code: &str) -> Result<Money, ApiError> {
        let asset = self.id(code)?;
        let units = parse_amount(amount, self.decimals(asset))
            .map_err(|error| ErrorCode::BadRequest.because(error))?;
        Ok(Money { asset, units })
    }

    /// For money that a request or a partner names.
    pub fn check(&self, money: Money) -> Result<Money, ApiError> {
        if self.has(money.asset) && money.units > 0 {
            return Ok(money);
        }
        Err(ErrorCode::BadRequest
            .because("an amount must be above zero, and in one of the network's assets"))
    }

    pub fn code(&self, asset: AssetId) -> String {
        self.0
            .read()
            .get(usize::from(asset))
            .map(|asset| asset.code.clone())
            .unwrap_or_default()
    }

    pub fn codes(&self) -> Vec<String> {
        self.0
            .read()
            .iter()
            .map(|asset| asset.code.clone())
            .collect()
    }

    pub fn format(&self, asset: AssetId, units: impl Into<i128>) -> String {
        format_amount(units, self.decimals(asset))
    }

    /// Unlike a payment's amount, a fee may be zero.
    pub fn parse_fee(&self, fee: &str, asset: AssetId) -> Result<u64, ApiError> {
        parse_amount(fee, self.decimals(asset))
            .map_err(|error| ErrorCode::BadRequest.because(error))
    }

    /// The least amount of asset `from` that [`convert`](Self::convert) makes at least `wanted` of.
    pub fn cost(&self, wanted: Money, from: AssetId, rate: u64) -> Option<u64> {
        let (scaled, divisor) = self.quotient(wanted, from, rate)?;
        scaled.div_ceil(divisor).try_into().ok()
    }

    /// The rate at which `paid` buys `received`, rounded down.
    pub fn rate_between(&self, paid: Money, received: Money) -> Option<String> {
        let (scaled, divisor) = self.quotient(received, paid.asset, paid.units)?;
        Some(format_rate((scaled / divisor).try_into().ok()?))
    }

    /// What is received is the product of a rate and an amount of asset `from`. Given one of those two as `factor`, this
    /// is the other, as a fraction.
    fn quotient(&self, received: Money, from: AssetId, factor: u64) -> Option<(u128, u128)> {
        let (up, down) = (
            self.decimals(from) + RATE_DECIMALS,
            self.decimals(received.asset),
        );
        let scaled =
            |number: u64, digits: u8| 10_u128.pow(digits.into()).checked_mul(number.into());
        Some((
            scaled(received.units, up.saturating_sub(down))?,
            scaled(factor, down.saturating_sub(up)).filter(|divisor| *divisor > 0)?,
        ))
    }

    /// What `money` buys of asset `to`, rounded down. `rate` is in billionths of a whole `to` for each whole unit paid.
    pub fn convert(&self, money: Money, to: AssetId, rate: u64) -> Option<Money> {
        let product = u128::from(money.units) * u128::from(rate);
        let (up, down) = (
            self.decimals(to),
            self.decimals(money.asset) + RATE_DECIMALS,
        );
        // The powers of ten cancel first, so that only a result that is too large can overflow.
        let scale = 10_u128.pow(up.abs_diff(down).into());
        let bought = if up > down {
            product.checked_mul(scale)?
        } else {
            product / scale
        };
        self.check(Money {
            asset: to,
            units: bought.try_into().ok()?,
        })
        .ok()
    }

    pub fn decimals(&self, asset: AssetId) -> u8 {
        self.0
            .read()
            .get(usize::from(asset))
            .map_or(0, |asset| asset.decimals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cost_of_an_amount_is_the_least_that_buys_it_whatever_the_decimals() {
        let name = |(asset, decimals)| AssetName {
            asset,
            code: String::new(),
            decimals,
        };
        let assets = Assets::new((0..).zip([0, 2, 6, 18]).map(name).collect());
        let mut checked = 0;
        for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
            for rate in [1, 7_736_943, 1_000_000_000, 129_250_000_000] {
                for units in [1, 99, 500_000, 10_u64.pow(18) + 1] {
                    let Some(cost) = assets.cost(Money { asset: to, units }, from, rate) else {
                        continue;
                    };
                    let buys = |units| assets.convert(Money { asset: from, units }, to, rate);
                    // `convert` gives nothing for a result beyond 64 bits, which one whole unit can be.
                    assert!(buys(cost).map_or(cost == 1, |money| money.units >= units));
                    assert!(buys(cost - 1).is_none_or(|money| money.units < units));
                    checked += 1;
                }
            }
        }
        assert!(checked > 150);
    }
}
