//! `trellis archive`: what can be done with an archive alone. `trellis audit` takes one too.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use trellis_client::restarts;
use trellis_ledger::trust::Follower;
use trellis_ledger::{Hash, Proof, ProofError, Receipt, Verifier};
use trellis_node::{NodeConfig, open_archive};
use trellis_replica::{History, MapHistory};
use trellis_store::{ArchiveFlaw, ArchivedHistory, Restored};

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
    /// A folder in which the restarts of the network that you accept are installed
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    restarts_in: PathBuf,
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
        lost_up_to,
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
    if let Some(last) = lost_up_to {
        println!(
            "Its vote journal shows that it had closed the ledgers up to {last} at least. It goes on only once a peer or an\n\
             archive gives those back. If no node and no archive has them, the network stays halted."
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
    if let Some(sequence) = history.open_fork()? {
        println!("No receipt: {}.", ArchiveFlaw::OpenFork(sequence));
        return Ok(ExitCode::FAILURE);
    }
    let Some(receipt) = find_receipt(&*history, args)? else {
        match args.ledger {
            Some(only) => println!(
                "Ledger {only} did not apply this payment. Another may have: leave out --ledger to search them all."
            ),
            None => println!(
                "The archive has no ledger that applied this payment. It ends at ledger {}, and a later one may have.",
                history.tip()
            ),
        }
        return Ok(ExitCode::FAILURE);
    };
    let ledger = receipt.header.sequence;
    let verifier = Verifier::new(&history.genesis(), &args.firm)
        .with_restarts(restarts::installed(&args.restarts_in, &args.network)?);
    let proof = match prove(history, &verifier, receipt)? {
        Ok(proof) => proof,
        Err(error) => {
            println!(
                "The payment is in ledger {ledger}, but this archive cannot prove it: {error}"
            );
            return Ok(ExitCode::FAILURE);
        }
    };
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

/// A reader who keeps its trust map counts only the keys of the newest, so the proof is for the archive's newest map if it
/// can be. `verifier` is at the genesis.
fn prove(
    history: Arc<dyn History>,
    verifier: &Verifier,
    receipt: Receipt,
) -> Result<Result<Proof, ProofError>> {
    /// Beyond this many headers, a receipt is made for the map of its own time.
    const MOST_LATER: usize = 10_000;
    let mut newest = verifier.clone();
    // Finding the changes of the map takes a read of every ledger, so it is done only if there are any.
    let tip = history.header(history.tip())?;
    if tip.is_some_and(|it| it.trust_map != newest.newest().roster.hash()) {
        let changes = MapHistory::new(history.clone()).changes(0, history.tip(), usize::MAX);
        // It goes as far as it can, which is not past a restart that it was not given, or a damaged ledger.
        _ = (changes.iter().flatten()).try_for_each(|change| newest.follow(change));
    }
    match prove_from(history.clone(), &newest, receipt.clone(), MOST_LATER)? {
        Ok(proof) => Ok(Ok(proof)),
        Err(_) => prove_from(history, verifier, receipt, usize::MAX),
    }
}

/// A node that fetched a ledger holds few seals on it or none, and a liar may have withheld its own. So this goes on to the
/// first ledger whose seals do, under `verifier`'s map or a later one, and puts the headers up to that in the proof.
fn prove_from(
    history: Arc<dyn History>,
    verifier: &Verifier,
    receipt: Receipt,
    most_later: usize,
) -> Result<Result<Proof, ProofError>> {
    if let Ok(proof) = verifier.prove(receipt.clone()) {
        return Ok(Ok(proof));
    }
    let mut proof = Proof {
        receipt,
        maps: Vec::new(),
        later: Vec::new(),
    };
    let (mut verifier, mut changes) = (verifier.clone(), MapHistory::new(history.clone()));
    let mut sealed = proof.receipt.header.clone();
    let mut until = Some(sealed.sequence - 1);
    loop {
        if let Some(until) = until.filter(|it| *it > verifier.newest().sequence) {
            for change in changes.changes(verifier.newest().sequence, until, usize::MAX)? {
                if let Err(error) = verifier.follow(&change) {
                    return Ok(Err(error.into()));
                }
            }
        }
        let Follower {
            network,
            roster,
            firm,
            ..
        } = verifier.newest();
        let is_sealed = roster.convinces(
            firm,
            &roster.sealers(network, &sealed, &proof.receipt.seals),
        );
        let next = history.header(sealed.sequence + 1)?;
        let Some(next) = next.filter(|_| !is_sealed && proof.later.len() < most_later) else {
            proof.maps = verifier.maps().to_vec();
            return Ok(verifier.verify(&proof).map(|()| proof));
        };
        until = (sealed.trust_map != roster.hash()).then_some(sealed.sequence);
        proof.receipt.seals = history.seals(next.sequence)?;
        proof.later.push(next.clone());
        sealed = next;
    }
}
