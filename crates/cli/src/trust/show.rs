//! `trellis trust show`: the trust map, on a node's word or verified from the genesis.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use trellis_client::Client;
use trellis_client::api::TrustMapReply;
use trellis_ledger::trust::{Follower, Role, Roster};

use super::{Remote, stellarbeat};
use crate::founding::GenesisFile;

#[derive(clap::Args)]
pub struct Args {
    /// The map that this ledger left [default: the latest]
    #[arg(long, value_name = "N")]
    ledger: Option<u64>,
    /// Take nothing on the node's word: verify each change of the map since this genesis
    #[arg(long, value_name = "FILE", requires = "firm")]
    genesis: Option<PathBuf>,
    /// The founding firm whose quorum set must have sealed each change
    #[arg(long, requires = "genesis")]
    firm: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Print the validators as stellarbeat JSON, which `trust check` and other tools read
    #[arg(long, conflicts_with = "json")]
    stellarbeat: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: &Args) -> Result<ExitCode> {
    let node = args.remote.client()?;
    let as_of = if let Some(ledger) = args.ledger {
        ledger
    } else {
        node.latest_ledger().await?.header.sequence
    };
    let map = node.trust_map_after(as_of).await?;
    map.check()
        .context("the node gave an ill-formed trust map")?;
    let roster = Roster::new(map);
    if let Some((genesis, firm)) = args.genesis.as_ref().zip(args.firm.as_ref()) {
        verify(&node, genesis, firm, as_of, &roster).await?;
    }
    if args.stellarbeat {
        println!(
            "{}",
            serde_json::to_string_pretty(&stellarbeat::of_roster(&roster))?
        );
    } else if args.json {
        let reply = TrustMapReply {
            as_of,
            hash: roster.hash(),
            map: roster.map().clone(),
        };
        println!("{}", serde_json::to_string_pretty(&reply)?);
    } else {
        let source = if args.genesis.is_some() {
            "verified from the genesis"
        } else {
            "on the node's word"
        };
        println!(
            "Ledger {as_of} left the trust map {}, {source}.",
            roster.hash()
        );
        print_firms(&roster);
    }
    Ok(ExitCode::SUCCESS)
}

async fn verify(
    node: &Client,
    genesis: &Path,
    firm: &str,
    until: u64,
    shown: &Roster,
) -> Result<()> {
    ensure!(
        shown.map().firm(firm).is_some(),
        "that trust map has no firm called {firm:?}; rely on a firm that is in it"
    );
    let mut follower = Follower::from_genesis(&GenesisFile::read(genesis)?.genesis, firm);
    node.follow_trust_map(&mut follower, until).await?;
    ensure!(
        follower.roster.hash() == shown.hash(),
        "the node's map does not follow from this genesis; ask another node"
    );
    Ok(())
}

fn print_firms(roster: &Roster) {
    for firm in &roster.map().firms {
        println!(
            "\n{} relies on {}\n  {:<24} {}",
            firm.name, firm.trusts, "admin", firm.admin
        );
        for node in &firm.nodes {
            let role = if node.role == Role::Watcher {
                " (watcher)"
            } else {
                ""
            };
            println!(
                "  {:<24} {} at {}",
                format!("{}{role}", node.name),
                node.key,
                node.address.escape_debug()
            );
        }
    }
}
