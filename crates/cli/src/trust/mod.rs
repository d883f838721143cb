//! `trellis trust`: analysing a network's quorum sets.

mod check;
mod network;
mod stellarbeat;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Find who could split a network, and who could halt it
    Check(check::Args),
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Check(args) => check::run(&args),
    }
}
