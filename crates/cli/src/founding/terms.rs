//! What the founders agree on besides who they are, and the genesis that follows from it.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_client::api::{Address, OutputInfo};
use trellis_client::wallet::parse_amount;
use trellis_ledger::trust::{EditSafety, Firm, Roster, TrustMap, Verdict};
use trellis_ledger::{Asset, Charter, Genesis, Output};

use crate::clock::now_ms;
use crate::files;

/// A time in seconds is far below this.
const EARLIEST_FOUNDING_MS: u64 = 1_000_000_000_000;
/// How far the clock of whoever drafted the terms may be ahead of this machine's.
const CLOCK_SKEW_MS: u64 = 2_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub name: String,
    /// The close time of ledger 0. It must be past.
    #[serde(default)]
    pub founded_ms: u64,
    #[serde(deserialize_with = "Charter::from_draft")]
    pub charter: Charter,
    #[serde(rename = "asset")]
    pub assets: Vec<AssetTerms>,
    #[serde(default)]
    pub funds: Vec<Funds>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssetTerms {
    pub code: String,
    pub decimals: u8,
    #[serde(default)]
    pub freezable: bool,
    pub issuer: Address,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Funds {
    pub owner: Address,
    pub asset: String,
    /// With its decimal point.
    pub amount: String,
}

/// `genesis.json`. Only a founding node needs the outputs; the hashes in the genesis stand for them.
#[derive(Serialize, Deserialize)]
pub struct GenesisFile {
    #[serde(flatten)]
    pub genesis: Genesis,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outputs: Vec<OutputInfo>,
}

impl Terms {
    /// The same terms and firms, in any order of firms, give the same genesis.
    pub fn assemble(self, mut firms: Vec<Firm>) -> Result<GenesisFile> {
        ensure!(
            self.founded_ms == 0 || self.founded_ms >= EARLIEST_FOUNDING_MS,
            "founded_ms = {} is before the year 2001; give it in milliseconds since 1970, as in {}",
            self.founded_ms,
            now_ms()
        );
        firms.sort_by(|left, right| left.name.cmp(&right.name));
        let asset = |AssetTerms {
                         code,
                         decimals,
                         freezable,
                         issuer,
                     }| Asset {
            code,
            decimals,
            freezable,
            issuer: issuer.0,
            supply: 0,
        };
        let mut genesis = Genesis {
            name: self.name,
            close_time_ms: self.founded_ms,
            charter: self.charter,
            assets: self.assets.into_iter().map(asset).collect(),
            map: TrustMap { firms },
            output_count: 0,
            chunks: Vec::new(),
        };
        genesis.check()?;
        genesis.check_keys()?;
        // Issuing spends an output like any payment, so each issuer starts with one unit.
        let seed = |(asset, terms): (_, &Asset)| Output {
            owner: terms.issuer,
            asset,
            amount: 1,
        };
        let mut outputs: Vec<Output> = (0..).zip(&genesis.assets).map(seed).collect();
        for Funds {
            owner,
            asset: code,
            amount,
        } in self.funds
        {
            let asset = genesis
                .asset_id(&code)
                .with_context(|| format!("[[funds]] names {code}, which is no [[asset]]"))?;
            let amount = parse_amount(&amount, genesis.assets[usize::from(asset)].decimals)?;
            ensure!(
                amount > 0,
                "[[funds]] gives {owner} nothing; leave that entry out"
            );
            outputs.push(Output {
                owner: owner.0.needing_a_secret()?,
                asset,
                amount,
            });
        }
        genesis.fund(&outputs)?;
        Ok(GenesisFile {
            genesis,
            outputs: (0..).zip(outputs).map(OutputInfo::from).collect(),
        })
    }
}

impl GenesisFile {
    pub fn read(path: &Path) -> Result<GenesisFile> {
        let file: GenesisFile = files::read_json(path, "a genesis")?;
        file.genesis
            .check()
            .with_context(|| format!("cannot use {}", path.display()))?;
        Ok(file)
    }

    /// The first outputs laid end to end, if they are the ones that the genesis stands for.
    pub fn output_bytes(&self) -> Result<Vec<u8>> {
        let output = |info: &OutputInfo| Output {
            owner: info.owner.0,
            asset: info.asset,
            amount: info.amount.0,
        };
        let mut funded = self.genesis.clone();
        let bytes = funded.fund(&self.outputs.iter().map(output).collect::<Vec<_>>())?;
        ensure!(
            funded == self.genesis,
            "the first outputs are not those of the genesis; assemble it again"
        );
        Ok(bytes)
    }

    /// Why the network must not be founded, if the check that every later trust edit must pass finds a reason.
    pub fn objection(&self, limit: Duration) -> Option<String> {
        let Genesis {
            charter,
            close_time_ms,
            ..
        } = &self.genesis;
        // Close times never go back, and expiries go by them. So payments that go by the real time would all expire.
        if let ahead_ms @ CLOCK_SKEW_MS.. = close_time_ms.saturating_sub(now_ms()) {
            return Some(format!(
                "founded_ms = {close_time_ms} is {} s ahead of this machine's clock, so payments would expire at once; give a \
                 time that is past, in milliseconds since 1970 in UTC, or else mend the clock",
                ahead_ms / 1_000
            ));
        }
        if let Err(too_slow) = charter.check_pace() {
            return Some(too_slow.to_string());
        }
        let (began, roster) = (Instant::now(), Roster::new(self.genesis.map.clone()));
        let keep_going = &|| began.elapsed() < limit;
        let judge = |charter: &Charter| {
            EditSafety {
                charter,
                keep_going,
            }
            .judge_genesis(&roster)
        };
        let without_rollbacks = Charter {
            rollback_margin: 0,
            ..charter.clone()
        };
        match judge(charter) {
            Verdict::Endorse => None,
            Verdict::Refuse(why) if judge(&without_rollbacks) == Verdict::Endorse => Some(format!(
                "{why}. A firm whose machine is put back from a snapshot can vote twice, like a liar, and the map has no room for \
                 that on top of safety_margin = {}. Add a firm or raise the thresholds. Or set rollback_margin = 0 under \
                 [charter], and accept that each such restore counts as a liar",
                charter.safety_margin
            )),
            Verdict::Refuse(why) => Some(format!(
                "{why}; change whom the firms trust, or the charter's margins"
            )),
            Verdict::Unknown => Some(format!(
                "its safety was not proved in {} s",
                limit.as_secs()
            )),
        }
    }
}
