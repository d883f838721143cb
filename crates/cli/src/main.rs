//! The `trellis` program. Each command lives in a module of its own, with a `Command` to parse and a `run`.
//!
//! Exit codes: 0 when what was asked holds or was done, 1 when it does not hold, 2 for bad input.

mod account;
mod archive;
mod audit;
mod clock;
mod devnet;
mod files;
mod founding;
mod gateway;
mod key;
mod key_set;
mod keyring;
mod node;
mod recover;
mod remote;
mod signer;
mod status;
mod trust;
mod wallet;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use trellis_client::ClientError;
use trellis_client::wallet::WalletError;
use trellis_gateway::{ApiError, SetupError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Run a whole network on this machine, with funded wallets
    Devnet(devnet::Args),
    /// Keep keys, pay, and check receipts
    Wallet(wallet::Args),
    /// Open a settlement account, replace its key, or show accounts
    #[command(subcommand)]
    Account(account::Command),
    /// Run a validator or a watcher
    Node(node::Args),
    /// Run a firm's gateway: customers, payments and remittances behind a REST API
    Gateway(gateway::Args),
    /// Show whether a node is in sync, whom it hears, and whom it is waiting for
    Status(status::Args),
    /// Replay a node's history from the genesis, check everything, and name the first thing wrong
    Audit(audit::Args),
    /// Rebuild a node, or get an old receipt, from an archive alone
    #[command(subcommand)]
    Archive(archive::Command),
    /// Founding, step 1: make a firm's keys and its public file
    Firm(founding::firm::Args),
    /// Founding, step 2: assemble the genesis from all firms' public files, if it is safe
    Genesis(founding::genesis::Args),
    /// Founding, step 3: set up one of the genesis' nodes, once
    Init(founding::init::InitArgs),
    /// Set up a node for a network that is already running
    Join(founding::init::JoinArgs),
    /// Make or show the key of a node or an admin
    #[command(subcommand)]
    Key(key::Command),
    /// Analyse and edit whom the firms trust, and amend the charter and the assets
    #[command(subcommand)]
    Trust(Box<trust::Command>),
    /// Restart a network that has lost its quorum for good
    #[command(subcommand)]
    Recover(recover::Command),
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Devnet(args) => devnet::run(args),
        Command::Wallet(args) => wallet::run(args),
        Command::Account(command) => account::run(command),
        Command::Node(args) => node::run(&args),
        Command::Gateway(args) => gateway::run(args),
        Command::Status(args) => status::run(&args),
        Command::Audit(args) => audit::run(&args),
        Command::Archive(command) => archive::run(command),
        Command::Firm(args) => founding::firm::run(&args),
        Command::Genesis(args) => founding::genesis::run(&args),
        Command::Init(args) => founding::init::init(&args),
        Command::Join(args) => founding::init::join(args),
        Command::Key(command) => key::run(command),
        Command::Trust(command) => trust::run(*command),
        Command::Recover(command) => recover::run(command),
    }
}

/// `println!` panics once its reader has gone, as after `| head`. Ending as SIGPIPE would is what a shell expects.
/// That signal itself must stay ignored, or a peer that hangs up could kill a node.
fn end_quietly_on_a_closed_pipe() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(text) if text.starts_with("failed printing to stdout: Broken pipe") => {
            std::process::exit(141)
        }
        _ => report(panic),
    }));
}

/// The error and its causes. Many errors quote their cause, so that they make sense in a log, and it is not said again.
fn explain(error: &anyhow::Error) -> String {
    let add = |said: String, cause: String| {
        if said.contains(&cause) {
            said
        } else {
            format!("{said}: {cause}")
        }
    };
    error
        .chain()
        .map(ToString::to_string)
        .reduce(add)
        .unwrap_or_default()
}

fn main() -> ExitCode {
    end_quietly_on_a_closed_pipe();
    run(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {}", explain(&error));
        // A node or a database that is down or behind is no fault of the input.
        let may_pass = |cause: &(dyn std::error::Error + 'static)| match cause.downcast_ref() {
            Some(WalletError::Node(error)) => error.may_retry(),
            _ => {
                cause.downcast_ref().is_some_and(ClientError::may_retry)
                    || cause.downcast_ref().is_some_and(SetupError::may_pass)
                    || cause.downcast_ref().is_some_and(|it: &ApiError| it.retry)
            }
        };
        ExitCode::from(if error.chain().any(may_pass) { 1 } else { 2 })
    })
}
