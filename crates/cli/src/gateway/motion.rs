//! `trellis gateway sign-motion`. The operator says what the motion must do, in the words of `trellis trust plan`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use trellis_gateway::Office;
use trellis_ledger::trust::Change;
use trellis_ledger::{Amendment, AssetRules};

use crate::{files, key_set};

#[derive(clap::Args)]
#[group(id = "sign_motion")]
pub struct Args {
    pub config: PathBuf,
    customer: String,
    /// The file that `trellis trust plan --out` wrote
    motion: PathBuf,
    /// The motion must replace this asset's issuer
    #[arg(long, value_name = "CODE", required_unless_present = "add_asset")]
    set_issuer: Option<String>,
    /// The motion must add this asset
    #[arg(long, value_name = "CODE", conflicts_with = "set_issuer")]
    add_asset: Option<String>,
    /// All the keys that it may name: one, or a set as in "2 of (KEY, KEY, KEY)"
    #[arg(long, value_name = "KEYS")]
    issuer: String,
    /// With --add-asset: the asset's decimals
    #[arg(long, value_name = "N", conflicts_with = "set_issuer")]
    decimals: Option<u8>,
    /// With --add-asset: the asset is freezable
    #[arg(long, conflicts_with = "set_issuer")]
    freezable: bool,
}

impl Args {
    fn asked(&self) -> Result<Amendment> {
        let issuer = key_set::parse(&self.issuer, key_set::parse_key)?;
        Ok(match self.add_asset.clone() {
            Some(code) => Amendment::AddAsset(AssetRules {
                code,
                decimals: self.decimals.context("give the asset's --decimals")?,
                freezable: self.freezable,
                issuer,
            }),
            None => Amendment::SetIssuer {
                code: self.set_issuer.clone().context("give --set-issuer")?,
                issuer,
                replaces: None,
            },
        })
    }
}

pub async fn sign(office: &Office, args: &Args) -> Result<()> {
    let (unsigned, asked) = (files::read_json(&args.motion, "a motion")?, args.asked()?);
    let signed = (office.accept_as_issuer(&args.customer, unsigned, &asked)).await?;
    files::rewrite_json(&args.motion, &signed)?;
    if let Change::Amend(amendment) = &signed.edit.change {
        println!("{} has signed the motion to {amendment}.", args.customer);
    }
    Ok(())
}
