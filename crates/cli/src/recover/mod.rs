//! `trellis recover`: planning a restart of a halted network, signing it, and installing it.
//!
//! Each step judges the restart anew, on the machine where it runs, so nobody takes the drafter's word for it.

mod plan;
mod proposal;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use trellis_client::restarts::{self, FOLDER};
use trellis_ledger::{Charter, Hash, Rulebook};

use crate::files;
use crate::remote::block_on;
use crate::signer::Signer;
use proposal::Proposal;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Step 1, by any one firm: say who is missing, and propose a trust map without them
    Plan(plan::Args),
    /// Step 2, by each survivor: check the restart, and add an admin key's signature, with no network
    Sign {
        #[command(flatten)]
        proposal: ProposalArgs,
        /// The admin key. Without it, the restart is only shown
        #[arg(long, value_name = "FILE")]
        key: Option<String>,
    },
    /// Step 3, by everyone: check the restart, and opt in to it
    Install {
        #[command(flatten)]
        proposal: ProposalArgs,
        /// Folders with a node's or a gateway's configuration, or wallets' homes
        #[arg(required = true)]
        folders: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct ProposalArgs {
    /// The file that `recover plan` wrote
    restart: PathBuf,
    /// Go on with the restart of this id although it has no proof, and so could fork the ledger or lose payments
    #[arg(long, value_name = "ID")]
    unproved: Option<Hash>,
}

pub fn run(command: Command) -> Result<ExitCode> {
    let is_done = match command {
        Command::Plan(args) => block_on(plan::run(&args))?,
        Command::Sign { proposal, key } => sign(&proposal, key.as_deref())?,
        Command::Install { proposal, folders } => install(&proposal, &folders)?,
    };
    Ok(if is_done {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn sign(args: &ProposalArgs, key: Option<&str>) -> Result<bool> {
    let mut proposal = Proposal::read(&args.restart)?;
    if !proposal.may_go_on(args.unproved)? {
        return Ok(false);
    }
    if let Some(place) = key {
        let signer = Signer::open(place)?;
        let is_admin = proposal
            .halted
            .map()
            .firms
            .iter()
            .any(|firm| firm.admin == signer.public());
        ensure!(
            is_admin,
            "{place} is not the admin key of any firm of that trust map"
        );
        proposal.file.signed = signer.approve(proposal.file.signed)?;
        files::rewrite_json(&args.restart, &proposal.file)?;
    }
    match &proposal.missing_signers()[..] {
        [] => println!(
            "Every survivor has signed. Give the file to all firms and wallets, for `trellis recover install`."
        ),
        missing => println!("These have yet to sign: {}.", missing.join(", ")),
    }
    Ok(true)
}

fn install(args: &ProposalArgs, folders: &[PathBuf]) -> Result<bool> {
    let proposal = Proposal::read(&args.restart)?;
    if !proposal.may_go_on(args.unproved)? {
        return Ok(false);
    }
    // Only the ledger knows the charter, so the margin is for each node to check.
    let rulebook = Rulebook {
        charter: Charter::default(),
        assets: Vec::new(),
        junk: Default::default(),
        ceilings: Default::default(),
    };
    proposal.file.signed.verify(&proposal.halted, &rulebook)?;
    for parent in folders {
        ensure!(parent.is_dir(), "{} is not a folder", parent.display());
    }
    for parent in folders {
        files::make_folder(&parent.join(FOLDER))?;
        let path = restarts::next_path(parent, &proposal.id())?;
        files::write_durably(&path, &serde_json::to_string_pretty(&proposal.file)?)?;
        println!("Installed as {}.", path.display());
    }
    println!(
        "Start each node and gateway again. Keep the file there for good: whoever replays the history needs it."
    );
    Ok(true)
}
