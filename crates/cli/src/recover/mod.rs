//! `trellis recover`: planning a restart of a halted network, signing it, and installing it.
//!
//! Each step judges the restart anew, on the machine where it runs, so nobody takes the drafter's word for it.

mod plan;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use trellis_client::restarts::{self, FOLDER, RestartFile};
use trellis_ledger::trust::{Restart, RestartVerdict, Roster};
use trellis_ledger::{Charter, Hash, Rulebook};

use crate::files;
use crate::remote::block_on;
use crate::signer::Signer;

const CHECK_TIME: Duration = Duration::from_secs(120);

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
        files::write_json(&args.restart, &proposal.file)?;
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

struct Proposal {
    file: RestartFile,
    restart: Restart,
    halted: Roster,
}

impl Proposal {
    fn read(path: &Path) -> Result<Proposal> {
        Proposal::new(files::read_json(path, "a restart")?)
    }

    fn new(file: RestartFile) -> Result<Proposal> {
        let restart = file
            .signed
            .edit
            .restart()
            .context("the file holds an edit that is no restart")?
            .clone();
        let edit = &file.signed.edit;
        ensure!(
            *edit
                == restart
                    .clone()
                    .into_edit(edit.network, edit.serial, edit.follows),
            "the restart has a sponsor or an expiry, which no restart may; plan it again"
        );
        file.halted_map
            .check()
            .context("the file's trust map is ill-formed")?;
        Ok(Proposal {
            halted: Roster::new(file.halted_map.clone()),
            restart,
            file,
        })
    }

    fn id(&self) -> Hash {
        self.file.signed.edit.id()
    }

    fn missing_signers(&self) -> Vec<&str> {
        let approvals = &self.file.signed.approvals;
        let has_signed = |name: &&str| {
            let admin = self.halted.map().firm(name).map(|firm| firm.admin);
            approvals
                .iter()
                .any(|it| Some(it.signer) == admin && it.signer.verifies(&self.id(), &it.signature))
        };
        self.restart
            .survivors
            .iter()
            .map(String::as_str)
            .filter(|name| !has_signed(name))
            .collect()
    }

    /// Shows all that the restart does, and its verdict.
    fn show(&self) -> Result<RestartVerdict> {
        let Restart {
            map,
            safety_margin,
            survivors,
            gone,
            ..
        } = &self.restart;
        let verdict = judge(&self.restart, &self.halted)?;
        if let RestartVerdict::Refused(refusal) = &verdict {
            println!("Refused, for its new trust map: {refusal}.");
            return Ok(verdict);
        }
        let follows = match self.file.signed.edit.follows {
            Some(decision) => format!("the firms' decision {decision}"),
            None => "no decision of the firms".into(),
        };
        println!(
            "Restart {} of the network {}, which halted under the trust map {map}.\n\
             Its serial is {}, it follows {follows}, and it is judged for a safety margin of {safety_margin}. Nodes ignore it \
             if its serial is used or far ahead, if their last decision is another, or if the charter's margin is higher.",
            self.id(),
            self.file.signed.edit.network,
            self.file.signed.edit.serial
        );
        println!(
            "It leaves out {}.\nUntil it is in force, ledgers need all of {}.",
            gone.join(", "),
            survivors.join(", ")
        );
        for firm in self.restart.applied_to(self.halted.map())?.firms {
            println!("  {} will rely on {}", firm.name, firm.trusts);
        }
        match &verdict {
            RestartVerdict::Unproved(doubt) => println!(
                "NO PROOF: {doubt}.\nIf the firms that it leaves out are only cut off, the ledger can fork. If they closed \
                 ledgers that no survivor heard of, those payments are lost."
            ),
            _ => println!(
                "Proved: with any {safety_margin} of the firms lying, it loses no confirmed payment, and the ledger cannot \
                 fork even if the others come back."
            ),
        }
        Ok(verdict)
    }

    fn may_go_on(&self, unproved: Option<Hash>) -> Result<bool> {
        Ok(match self.show()? {
            RestartVerdict::Proved => true,
            RestartVerdict::Unproved(_) if unproved == Some(self.id()) => true,
            RestartVerdict::Unproved(_) => {
                println!(
                    "Nothing was done. To take that risk, add --unproved {}",
                    self.id()
                );
                false
            }
            RestartVerdict::Refused(_) => false,
        })
    }
}

fn judge(restart: &Restart, halted: &Roster) -> Result<RestartVerdict> {
    let began = Instant::now();
    let verdict = restart.judge(halted, &|| began.elapsed() < CHECK_TIME);
    verdict.map_err(|_| {
        anyhow!(
            "the restart could not be judged in {} s; simplify its quorum sets",
            CHECK_TIME.as_secs()
        )
    })
}
