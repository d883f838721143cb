//! The `trellis-lab` program.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use trellis_lab::{node, report};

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
    /// One node of a run
    #[command(hide = true)]
    Node(node::Arguments),
    Sim(trellis_lab::sim::Args),
}

fn run(cli: Cli) -> anyhow::Result<ExitCode> {
    match cli.command {
        Command::Node(arguments) => node::run(arguments),
        Command::Sim(args) => trellis_lab::sim::run(args),
    }
}

fn main() -> ExitCode {
    report::exit_code(Cli::try_parse().map_or_else(|error| error.exit(), run))
}
