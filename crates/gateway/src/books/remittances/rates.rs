//! The rates at which the firm's desk trades.

use serde::{Deserialize, Serialize};
use trellis_books::records::{Setting, SettingName};
use trellis_books::rows::InForce;
use trellis_ledger::AssetId;

use crate::books::Books;
use crate::books::tables::decode;
use crate::error::Reply;
use crate::model::Rate;
use crate::money::format_rate;

/// How a desk trades one asset for another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tariff {
    /// In billionths of a whole unit given, for each whole unit taken. It is 0 if the desk does not make this trade.
    pub rate: u64,
    pub fee: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Price {
    pub buys: AssetId,
    pub sells: AssetId,
    pub tariff: Tariff,
}

impl Books {
    /// With the books' last ledger.
    pub async fn tariff(&self, buys: AssetId, sells: AssetId) -> Reply<(u64, Tariff)> {
        let found = self.look(move |rows| {
            let tariff = match rows
                .tables
                .settings
                .get(&SettingName::Rate(buys, sells))
                .map(|it| &it.setting)
            {
                Some(&Setting::Rate { rate, fee, .. }) => Tariff { rate, fee },
                _ => Tariff::default(),
            };
            (rows.head.last.sequence, tariff)
        });
        found.await
    }

    /// Those of all trades that the desk makes, with the ledger that last changed any.
    pub async fn prices(&self) -> Reply<(u64, Vec<Price>)> {
        let bodies: Vec<(String,)> = (self.database.read().await?)
            .query("SELECT body FROM posted_settings", vec![])
            .await?;
        let (mut last_change, mut prices) = (0, Vec::new());
        for (body,) in bodies {
            let InForce { setting, changed } = decode(&body)?;
            if let Setting::Rate {
                buys,
                sells,
                rate,
                fee,
            } = setting
            {
                last_change = last_change.max(changed);
                let tariff = Tariff { rate, fee };
                prices.extend((rate > 0).then_some(Price {
                    buys,
                    sells,
                    tariff,
                }));
            }
        }
        prices.sort_by_key(|it| (it.buys, it.sells));
        Ok((last_change, prices))
    }

    pub async fn rates(&self) -> Reply<Vec<Rate>> {
        let (_, prices) = self.prices().await?;
        let assets = prices.iter().flat_map(|it| [it.buys, it.sells]).collect();
        self.load_names(&mut self.database.read().await?, assets)
            .await?;
        let show = |it: Price| self.show_rate(it.buys, it.sells, it.tariff);
        Ok(prices.into_iter().map(show).collect())
    }

    pub fn show_rate(&self, buys: AssetId, sells: AssetId, tariff: Tariff) -> Rate {
        let assets = self.assets();
        Rate {
            buys: assets.code(buys),
            sells: assets.code(sells),
            rate: format_rate(tariff.rate),
            fee: assets.format(buys, tariff.fee),
        }
    }
}
