//! `trellis trust status`: each firm's latest edit, as one node sees it.

use std::process::ExitCode;

use anyhow::Result;
use trellis_client::api::{EditInfo, EditState};

use super::draft::describe;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    /// Only this firm's
    #[arg(long)]
    firm: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let mut list = args.remote.client()?.edits().await?;
    list.edits.retain(|info| {
        args.firm
            .as_ref()
            .is_none_or(|firm| *firm == info.edit.firm)
    });
    if args.json {
        println!("{}", serde_json::to_string_pretty(&list)?);
    } else if list.edits.is_empty() {
        println!("There has been no edit up to ledger {}.", list.as_of);
    } else {
        list.edits
            .iter()
            .for_each(|info| println!("{}\n  {}", describe(&info.edit), standing(info)));
    }
    Ok(ExitCode::SUCCESS)
}

pub fn standing(
    EditInfo {
        state,
        taken_in,
        enacted_in,
        endorsers,
        reason,
        rate_limited,
        ..
    }: &EditInfo,
) -> String {
    let pending = format!(
        "pending since ledger {taken_in}, with {} endorsements",
        endorsers.len()
    );
    match (state, enacted_in, reason) {
        (_, Some(ledger), _) => format!("in force since ledger {ledger}"),
        (EditState::Lapsed, _, Some(reason)) => format!("lapsed, having been refused: {reason}"),
        (EditState::Lapsed, _, None) => "lapsed".into(),
        (_, _, Some(reason)) => format!("{pending}; this node refuses it: {reason}"),
        (EditState::Endorsed, ..) if *rate_limited => {
            format!("{pending}; its firm has made many edits lately, so it waits up to a minute")
        }
        (EditState::Endorsed, ..) => format!("{pending}; it passed this node's check"),
        (EditState::Undecided, ..) => {
            format!("{pending}; this node could not show in time that it is safe")
        }
        _ => format!("{pending}; this node is checking it"),
    }
}
