//! The `trellis` program. Each command lives in a module of its own, with a `Command` to parse and a `run`.
//!
//! Exit codes: 0 when what was asked holds or was done, 1 when it does not hold, 2 for bad input.

mod trust;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(
    name = "trellis",
    version,
    about = "A payment ledger run jointly by firms that do not fully trust each other"
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Analyse and edit whom the firms trust
    #[command(subcommand)]
    Trust(trust::Command),
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Trust(command) => trust::run(command),
    }
}

fn main() -> ExitCode {
    Arguments::try_parse().map_or_else(|usage| usage.exit(), |arguments| run(arguments.command)).unwrap_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        },
    )
}
