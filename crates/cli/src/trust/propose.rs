//! `trellis trust propose`: sign an edit, send it, and follow it to its outcome.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use trellis_client::Client;
use trellis_client::api::{EditInfo, EditState};
use trellis_ledger::trust::{Edit, MAX_PENDING_MS, SignedEdit, Verdict};

use super::draft::{Draft, Situation, describe};
use super::status::standing;
use crate::remote::Remote;
use crate::signer::Signer;

const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: Draft,
    /// An admin's or an issuer's key to sign with. Give it once for each key that is at hand
    #[arg(long = "key", value_name = "FILE")]
    keys: Vec<String>,
    /// Send it even if it fails the check here. The validators run the same check
    #[arg(long)]
    unchecked: bool,
    /// How long to wait for the outcome
    #[arg(long, value_name = "N", default_value_t = 90)]
    wait_s: u64,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let node = args.remote.client()?;
    let situation = Situation::read(&node).await?;
    let mut signed = args.draft.edit(&node, &situation).await?;
    for place in &args.keys {
        signed = Signer::open(place)?.approve(signed)?;
    }
    let edit = &signed.edit;
    println!("{}", describe(edit));
    // Running the command again only follows an edit that a ledger has taken, whatever the safety check would say by now.
    if let Some(taken) = node.edits().await?.find(&edit.id()) {
        if edit.change.needs_the_members() && taken.state != EditState::Enacted {
            send_signatures(&node, &situation, signed.clone()).await;
        }
    } else {
        if !args.unchecked {
            let verdict = situation.judge(edit);
            println!("{}", situation.explain(edit, &verdict));
            if verdict != Verdict::Endorse {
                println!("Nothing was sent.");
                return Ok(ExitCode::FAILURE);
            }
        }
        println!("Sent as {}.", node.submit_edit(&signed).await?.id);
    }
    match outcome(&node, edit, Duration::from_secs(args.wait_s)).await? {
        Some(
            info @ EditInfo {
                state: EditState::Enacted,
                ..
            },
        ) => {
            println!("It is {}.", standing(&info));
            return Ok(ExitCode::SUCCESS);
        }
        Some(EditInfo {
            state: EditState::Refused,
            refusal: Some(refusal),
            ..
        }) => {
            println!(
                "{}",
                Situation::read(&node).await?.explain(edit, &refusal.into())
            );
            let minutes = MAX_PENDING_MS / 60_000;
            println!(
                "It lapses within {minutes} minutes, unless the map or who is present changes so that it passes."
            );
        }
        Some(info) => println!("It is {}.", standing(&info)),
        None => println!(
            "No ledger holds it yet, or a later edit has replaced it. See `trellis trust status`."
        ),
    }
    Ok(ExitCode::FAILURE)
}

/// An opponent may have sent the motion first, with signatures that it can take back. The ledger must get ours too.
async fn send_signatures(node: &Client, situation: &Situation, mut signed: SignedEdit) {
    signed.drop_strays(&situation.roster);
    if let Err(error) = node.submit_edit(&signed).await {
        println!(
            "A ledger has taken this motion already. The node did not take these signatures: {error}"
        );
    }
}

/// How the edit stands once that is clear, or else when the time is up.
async fn outcome(node: &Client, edit: &Edit, wait: Duration) -> Result<Option<EditInfo>> {
    let (id, began) = (edit.id(), Instant::now());
    loop {
        let edits = match node.edits().await {
            Ok(edits) => edits,
            Err(error) if error.may_retry() && began.elapsed() < wait => {
                tokio::time::sleep(POLL).await;
                continue;
            }
            Err(error) => return Err(error.into()),
        };
        let is_clear = match edits.find(&id) {
            Some(info) => matches!(
                info.state,
                EditState::Enacted | EditState::Lapsed | EditState::Refused
            ),
            None => edits.next_serial(&edit.firm) > edit.serial,
        };
        if is_clear || began.elapsed() >= wait {
            return Ok(edits.find(&id).cloned());
        }
        tokio::time::sleep(POLL).await;
    }
}
