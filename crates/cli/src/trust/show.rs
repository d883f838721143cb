//! `trellis trust show`: the trust map, on a node's word or verified from the genesis.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use trellis_client::api::TrustMapReply;
use trellis_client::{Client, restarts};
use trellis_ledger::trust::{Follower, Role, Roster};

use super::stellarbeat;
use crate::founding::GenesisFile;
use crate::remote::Remote;

/// How long it looks for seals that prove a ledger.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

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
    /// With --genesis: a folder in which restarts of the network are installed
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    restarts_in: PathBuf,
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
        let mut follower = Follower::from_genesis(&GenesisFile::read(genesis)?.genesis, firm);
        follower.restarts = restarts::installed(&args.restarts_in, &follower.network)?;
        verify(&node, follower, as_of, &roster).await?;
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

async fn verify(node: &Client, mut follower: Follower, until: u64, shown: &Roster) -> Result<()> {
    ensure!(
        shown.map().firm(&follower.firm).is_some(),
        "that trust map has no firm called {:?}; rely on a firm that is in it",
        follower.firm
    );
    node.follow_trust_map(&mut follower, until).await?;
    ensure!(
        follower.roster.hash() == shown.hash(),
        "the node's map does not follow from this genesis; ask another node"
    );
    // The last change is proved already. For any later ledger, only its header shows that the node has left no change out.
    if follower.sequence < until {
        prove_unchanged(node, &follower, until).await?;
    }
    Ok(())
}

/// A node that caught up holds seals on only some ledgers. Those on a later one prove this one too, through the headers between.
async fn prove_unchanged(node: &Client, follower: &Follower, ledger: u64) -> Result<()> {
    let (began, mut sequence, mut parent) = (Instant::now(), ledger, None);
    while began.elapsed() < PATIENCE {
        let sealed = node.seals(sequence).await?;
        let follows = match parent {
            None => sealed.header.trust_map == follower.roster.hash(),
            Some(parent) => sealed.header.parent == parent,
        };
        ensure!(
            follows && sealed.header.sequence == sequence,
            "the node's map is not the one that ledger {ledger} left; ask another node"
        );
        if follower.is_convinced_by(&sealed.header, &sealed.seals) {
            return Ok(());
        } else if sequence < sealed.as_of {
            (sequence, parent) = (sequence + 1, Some(sealed.header.hash()));
        } else {
            tokio::time::sleep(POLL).await;
        }
    }
    bail!("the node has too few seals to prove ledger {ledger}; ask another node")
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
