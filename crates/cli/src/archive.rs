//! `trellis archive`: what can be done with an archive alone. `trellis audit` takes one too.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use trellis_ledger::trust::SealedMap;
use trellis_ledger::{Hash, Proof, Receipt};
use trellis_node::{NodeConfig, open_archive};
use trellis_replica::{History, MapHistory};
use trellis_store::{ArchivedHistory, Restored};

use crate::files;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Rebuild a stopped node's data folder from an archive. Its vote journal is kept, if it has one
    ///
    /// It starts from a snapshot in the node's own archive, and leaves the ledgers before that where they are. It also
    /// writes to that archive, as the running node would. An archive that is named by --from is only read.
    Restore(RestoreArgs),
    /// Make the receipt for a payment from an archive
    Receipt(ReceiptArgs),
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The node's configuration
    #[arg(default_value = "node.toml")]
    config: PathBuf,
    /// A folder, or s3://bucket/prefix [default: the node's own archive]
    #[arg(long, value_name = "LOCATION")]
    from: Option<String>,
    /// Replay from the genesis, keep every ledger in the folder whatever its budget, and write to no archive
    #[arg(long)]
    all_history: bool,
}

#[derive(clap::Args)]
pub struct ReceiptArgs {
    /// A folder, or s3://bucket/prefix
    location: String,
    /// The payment's id
    id: Hash,
    /// The hash of the genesis
    #[arg(long, value_name = "HASH")]
    network: Hash,
    /// The firm whose quorum set the seals must satisfy
    #[arg(long)]
    firm: String,
    /// The ledger that confirmed it [default: search from the first]
    #[arg(long, value_name = "N")]
    ledger: Option<u64>,
    #[arg(long, default_value = "receipt.json")]
    out: PathBuf,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Restore(args) => restore(&args),
        Command::Receipt(args) => receipt(&args),
    }
}

fn restore(args: &RestoreArgs) -> Result<ExitCode> {
    let config = NodeConfig::load(&args.config)?;
    let source = args.from.as_ref().or(config.archive.location.as_ref());
    let source = source.context("the configuration names no archive; give one with --from")?;
    let bar = ProgressBar::new_spinner().with_message("checking the archive");
    let show = |tip| bar.set_message(format!("restored ledger {tip}"));
    let Restored {
        replayed_from,
        tip,
        archived,
    } = trellis_node::restore(&config, source, args.all_history, show)?;
    bar.finish_and_clear();
    println!(
        "The data folder now has the ledgers up to {tip}. Those after {replayed_from} were replayed."
    );
    if archived > tip {
        println!(
            "The archive goes on to ledger {archived}, but the next is missing or damaged there, or no quorum's seals vouch for it.\n\
             The node gets those from its peers. If they have none either, restore from another firm's archive as well."
        );
    }
    println!("Start it: trellis node {}", args.config.display());
    Ok(ExitCode::SUCCESS)
}

fn receipt(args: &ReceiptArgs) -> Result<ExitCode> {
    let history = Arc::new(ArchivedHistory::open(open_archive(&args.location)?)?);
    let found = history.genesis().hash();
    ensure!(
        found == args.network,
        "the archive is of the network {found}"
    );
    let Some(receipt) = find_receipt(&*history, args)? else {
        println!("The archive has no ledger that applied this payment.");
        return Ok(ExitCode::FAILURE);
    };
    let (ledger, genesis) = (receipt.header.sequence, history.genesis());
    let mut proof = Proof {
        receipt,
        maps: Vec::new(),
    };
    // Finding the changes of the map takes a read of every ledger before, so it is done only if the first map will not do.
    if proof.verify(&genesis, &args.firm).is_err() {
        proof.maps = maps_before(history, ledger)?;
    }
    if let Err(error) = proof.verify(&genesis, &args.firm) {
        println!("The payment is in ledger {ledger}, but this archive cannot prove it: {error}");
        return Ok(ExitCode::FAILURE);
    }
    files::write_json(&args.out, &proof)?;
    println!(
        "Payment {} is in ledger {ledger}.\nWrote {}",
        args.id,
        args.out.display()
    );
    Ok(ExitCode::SUCCESS)
}

fn find_receipt(history: &dyn History, args: &ReceiptArgs) -> Result<Option<Receipt>> {
    for sequence in args.ledger.map_or(1..=history.tip(), |only| only..=only) {
        let ledger = history.ledger(sequence)?;
        let ledger = ledger
            .with_context(|| format!("ledger {sequence} is missing or damaged in the archive"))?;
        if let Some(receipt) =
            Receipt::make(&args.network, &ledger, &args.id, history.seals(sequence)?)
        {
            return Ok(Some(receipt));
        }
    }
    Ok(None)
}

fn maps_before(history: Arc<dyn History>, ledger: u64) -> Result<Vec<SealedMap>> {
    let (mut maps, mut sealed) = (MapHistory::new(history), Vec::new());
    for change in maps.changes(0, ledger - 1, usize::MAX)? {
        sealed.extend(
            maps.map_after(change.header.sequence)?
                .map(|map| SealedMap {
                    header: change.header,
                    seals: change.seals,
                    map,
                }),
        );
    }
    Ok(sealed)
}
