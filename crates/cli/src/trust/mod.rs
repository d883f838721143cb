//! `trellis trust`: analysing quorum sets, and reading and editing a running network's trust map.

mod amendment;
mod check;
mod draft;
pub mod expression;
mod network;
mod offline;
mod plan;
mod propose;
mod proved;
mod show;
mod status;
mod stellarbeat;

use std::process::ExitCode;

use anyhow::Result;

use crate::remote::block_on;

pub use draft::describe;
pub use status::standing;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Find who could split a network, and who could halt it
    Check(check::Args),
    /// Show the trust map in force, or at a past ledger
    Show(show::Args),
    /// Find out whether an edit would be accepted, and change nothing
    Plan(plan::Args),
    /// Send an edit to the network, and wait for the outcome
    Propose(propose::Args),
    /// Show each firm's latest edit, and why any is refused
    Status(status::Args),
    /// Add a signature to an edit's file, with no network
    Sign(offline::SignArgs),
    /// Describe a node for --put-node, on the machine that holds its key
    NodeEntry(offline::NodeEntryArgs),
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Check(args) => check::run(&args),
        Command::Show(args) => block_on(show::run(&args)),
        Command::Plan(args) => block_on(plan::run(&args)),
        Command::Propose(args) => block_on(propose::run(&args)),
        Command::Status(args) => block_on(status::run(&args)),
        Command::Sign(args) => offline::sign(&args),
        Command::NodeEntry(args) => offline::node_entry(&args),
    }
}
