//! A restart that has been proposed, as this machine judges it.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use trellis_client::restarts::RestartFile;
use trellis_ledger::Hash;
use trellis_ledger::trust::{Restart, RestartVerdict, Roster};

use crate::files;

pub const CHECK_TIME: Duration = Duration::from_secs(120);

pub struct Proposal {
    pub file: RestartFile,
    pub restart: Restart,
    pub halted: Roster,
}

impl Proposal {
    pub fn read(path: &Path) -> Result<Proposal> {
        Proposal::new(files::read_json(path, "a restart")?)
    }

    pub fn new(file: RestartFile) -> Result<Proposal> {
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

    pub fn id(&self) -> Hash {
        self.file.signed.edit.id()
    }

    pub fn missing_signers(&self) -> Vec<&str> {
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
    pub fn show(&self) -> Result<RestartVerdict> {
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
            Some(occasion) => format!("the occasion {occasion}"),
            None => "no decision of the firms".into(),
        };
        println!(
            "Restart {} of the network {}, which halted under the trust map {map}.\n\
             Its serial is {}, it follows {follows}, and it is judged for a safety margin of {safety_margin}. Nodes ignore it \
             if its serial is used or far ahead, if their occasion is another, or if the charter's margin is higher.",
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
                 fork even if the others come back. A firm that was put back from a snapshot counts as lying here."
            ),
        }
        Ok(verdict)
    }

    pub fn may_go_on(&self, unproved: Option<Hash>) -> Result<bool> {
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

pub fn judge(restart: &Restart, halted: &Roster) -> Result<RestartVerdict> {
    let began = Instant::now();
    let verdict = restart.judge(halted, &|| began.elapsed() < CHECK_TIME);
    verdict.map_err(|_| {
        anyhow!(
            "the restart could not be judged in {} s; simplify its quorum sets",
            CHECK_TIME.as_secs()
        )
    })
}
