//! `trellis recover plan`: from what one halted node sees to a proposal.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use trellis_client::api::NodeStatus;
use trellis_client::restarts::RestartFile;
use trellis_ledger::Charter;
use trellis_ledger::trust::{EditSafety, Firm, FirmSet, Restart, RestartVerdict, Roster, Verdict};

use super::proposal::{CHECK_TIME, Proposal, judge};
use crate::files;
use crate::remote::Remote;
use crate::trust::expression;

#[derive(clap::Args)]
pub struct Args {
    /// The firms to leave out [default: those of the most trusted of which the node reaches no majority of validators]
    #[arg(long, value_delimiter = ',', value_name = "FIRM,..")]
    gone: Vec<String>,
    /// A firm's new quorum set, in place of the one proposed, as in "m01=2 of (m01, m02, m03)"
    #[arg(long, value_name = "FIRM=SET")]
    rely_on: Vec<String>,
    #[arg(long, value_name = "FILE", default_value = "restart.json")]
    out: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

/// Returns whether it wrote a proposal.
pub async fn run(args: &Args) -> Result<bool> {
    let node = args.remote.client()?;
    let (info, status) = (node.recovery_info().await?, node.node_status().await?);
    info.map
        .check()
        .context("the node gave an ill-formed trust map")?;
    let halted = Roster::new(info.map.clone());
    let names = |is_wanted: &dyn Fn(&Firm) -> bool| -> Vec<String> {
        let firms = info.map.firms.iter().filter(|firm| is_wanted(firm));
        firms.map(|firm| firm.name.clone()).collect()
    };
    let missing = names(&|firm| !is_present(firm, &status));
    println!(
        "This node is at ledger {}. It misses {} of the firms: {}",
        info.applied,
        missing.len(),
        missing.join(", ")
    );
    let validators = halted.validators();
    let reached = validators
        .iter()
        .filter(|id| is_reached(&halted.node(*id).name, &status))
        // A firm can answer pings and still refuse to vote, which only its peers' operators can tell.
        .filter(|id| !args.gone.contains(&halted.firm(*id).name));
    if halted.holds_a_quorum(&reached.collect()) {
        println!(
            "The rest contain a quorum, so the network needs no restart. To drop a firm, use `trellis trust plan --expel`."
        );
        return Ok(false);
    }

    let core = halted.core_firms();
    let gone = if args.gone.is_empty() {
        names(&|firm| missing.contains(&firm.name) && core.contains(&firm.name))
    } else {
        args.gone.clone()
    };
    let is_left = |firm: &Firm| !missing.contains(&firm.name) && !gone.contains(&firm.name);
    let margins = Charter {
        safety_margin: info.safety_margin,
        rollback_margin: info.rollback_margin,
        ..Charter::default()
    };
    let propose = |survivors| {
        let began = Instant::now();
        let keep_going = &|| began.elapsed() < CHECK_TIME;
        // The new map leaves room for rollbacks if the survivors are enough. A restart is not held up where they are not.
        let restart = Restart {
            safety_margin: info.safety_margin,
            ..Restart::propose(
                &halted,
                margins.double_voters(),
                survivors,
                gone.clone(),
                keep_going,
            )
        };
        args.with_chosen_sets(restart, &halted)
    };
    // Every survivor must sign and be up, so the less trusted firms are asked only if the proof needs them.
    let mut restart = propose(names(&|firm| is_left(firm) && core.contains(&firm.name)))?;
    if judge(&restart, &halted)? != RestartVerdict::Proved {
        let with_everyone = propose(names(&is_left))?;
        if restart.survivors.is_empty() || judge(&with_everyone, &halted)? == RestartVerdict::Proved
        {
            restart = with_everyone;
        }
    }

    let signed = restart
        .into_edit(
            info.network,
            info.last_restart + 1,
            info.occasion.or(info.last_decision),
        )
        .unsigned();
    let proposal = Proposal::new(RestartFile {
        signed,
        halted_map: info.map,
    })?;
    if let RestartVerdict::Refused(_) = proposal.show()? {
        return Ok(false);
    }
    warn_of_lost_margin(&proposal, &margins)?;
    files::write_json(&args.out, &proposal.file)?;
    println!(
        "Wrote {}. The admin of each survivor signs it with `trellis recover sign`.",
        args.out.display()
    );
    Ok(true)
}

fn warn_of_lost_margin(proposal: &Proposal, charter: &Charter) -> Result<()> {
    let (map, began) = (
        proposal.restart.applied_to(proposal.halted.map())?,
        Instant::now(),
    );
    let keep_going = &|| began.elapsed() < CHECK_TIME;
    if let Verdict::Refuse(why) = (EditSafety {
        charter,
        keep_going,
    })
    .judge_genesis(&Roster::new(map))
    {
        println!(
            "WARNING: the new map has no room for the charter's rollback_margin: {why}.\n\
             Validators will endorse no edit of the map that leaves it so, unless a motion first lowers that margin."
        );
    }
    Ok(())
}

impl Args {
    fn with_chosen_sets(&self, mut restart: Restart, halted: &Roster) -> Result<Restart> {
        for choice in &self.rely_on {
            let (firm, set) = choice
                .split_once('=')
                .context("write --rely-on as FIRM=SET")?;
            restart.quorum_sets.retain(|proposed| proposed.firm != firm);
            restart.quorum_sets.push(FirmSet {
                firm: firm.into(),
                trusts: expression::parse(set, halted.map())?,
            });
        }
        Ok(restart)
    }
}

fn is_reached(node: &String, status: &NodeStatus) -> bool {
    status.linked.contains(node) && !status.silent.contains(node)
        || status.name.as_ref() == Some(node)
}

fn is_present(firm: &Firm, status: &NodeStatus) -> bool {
    let reached = firm
        .validators()
        .filter(|node| is_reached(&node.name, status));
    2 * reached.count() > firm.validators().count()
}
