//! The rates at which the firm's desk trades.

use trellis_books::records::{Setting, SettingName};
use trellis_books::rows::InForce;
use trellis_ledger::AssetId;

use crate::books::Books;
use crate::books::tables::decode;
use crate::error::Reply;
use crate::model::Rate;
use crate::money::format_rate;

/// How a desk trades one asset for another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tariff {
    /// In billionths of a whole unit given, for each whole unit taken. It is 0 if the desk does not make this trade.
    pub rate: u64,
    pub fee: u64,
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

    pub async fn rates(&self) -> Reply<Vec<Rate>> {
        let (mut session, mut rates) = (self.database.read().await?, Vec::new());
        let bodies: Vec<(String,)> = session
            .query("SELECT body FROM posted_settings", vec![])
            .await?;
        for (body,) in bodies {
            if let Setting::Rate {
                buys,
                sells,
                rate: rate @ 1..,
                fee,
            } = decode::<InForce>(&body)?.setting
            {
                rates.push(([buys, sells], Tariff { rate, fee }));
            }
        }
        rates.sort_by_key(|(assets, _)| *assets);
        let assets = rates.iter().flat_map(|(assets, _)| *assets).collect();
        self.load_names(&mut session, assets).await?;
        let show = |([buys, sells], tariff): ([AssetId; 2], _)| self.show_rate(buys, sells, tariff);
        Ok(rates.into_iter().map(show).collect())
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
