//! `trellis firm`: a firm's keys, and the public file by which it takes part in a founding.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use trellis_ledger::trust::{Firm, Member, NamedQuorumSet, Node, Role, TrustMap};
use trellis_ledger::{PublicKey, SecretKey};
use trellis_node::key_file;

use crate::files;

#[derive(clap::Args)]
pub struct Args {
    /// Small letters, digits and hyphens
    name: String,
    /// Where peers reach a validator. They are named FIRM-1, FIRM-2 and so on
    #[arg(long = "validator", value_name = "HOST:PORT", required = true)]
    validators: Vec<String>,
    /// Where peers reach a watcher. They are named FIRM-w1, FIRM-w2 and so on
    #[arg(long = "watcher", value_name = "HOST:PORT")]
    watchers: Vec<String>,
    /// The firms that this one relies on, usually itself among them
    #[arg(long, value_name = "FIRM,...", value_delimiter = ',', required = true)]
    trust: Vec<String>,
    /// How many of those must agree
    #[arg(long)]
    need: u32,
    /// The public half of an admin key that is kept offline. Without this, the key is DIR/admin.key
    #[arg(long, value_name = "KEY")]
    admin: Option<PublicKey>,
    /// Where the keys and the public file go. Keys that are there already are used again
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    // A trial with throw-away keys, so that a mistake in the arguments leaves no files.
    let trial = args.entry(|_| Ok(key_file::generate()))?;
    let own_name_only = NamedQuorumSet {
        need: 1,
        members: vec![Member::Firm(args.name.clone())],
    };
    TrustMap {
        firms: vec![Firm {
            trusts: own_name_only,
            ..trial
        }],
    }
    .check()?;
    ensure!(
        (1..=args.trust.len()).contains(&(args.need as usize)),
        "--need must be from 1 to the number of firms in --trust"
    );

    let firm = args.entry(|file| key_at(&args.dir.join(file)))?;
    let path = args.dir.join(format!("{}.firm.json", args.name));
    files::write_json(&path, &firm)?;
    for node in &firm.nodes {
        println!(
            "{} at {} has its key in {}",
            node.name,
            node.address,
            args.dir.join(&node.name).display()
        );
    }
    println!(
        "Send {} to the other firms. It holds no secret; the .key files do.",
        path.display()
    );
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn entry(&self, key: impl Fn(&str) -> Result<SecretKey>) -> Result<Firm> {
        let mut nodes = Vec::new();
        for (role, mark, addresses) in [
            (Role::Validator, "", &self.validators),
            (Role::Watcher, "w", &self.watchers),
        ] {
            for (number, address) in (1..).zip(addresses) {
                let name = format!("{}-{mark}{number}", self.name);
                nodes.push(Node::new(
                    &self.name,
                    &name,
                    role,
                    address,
                    &key(&format!("{name}/node.key"))?,
                ));
            }
        }
        let admin = self
            .admin
            .map_or_else(|| key("admin.key").map(|key| key.public()), Ok)?;
        Ok(Firm {
            name: self.name.clone(),
            admin: admin.needing_a_secret()?,
            trusts: NamedQuorumSet::of_firms(self.need, &self.trust),
            nodes,
        })
    }
}

/// The key in that file, which is made if it is not there.
pub fn key_at(path: &Path) -> Result<SecretKey> {
    if !path.exists() {
        files::make_folder(path.parent().context("a key file needs a folder")?)?;
        key_file::write(path, &key_file::generate())?;
    }
    Ok(key_file::read(path)?)
}
