//! `trellis gateway wind-up`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use futures_util::TryStreamExt;
use serde_json::json;
use trellis_gateway::config::Config;
use trellis_gateway::sheet::{Row, Sheet};
use trellis_gateway::{Claimant, Operator, PaidOut, WindingUp};

#[derive(clap::Args)]
#[group(id = "wind-up")]
pub struct Args {
    pub config: PathBuf,
    file: PathBuf,
    /// The name of a token in the configuration that has the scope `pay`. The payments are made in its name
    #[arg(long, value_name = "NAME")]
    token: String,
}

pub async fn run(operator: &Operator, args: &Args) -> Result<ExitCode> {
    let refused = || format!("nothing was paid from {}", args.file.display());
    let (lines, claimants) = read_claimants(&args.file).with_context(refused)?;
    let winding_up = WindingUp::begin(operator, &Config::load(&args.config)?, &args.token).await?;
    if let Some((place, error)) = winding_up.find_mistake(&claimants).await {
        bail!("{}: line {}: {error}", refused(), lines[place]);
    }
    let mut report = csv::Writer::from_writer(std::io::stdout());
    report.write_record([
        "id",
        "amount",
        "asset",
        "outcome",
        "ledger_payment",
        "voided_holds",
    ])?;
    let mut payments = std::pin::pin!(winding_up.pay(&claimants));
    while let Some(paid) = payments.try_next().await? {
        for PaidOut {
            claimant,
            amount,
            asset,
            outcome,
            voided,
        } in paid
        {
            let (outcome, id) = match outcome {
                Ok(payment) => (json!(payment.status), Some(payment.ledger_payment)),
                Err(error) => (json!(error.code), None),
            };
            report.serialize((&claimant.id, amount, asset, outcome, id, voided.join(" ")))?;
        }
        report.flush()?;
    }
    let owed = winding_up.still_owed().await?;
    if owed.is_empty() {
        eprintln!("The account is empty.");
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("Customers are still owed {}.", owed.join(" and "));
    Ok(ExitCode::FAILURE)
}

/// With their lines.
fn read_claimants(file: &Path) -> Result<(Vec<usize>, Vec<Claimant>)> {
    let sheet = Sheet::open(&std::fs::read(file)?, "id")?;
    let column = sheet.column("address")?;
    let column = column.context("no column is called address")?;
    let (key, mut first_lines) = (sheet.key, HashMap::new());
    let mut read = |Row { line, cells, .. }| {
        let (id, address) = (cells[key].clone(), cells[column].clone());
        if let Some(first) = first_lines.insert(id.clone(), line) {
            bail!("line {line}: {id} is on line {first} too");
        }
        Ok((line, Claimant { id, address }))
    };
    sheet.map(|row| read(row?)).collect()
}
