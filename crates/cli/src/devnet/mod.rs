//! `trellis devnet`: a whole network of real processes on this machine, to try things on.
//!
//! ```text
//! lock            held while the devnet runs
//! devnet.json     its nodes and their APIs; written last, so it marks a finished founding
//! genesis.json
//! wallet/         a wallet's folder, with funded keys
//! admin/FIRM.key
//! nodes/NAME/     as `trellis init` leaves it, with the node's `log`, its `pid` while it runs,
//!                 and `stopped` while it is meant not to
//! gateways/NAME/  the same, as `trellis gateway init` leaves it
//! ```

mod control;
mod founding;
mod gateways;
mod layout;
mod rail;
mod supervisor;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use trellis_client::Client;

use self::gateways::Extras;
use self::layout::{Devnet, POLL};
use self::supervisor::Supervisor;
use crate::remote::block_on;
use crate::wallet::{self, PayArgs};

const START_TIME: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    control: Option<control::Command>,
    /// Where it keeps everything. Started again, it continues the same ledger
    #[arg(long, default_value = "devnet", global = true)]
    dir: PathBuf,
    /// The firms and whom they trust, as in networks/ [default: ten firms with 15 nodes]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Stop this long after the first payment is confirmed, instead of at Ctrl-C
    #[arg(long = "for", value_name = "SECONDS")]
    run_for: Option<u64>,
    /// The first of the ports that a new devnet takes, two for each node [default: free ones from 7500 up]
    #[arg(long)]
    port: Option<u16>,
    /// Give a new devnet's first three firms gateways, on six more ports [default: only without --network]
    #[arg(long)]
    gateways: bool,
    /// Also give its fourth firm a gateway, as only the rail of the example core ledger, which needs python3
    #[arg(long)]
    rail: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(command) = args.control {
        return block_on(control::run(&Devnet::load(&args.dir)?, command));
    }
    let _lock = layout::lock(&args.dir)?;
    let extras = match (args.rail, args.gateways || args.network.is_none()) {
        (true, _) => Extras::Rail,
        (false, true) => Extras::Gateways,
        (false, false) => Extras::None,
    };
    let devnet = founding::load_or_found(&args.dir, args.network.as_deref(), args.port, extras)?;
    // Setting gateways up posts ledgers, which takes a runtime with several threads.
    tokio::runtime::Runtime::new()?.block_on(async {
        let (mut interrupt, mut terminate) = (
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        );
        println!(
            "Starting {} nodes in {}",
            devnet.nodes.len(),
            args.dir.display()
        );
        let mut supervisor = Supervisor::start(&devnet)?;
        let ended = tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            ended = serve(&devnet, &mut supervisor, args.run_for) => ended,
        };
        drop(supervisor);
        println!("Stopped every node. Start the devnet again to continue its ledger.");
        ended.map(|()| ExitCode::SUCCESS)
    })
}

async fn serve(
    devnet: &Devnet,
    supervisor: &mut Supervisor<'_>,
    run_for: Option<u64>,
) -> Result<()> {
    let start = async {
        first_payment(devnet).await?;
        gateways::open_accounts(devnet).await
    };
    tokio::select! {
        paid = tokio::time::timeout(START_TIME, start) => {
            paid.context("the devnet confirmed no payment in time; see the logs in its folder")??;
        }
        died = supervisor.until_a_node_dies() => anyhow::bail!("{}", died?),
    }
    gateways::suggest(devnet);
    rail::suggest(devnet);
    suggest(devnet);
    let mut time_is_up = std::pin::pin!(tokio::time::sleep(
        run_for.map_or(Duration::MAX, Duration::from_secs)
    ));
    loop {
        tokio::select! {
            () = &mut time_is_up => return Ok(()),
            died = supervisor.until_a_node_dies() => println!("{}", died?),
        }
    }
}

async fn first_payment(devnet: &Devnet) -> Result<()> {
    for node in &devnet.nodes {
        let client = Client::new(&node.api)?;
        while !client
            .node_status()
            .await
            .is_ok_and(|status| status.serving)
        {
            tokio::time::sleep(POLL).await;
        }
    }
    // Issued money, so that this works whatever has been done with the wallets' balances.
    let key = format!("--idempotency-key=start-{}", rand::random::<u64>());
    let reply = wallet::issue(
        &devnet.wallet(),
        &PayArgs::parse_from(["", "mint", "alice", "1.00", "USD", &key]),
    )
    .await?;
    ensure!(reply.holds, "the first payment failed: {}", reply.text);
    println!("{}", reply.text);
    Ok(())
}

fn suggest(devnet: &Devnet) {
    let program = std::env::args().next().unwrap_or_else(|| "trellis".into());
    let (dir, first) = (devnet.dir.display(), &devnet.nodes[0]);
    let other = devnet
        .nodes
        .iter()
        .find(|node| node.firm != first.firm)
        .unwrap_or(first);
    let at = if devnet.dir.as_os_str() == "devnet" {
        String::new()
    } else {
        format!(" --dir {dir}")
    };
    println!(
        "
Open the console at {api}, or try these in another terminal:

  export TRELLIS_HOME={dir}/wallet
  {program} wallet pay alice bob 12.50 USD
  {program} wallet history bob
  {program} devnet list{at}
  {program} devnet stop {firm}{at}     # a firm or a node; `start` brings it back
  {program} status {api}

Ctrl-C stops the devnet.",
        api = first.api,
        firm = other.firm,
    );
}
