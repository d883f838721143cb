//! The `trellis-lab` program.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use trellis_lab::{behind, capacity, hosts, local, node, report};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Puts a Trellis network under load and faults, and checks that it kept its promises.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a workload on a network of processes on this machine, check the record, and write DIR/report.json
    Run(local::Arguments),
    /// Likewise, after a long history that one validator lacks, and time how it catches up
    CatchUp {
        #[command(flatten)]
        run: local::Arguments,
        #[command(flatten)]
        behind: behind::Behind,
    },
    /// Send a workload's valid payments, all signed beforehand, to find the highest rate and what a payment costs
    Capacity(capacity::Arguments),
    #[command(flatten)]
    Hosts(hosts::Command),
    /// One node of a run
    #[command(hide = true)]
    Node(node::Arguments),
    Sim(trellis_lab::sim::Args),
}

fn run(cli: Cli) -> anyhow::Result<ExitCode> {
    match cli.command {
        Command::Run(arguments) => local::run(arguments, None),
        Command::CatchUp { run, behind } => local::run(run, Some(behind)),
        Command::Capacity(arguments) => capacity::run(arguments),
        Command::Hosts(command) => hosts::run(command),
        Command::Node(arguments) => node::run(arguments),
        Command::Sim(args) => trellis_lab::sim::run(args),
    }
}

fn main() -> ExitCode {
    report::exit_code(Cli::try_parse().map_or_else(|error| error.exit(), run))
}
