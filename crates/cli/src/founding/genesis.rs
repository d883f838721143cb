//! `trellis genesis`: assembling the genesis, which every firm does for itself.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use trellis_client::wallet::format_amount;
use trellis_ledger::Charter;

use super::{GenesisFile, Terms};
use crate::files;

#[derive(clap::Args)]
pub struct Args {
    /// The network's name, charter and assets (TOML); see docs/operating/founding.md
    terms: PathBuf,
    /// Each firm's public file, in any order
    #[arg(required = true)]
    firms: Vec<PathBuf>,
    #[arg(long, default_value = "genesis.json")]
    out: PathBuf,
    #[command(flatten)]
    check: SafetyCheck,
}

#[derive(clap::Args)]
pub struct SafetyCheck {
    /// Seconds that the proof of safety may take
    #[arg(long, default_value_t = 300)]
    limit_s: u64,
}

impl SafetyCheck {
    /// Says why, if it does not.
    pub fn passes(&self, file: &GenesisFile) -> bool {
        let objection = file.objection(Duration::from_secs(self.limit_s));
        objection
            .inspect(|why| eprintln!("This genesis is refused: {why}."))
            .is_none()
    }
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let terms: Terms = files::read_toml(&args.terms, "a network's terms")?;
    let firms = args
        .firms
        .iter()
        .map(|path| files::read_json(path, "a firm's public file"));
    let file = terms.assemble(firms.collect::<Result<_>>()?)?;
    if !args.check.passes(&file) {
        return Ok(ExitCode::FAILURE);
    }
    files::write_json(&args.out, &file)?;
    let genesis = &file.genesis;
    for firm in &genesis.map.firms {
        println!(
            "{} has admin key {} and relies on {}",
            firm.name, firm.admin, firm.trusts
        );
    }
    for asset in &genesis.assets {
        let supply = format_amount(asset.supply, asset.decimals);
        println!(
            "{} starts with {supply}, and {} issues it{}",
            asset.code,
            asset.issuer.address(),
            if asset.freezable {
                " and can freeze it"
            } else {
                ""
            }
        );
    }
    let Charter {
        safety_margin,
        liveness_margin,
        rollback_margin,
        ..
    } = genesis.charter;
    println!(
        "It is safe with any {safety_margin} of the firms lying and {rollback_margin} more put back from a snapshot, and live with \
         any {liveness_margin} down."
    );
    println!(
        "Wrote {}. Compare this hash with every other firm:\n{}",
        args.out.display(),
        genesis.hash()
    );
    Ok(ExitCode::SUCCESS)
}
