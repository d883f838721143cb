//! `trellis wallet`: named keys, and payments in amounts as people write them.

mod cosign;
mod draft;
mod home;
mod pay;
mod read;
mod receipt;
mod reply;
mod void_plans;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;
use trellis_client::api::Address;
use trellis_ledger::Hash;

pub use home::{Connection, Home, Settings};
pub use pay::{PayArgs, issue};
pub use reply::Reply;

use crate::remote::{Access, block_on};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The folder of keys, settings and records [default: ~/.trellis]
    #[arg(long, env = "TRELLIS_HOME", global = true)]
    home: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Choose the network, the nodes to ask, and whose quorum set to rely on
    Connect {
        /// The nodes' APIs, in the order in which to try them. At least one must keep indexes
        #[arg(required = true, value_name = "URL")]
        nodes: Vec<String>,
        /// The hash of the genesis, from someone you trust
        #[arg(long, value_name = "HASH")]
        network: Hash,
        /// Receipts must satisfy this firm's quorum set
        #[arg(long)]
        firm: String,
    },
    /// Make a key, and print its address
    New {
        name: String,
        /// Lock it with a passphrase, which is asked for unless TRELLIS_PASSPHRASE is set
        #[arg(long)]
        passphrase: bool,
    },
    /// Name an address that takes several keys to spend from, and print it
    Joint {
        name: String,
        /// As in "2 of (KEY, KEY, KEY)", with addresses, or names of keys in this wallet
        keys: String,
    },
    /// List the keys and their addresses
    List,
    /// Show what a key or an address holds
    Balance { owner: String },
    /// Show the payments of a key or an address, newest first
    History(read::HistoryArgs),
    /// Pay, and wait for the final answer
    Pay(pay::PayArgs),
    /// Create money, as its issuer
    Issue(pay::PayArgs),
    /// Destroy money that its issuer holds
    Redeem(pay::RedeemArgs),
    /// Stop an address from spending a freezable asset, as its issuer
    Freeze(pay::FreezeArgs),
    /// Let a frozen address spend again
    Thaw(pay::FreezeArgs),
    /// Go on paying from a key that has made payments which this wallet has no record of. Their idempotency keys would pay again
    Resume {
        /// The name of your key
        name: String,
    },
    /// List the addresses that an asset's issuer has frozen
    Frozen { asset: String },
    /// Write a payment to a file, for several keys to sign
    #[command(subcommand)]
    Draft(draft::Command),
    /// Show a draft, and add a signature to it, with no network
    Sign(cosign::SignArgs),
    /// Send a draft that has all its signatures, and wait for the final answer
    Send(cosign::SendArgs),
    /// Fetch and check the proof of a payment, and write it to a file
    Receipt(receipt::ReceiptArgs),
    /// Check a receipt, offline
    Verify(receipt::VerifyArgs),
}

pub fn run(args: Args) -> Result<ExitCode> {
    let default = || std::env::home_dir().map(|home| home.join(".trellis"));
    let home = Home::new(
        args.home
            .or_else(default)
            .context("you have no home folder; pass --home")?,
        args.access,
    )
    .heeding_trellis_node();
    let reply = block_on(answer(&home, args.command))?;
    if args.json {
        println!("{:#}", reply.json)
    } else {
        println!("{}", reply.text)
    }
    Ok(if reply.holds {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

async fn answer(home: &Home, command: Command) -> Result<Reply> {
    let entry = |name: &str, address: Address| json!({ "name": name, "address": address });
    match command {
        Command::Connect {
            nodes,
            network,
            firm,
        } => {
            let settings = Settings {
                network,
                firm,
                nodes,
            };
            let name = home.connect_anew(&settings).await?;
            Reply::new(
                format!("Connected to {name}, relying on {}.", settings.firm),
                settings,
            )
        }
        Command::New { name, passphrase } => {
            let address = home.keyring().create(&name, passphrase)?;
            Reply::new(address.to_string(), entry(&name, address))
        }
        Command::Joint { name, keys } => {
            let address = draft::name_joint_address(home, &name, &keys)?;
            Reply::new(address.to_string(), entry(&name, address))
        }
        Command::List => {
            let keys = home.keyring().list()?;
            let lines: Vec<String> = keys
                .iter()
                .map(|(name, address)| format!("{name:<12} {address}"))
                .collect();
            Reply::new(
                lines.join("\n"),
                keys.iter()
                    .map(|(name, address)| entry(name, *address))
                    .collect::<Vec<_>>(),
            )
        }
        Command::Balance { owner } => read::balance(home, &owner).await,
        Command::History(args) => read::history(home, &args).await,
        Command::Pay(args) => pay::pay(home, &args).await,
        Command::Issue(args) => issue(home, &args).await,
        Command::Redeem(args) => pay::redeem(home, &args).await,
        Command::Freeze(args) => pay::freeze(home, &args, true).await,
        Command::Thaw(args) => pay::freeze(home, &args, false).await,
        Command::Resume { name } => pay::resume(home, &name).await,
        Command::Frozen { asset } => read::frozen(home, &asset).await,
        Command::Draft(command) => draft::run(home, &command).await,
        Command::Sign(args) => cosign::sign(home, &args),
        Command::Send(args) => cosign::send(home, &args).await,
        Command::Receipt(args) => receipt::fetch(home, &args).await,
        Command::Verify(args) => receipt::verify(home, &args).await,
    }
}
