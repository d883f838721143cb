//! `trellis-lab node`: the shipped node, with the lab's hooks. Runs start one of these for each node.
//!
//! It takes its [`Conditions`] as lines of JSON on its standard input, and exits when that closes, so that it cannot
//! outlive its run. [`NodeProcess`] is the other end.

mod conditions;
mod process;
mod ration;
mod slow_disk;
mod tuning;
mod uncached;
mod volatile_disk;
mod weather;

#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use trellis_net::LinkCap;
use trellis_node::{DataFolder, Hooks, NodeConfig, key_file};
use trellis_store::{Disk, Folder};

pub use conditions::{Conditions, Cut, SlowSyncs};
pub use process::{Launch, NodeProcess};
pub use tuning::tuned;
pub use uncached::unshare_outputs;

use slow_disk::Brake;
use trellis_sim::network::Network;
use uncached::Uncached;
use volatile_disk::VolatileDisk;
use weather::Weather;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The network file, for its round trips
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Add no delay to links, because the network between the hosts has its own
    #[arg(long, env = "TRELLIS_LAB_NO_LINK_DELAY")]
    no_link_delay: bool,
    /// Hold unsynced writes in memory, so that they die with the process
    #[arg(long)]
    volatile_disk: bool,
    /// Drop the files of outputs from the page cache every two seconds
    #[arg(long)]
    uncached_outputs: bool,
    /// Change the replica's tuning, such as timeout_margin_ms=300,cut_age_ms=100
    #[arg(
        long,
        env = "TRELLIS_LAB_TUNE",
        value_name = "KEY=VALUE",
        value_delimiter = ','
    )]
    tune: Vec<String>,
    /// Cap what the node sends to its peers
    #[arg(long, env = "TRELLIS_LAB_UPLOAD_MBIT_S", value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    upload_mbit_s: Option<u32>,
    /// Cap all that the node sends, and all that it receives, at this much each
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit_s: Option<u32>,
    /// Keep to this many of the machine's cores
    #[arg(long, value_name = "N")]
    cores: Option<usize>,
    /// Keep to the core at this place among those, and to any others that are named so
    #[arg(long, value_name = "PLACE")]
    own_core: Option<Vec<usize>>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments
        .cores
        .map(crate::cores::keep_to_the_nodes)
        .transpose()
        .context("cannot keep to fewer cores")?;
    (arguments.own_core.as_deref())
        .map(crate::cores::keep_to_places)
        .transpose()
        .context("cannot keep to the node's own cores")?;
    let config = NodeConfig::load(&arguments.config)?;
    let network =
        std::fs::read_to_string(&arguments.network).context("cannot read the network file")?;
    let key = key_file::read(&config.key_file)?;
    let weather = Arc::new(Weather::new(
        &Network::parse(&network)?,
        config.network,
        key,
        !arguments.no_link_delay,
    )?);
    let folder = || Folder::new(DataFolder::store_in(&config.data));
    let disk: Option<Arc<dyn Disk>> = match (arguments.volatile_disk, arguments.uncached_outputs) {
        (true, true) => Some(Uncached::over(Arc::new(VolatileDisk::over(folder()?)?))),
        (true, false) => Some(Arc::new(VolatileDisk::over(folder()?)?)),
        (false, true) => Some(Uncached::over(Arc::new(folder()?))),
        (false, false) => None,
    };
    let brake = Brake::new();
    let for_disks = brake.clone();
    let hooks = Hooks {
        disk,
        wrap_disks: Some(Arc::new(move |disk| for_disks.apply(disk))),
        tuning: tuned(&arguments.tune)?,
        interceptor: Some(weather.clone()),
        upload_mbit_s: arguments.upload_mbit_s.map(f64::from),
        link_cap: (arguments.link_mbit_s).map(|it| Arc::new(LinkCap::new(it.into()))),
        runs_next_protocol: true,
    };
    std::thread::spawn(move || obey_standard_input(&weather, &brake));
    trellis_node::run(config, hooks)?;
    Ok(ExitCode::SUCCESS)
}

fn obey_standard_input(weather: &Weather, brake: &Brake) {
    for line in std::io::stdin().lines().map_while(Result::ok) {
        match serde_json::from_str(&line) {
            Ok(conditions) => {
                brake.set(&conditions);
                weather.set(conditions)
            }
            Err(error) => {
                eprintln!("error: {line:?} is not a node's conditions: {error}");
                std::process::exit(2);
            }
        }
    }
    std::process::exit(0);
}
