//! Looking at a running devnet, and stopping and starting its nodes. Marks in its folder tell the supervisor.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use trellis_client::Client;

use super::layout::{self, DevNode, Devnet, POLL};
use crate::files;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each node, its API and how far it is
    List,
    /// Stop nodes, gateways or whole firms
    Stop {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Start them again
    Start {
        #[arg(required = true)]
        names: Vec<String>,
    },
}

pub async fn run(devnet: &Devnet, command: Command) -> Result<ExitCode> {
    ensure!(
        layout::lock(&devnet.dir).is_err(),
        "the devnet in {} is not running; start it first",
        devnet.dir.display()
    );
    match command {
        Command::List => list(devnet).await?,
        Command::Stop { names } => set_running(devnet, &names, false).await?,
        Command::Start { names } => set_running(devnet, &names, true).await?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn list(devnet: &Devnet) -> Result<()> {
    for node in &devnet.nodes {
        let state = match Client::new(&node.api)?.node_status().await {
            Ok(status) => format!("{:?} at ledger {}", status.stage, status.applied).to_lowercase(),
            Err(_) if devnet.file(node, "stopped").exists() => "stopped".into(),
            Err(_) => "not answering".into(),
        };
        println!("{:<12} {:<24} {state}", node.name, node.api);
    }
    for gateway in devnet.gateways.iter().chain(&devnet.core) {
        let is_running = devnet.file(gateway, "pid").exists();
        let state = if is_running { "running" } else { "stopped" };
        println!("{:<12} {:<24} {state}", gateway.name, gateway.api);
    }
    Ok(())
}

async fn set_running(devnet: &Devnet, names: &[String], running: bool) -> Result<()> {
    let is_called = |node: &DevNode, name: &String| node.name == *name || node.firm == *name;
    for name in names {
        let is_known = devnet.processes().any(|node| is_called(node, name));
        ensure!(
            is_known,
            "the devnet has no node or firm called {name}; see `trellis devnet list`"
        );
    }
    let chosen: Vec<&DevNode> = devnet
        .processes()
        .filter(|node| names.iter().any(|name| is_called(node, name)))
        .collect();
    for mark in chosen.iter().map(|node| devnet.file(node, "stopped")) {
        if !running {
            files::write_text(&mark, "")?;
        } else if mark.exists() {
            std::fs::remove_file(mark)?;
        }
    }
    let began = Instant::now();
    for node in chosen {
        while devnet.file(node, "pid").exists() != running {
            ensure!(
                began.elapsed() < PATIENCE,
                "{} did not obey; see {}",
                node.name,
                devnet.file(node, "log").display()
            );
            tokio::time::sleep(POLL / 4).await;
        }
        println!(
            "{} {}",
            if running { "started" } else { "stopped" },
            node.name
        );
    }
    Ok(())
}
