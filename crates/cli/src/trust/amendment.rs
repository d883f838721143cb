//! From the command line to an amendment of the charter or the assets.

use anyhow::{Context, Result};
use trellis_ledger::{Amendment, AssetRules, Charter, KeySet};

use crate::key_set;

/// What the options that name an asset need besides.
#[derive(clap::Args)]
pub struct AssetDetails {
    /// With --add-asset: where wallets put the decimal point
    #[arg(long, value_name = "N", requires = "add_asset")]
    decimals: Option<u8>,
    /// With --add-asset or --set-issuer: one key, or a set as in "2 of (KEY, KEY, KEY)". Each of them must sign
    #[arg(long, value_name = "KEYS")]
    issuer: Option<String>,
}

impl AssetDetails {
    pub fn add_asset(&self, code: &str) -> Result<Amendment> {
        Ok(Amendment::AddAsset(AssetRules {
            code: code.into(),
            decimals: self.decimals.context("give the asset's --decimals")?,
            issuer: self.issuer()?,
        }))
    }

    pub fn set_issuer(&self, code: &str) -> Result<Amendment> {
        Ok(Amendment::SetIssuer {
            code: code.into(),
            issuer: self.issuer()?,
        })
    }

    fn issuer(&self) -> Result<KeySet> {
        let text = self
            .issuer
            .as_ref()
            .context("name the keys, with --issuer")?;
        key_set::parse(text, key_set::parse_key)
    }
}

/// The charter in force, with the fields that `settings` name changed. They read `NAME=NUMBER,NAME=NUMBER`.
pub fn set_charter(in_force: &Charter, settings: &str) -> Result<Amendment> {
    let mut fields = serde_json::to_value(in_force)?;
    for setting in settings.split(',') {
        let form = || format!("cannot read {setting:?}; write it as NAME=NUMBER");
        let (name, value) = setting.split_once('=').with_context(form)?;
        fields[name.trim()] = value.trim().parse::<u64>().with_context(form)?.into();
    }
    let charter = serde_json::from_value(fields).context("that is no charter")?;
    Ok(Amendment::SetCharter(charter))
}
