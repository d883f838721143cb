//! `trellis init` and `trellis join`: the two ways in which a node's folder comes to be.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, ensure};
use trellis_ledger::Hash;
use trellis_node::{DataFolder, NodeConfig, key_file};
use trellis_store::{Folder, write_genesis};

use super::GenesisFile;
use super::firm::key_at;
use super::genesis::SafetyCheck;

pub const CONFIG: &str = "node.toml";
const MAX_SEEDS: usize = 8;

#[derive(clap::Args)]
pub struct InitArgs {
    /// The node's folder, which holds its node.key
    dir: PathBuf,
    #[arg(long, default_value = "genesis.json")]
    genesis: PathBuf,
    #[command(flatten)]
    setup: Setup,
    #[command(flatten)]
    check: SafetyCheck,
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// The node's folder. A node.key is made there if it has none
    dir: PathBuf,
    /// The hash of the genesis, from someone you trust
    #[arg(long, value_name = "HASH")]
    network: Hash,
    /// Where a running node takes peers' connections
    #[arg(long = "seed", value_name = "HOST:PORT", required = true)]
    seeds: Vec<String>,
    #[command(flatten)]
    setup: Setup,
}

#[derive(clap::Args)]
pub struct Setup {
    /// Where clients connect [default: 127.0.0.1:7500]
    #[arg(long, value_name = "IP:PORT")]
    pub api: Option<SocketAddr>,
    /// Where peers connect [default: the node's address in the trust map]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Keep indexes even as a validator, so that wallets can use this node alone
    #[arg(long)]
    pub indexes: bool,
}

impl Setup {
    pub fn config(&self, network: Hash) -> NodeConfig {
        let mut config = NodeConfig::new(network);
        config.api.listen = self.api.unwrap_or(config.api.listen);
        config.api.indexes = self.indexes.then_some(true);
        config.links.listen = self.listen;
        config
    }
}

pub fn init(args: &InitArgs) -> Result<ExitCode> {
    let file = GenesisFile::read(&args.genesis)?;
    let config = args.setup.config(file.genesis.hash());
    let key = key_file::read(&args.dir.join(&config.key_file))?.public();
    let mut nodes = file.genesis.map.firms.iter().flat_map(|firm| &firm.nodes);
    ensure!(
        nodes.any(|node| node.key == key),
        "the key in {} is not in this genesis; a later node uses `trellis join`",
        args.dir.display()
    );
    if !args.check.passes(&file) {
        return Ok(ExitCode::FAILURE);
    }
    found(&args.dir, &config, &file)?;
    println!(
        "Founded a node of network {}.\nStart it: trellis node {}",
        config.network,
        args.dir.join(CONFIG).display()
    );
    Ok(ExitCode::SUCCESS)
}

/// Gives `dir` its configuration, and a data folder whose vote journal says that its key has never voted.
pub fn found(dir: &Path, config: &NodeConfig, file: &GenesisFile) -> Result<()> {
    // The configuration outlasts a lost data disk, and that is just when a new journal would be a lie.
    ensure!(
        !dir.join(CONFIG).exists(),
        "{} is set up already, and `init` is only for a network's founding; even after losing its data, just start the node",
        dir.display()
    );
    let staged = tempfile::tempdir_in(dir)?;
    write_genesis(
        Arc::new(Folder::new(staged.path())?),
        &file.genesis,
        &file.output_bytes()?,
    )?;
    let owner = key_file::read(&dir.join(&config.key_file))?.public();
    DataFolder::init(
        &dir.join(&config.data),
        config.network,
        owner,
        staged.path(),
    )?;
    // A node that loses its data loses the trust map with it, and must still know whom to ask.
    let mut config = config.clone();
    let firsts = file
        .genesis
        .map
        .firms
        .iter()
        .filter_map(|firm| firm.validators().next());
    config.links.seeds = firsts
        .map(|node| node.address.clone())
        .take(MAX_SEEDS)
        .collect();
    Ok(config.save(&dir.join(CONFIG))?)
}

pub fn join(args: JoinArgs) -> Result<ExitCode> {
    let path = args.dir.join(CONFIG);
    ensure!(
        !path.exists(),
        "{} exists already; edit it, or choose another folder",
        path.display()
    );
    let mut config = args.setup.config(args.network);
    config.links.seeds = args.seeds;
    let key = key_at(&args.dir.join(&config.key_file))?.public();
    config.save(&path)?;
    NodeConfig::load(&path)?.make_vote_mark(key)?;
    println!(
        "The node's key is {key}.\nOnce that is in the trust map, start it: trellis node {}",
        path.display()
    );
    Ok(ExitCode::SUCCESS)
}
