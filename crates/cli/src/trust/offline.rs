//! The steps that need a private key, and so must work on a machine with no network.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use trellis_ledger::trust::{Node, Role};
use trellis_node::key_file;

use super::draft::{describe, read_edit};
use crate::files;
use crate::signer::Signer;

#[derive(clap::Args)]
pub struct SignArgs {
    /// The file that `trust plan --out` wrote. The signature is added to it
    edit: PathBuf,
    /// An admin's or an issuer's key. Without it, the edit is only shown
    #[arg(long, value_name = "FILE")]
    key: Option<String>,
}

#[derive(clap::Args)]
pub struct NodeEntryArgs {
    /// The node's name. If its firm has a node of that name, this one replaces it
    name: String,
    #[arg(long)]
    firm: String,
    /// Where peers reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The node's key, which signs to show that it is held
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// It follows the ledger, and does not vote
    #[arg(long)]
    watcher: bool,
    #[arg(long, value_name = "FILE", default_value = "node-entry.json")]
    out: PathBuf,
}

pub fn sign(args: &SignArgs) -> Result<ExitCode> {
    let mut signed = read_edit(&args.edit)?;
    println!(
        "{}\nIts id is {}.",
        describe(&signed.edit),
        signed.edit.id()
    );
    if let Some(place) = &args.key {
        signed = Signer::open(place)?.approve(signed)?;
        files::rewrite_json(&args.edit, &signed)?;
    }
    signed
        .approvals
        .iter()
        .for_each(|approval| println!("It has a signature under the key {}.", approval.signer));
    Ok(ExitCode::SUCCESS)
}

pub fn node_entry(args: &NodeEntryArgs) -> Result<ExitCode> {
    let role = if args.watcher {
        Role::Watcher
    } else {
        Role::Validator
    };
    files::write_json(
        &args.out,
        &Node::new(
            &args.firm,
            &args.name,
            role,
            &args.address,
            &key_file::read(&args.key)?,
        ),
    )?;
    println!(
        "Wrote {}. It holds no secret; give it to `trust propose --put-node`.",
        args.out.display()
    );
    Ok(ExitCode::SUCCESS)
}
