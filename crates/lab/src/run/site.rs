//! A host's folder for one run.
//!
//! ```text
//! genesis/              written once; every node's store links to it
//! aged/                 a store with the state that an aged network starts from; likewise
//! history/              a store with the prepared history, if there is one; likewise
//! m01-1/node.toml       with the node's key and its data folder beside it
//! network.toml
//! prepared              the plan's digest and the genesis document, written last
//! ```

use std::fs::{self, File};
use std::io::ErrorKind;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use rayon::prelude::*;
use trellis_ledger::{Genesis, Hash, encode};
use trellis_node::{DataFolder, NodeConfig, key_file};
use trellis_store::{Folder, GenesisWriter, link_genesis, link_history};

use crate::catch_up::{make_history, make_rest};
use crate::node::Launch;
use crate::plan::Setting;
use crate::wallets::Purses;
use crate::{aged, genesis};
use trellis_sim::network::test_key;

/// The lab removes this folder freely, so it has a name that nothing else would.
const FOLDER: &str = "trellis-lab-data";

pub struct Site {
    pub folder: PathBuf,
    pub genesis: Genesis,
    /// What the wallets hold after a prepared history, until the load takes it.
    pub purses: Mutex<Option<Purses>>,
}

impl Site {
    /// Founds the host's nodes in a folder under `parent`, in the place of any earlier run's.
    pub fn prepare(setting: &Setting, host: usize, parent: &Path) -> anyhow::Result<Site> {
        let folder = std::path::absolute(parent.join(FOLDER))?;
        Site::found(setting, host, &folder)
            .with_context(|| format!("cannot prepare {}", folder.display()))
    }

    /// `None` unless it was prepared in full, for this plan.
    pub fn reopen(setting: &Setting, host: usize, parent: &Path) -> Option<Site> {
        let folder = std::path::absolute(parent.join(FOLDER)).ok()?;
        let (digest, genesis): (Hash, Genesis) =
            borsh::from_slice(&fs::read(folder.join("prepared")).ok()?).ok()?;
        let site = (digest == setting.digest()).then_some(Site {
            folder,
            genesis,
            purses: Mutex::default(),
        })?;
        site.make_history(setting, host, None).ok().map(|()| site)
    }

    /// Leaves the host's nodes only their keys and configuration.
    pub fn without_disks(self, setting: &Setting, host: usize) -> anyhow::Result<Site> {
        for node in &setting.plan.hosts[host].nodes {
            remove_folder(&NodeConfig::load(&self.config(setting, *node))?.data)?;
        }
        Ok(self)
    }

    /// Removes all that the nodes have written.
    pub fn remove(&self, setting: &Setting) -> std::io::Result<()> {
        if let Some((apart, late)) = latecomers_folder(setting)?.zip(setting.schedule.latecomer) {
            remove_folder(&apart.join(setting.network.name(late.node)))?;
            _ = fs::remove_dir(apart);
        }
        remove_folder(&self.folder)
    }

    pub fn config(&self, setting: &Setting, node: usize) -> PathBuf {
        self.folder
            .join(setting.network.name(node))
            .join("node.toml")
    }

    pub fn launch(&self, setting: &Setting, node: usize, logs: &Path) -> anyhow::Result<Launch> {
        let name = setting.network.name(node);
        Ok(Launch {
            program: (setting.plan.options.node_program.clone())
                .map_or_else(std::env::current_exe, Ok)?,
            config: self.config(setting, node),
            network_file: self.folder.join("network.toml"),
            log: logs.join(format!("{name}.log")),
            arguments: setting.node_arguments[node].clone(),
        })
    }

    /// Writes a file that must outlast a loss of power.
    pub fn write(&self, name: &str, bytes: &[u8]) -> std::io::Result<()> {
        fs::write(self.folder.join(name), bytes)?;
        sync(&self.folder.join(name))
    }

    fn found(setting: &Setting, host: usize, folder: &Path) -> anyhow::Result<Site> {
        remove_folder(folder)?;
        fs::create_dir_all(folder)?;
        let nodes = &setting.plan.hosts[host].nodes;
        let disk = (!nodes.is_empty())
            .then(|| Folder::new(folder.join("genesis")))
            .transpose()?;
        let writer = disk.map(|disk| GenesisWriter::new(Arc::new(disk)));
        let (founded_ms, is_aged) = (
            setting.prepared_close_time_ms(0),
            setting.first_ledger() > 0,
        );
        let make = if is_aged {
            genesis::make_aged
        } else {
            genesis::make
        };
        let genesis = make(
            &setting.wallets,
            setting.charter(),
            setting.map()?,
            founded_ms,
            writer,
        )?;
        let site = Site {
            folder: folder.into(),
            genesis,
            purses: Mutex::default(),
        };
        if is_aged && !nodes.is_empty() {
            link_genesis(&folder.join("genesis"), &folder.join("aged"))?;
            aged::install(setting, &site.genesis, &folder.join("aged"))?;
            make_rest(setting, &site.genesis, &folder.join("aged"))?;
        }
        let needs_history = nodes
            .iter()
            .any(|node| !setting.schedule.is_latecomer(*node));
        site.make_history(setting, host, needs_history.then(|| folder.join("history")))?;
        nodes
            .par_iter()
            .try_for_each(|node| site.found_node(setting, *node))?;
        // Nodes have the charter from the genesis, and an older program would refuse this key.
        let mut network: toml::Table = setting.plan.network.parse()?;
        if let Some(toml::Value::Table(charter)) = network.get_mut("charter") {
            charter.remove("rollback_margin");
        }
        site.write("network.toml", network.to_string().as_bytes())?;
        site.write("prepared", &encode(&(setting.digest(), &site.genesis)))?;
        sync(folder)?;
        Ok(site)
    }

    /// Writes the plan's history, if it has one, to `folder`, and works out what the host's load may spend after it.
    fn make_history(
        &self,
        setting: &Setting,
        host: usize,
        folder: Option<PathBuf>,
    ) -> anyhow::Result<()> {
        let has_load = !setting.plan.hosts[host].firms.is_empty();
        let Some(behind) = setting
            .plan
            .behind
            .as_ref()
            .filter(|_| has_load || folder.is_some())
        else {
            return Ok(());
        };
        eprintln!(
            "making a history of {} ledgers and {} payments",
            behind.ledgers, behind.payments
        );
        folder
            .iter()
            .try_for_each(|folder| link_history(&self.first_store(setting), folder))?;
        let purses = make_history(setting, behind, &self.genesis, folder.as_deref())?;
        *self.purses.lock() = has_load.then_some(purses);
        Ok(())
    }

    /// The store that has what every node starts with, a latecomer too.
    fn first_store(&self, setting: &Setting) -> PathBuf {
        let is_aged = setting.first_ledger() > 0;
        self.folder.join(if is_aged { "aged" } else { "genesis" })
    }

    fn found_node(&self, setting: &Setting, node: usize) -> anyhow::Result<()> {
        let name = setting.network.name(node);
        let (home, mut config) = (self.folder.join(name), NodeConfig::new(self.genesis.hash()));
        let (links, api) = setting.listen_at(node);
        (config.links.listen, config.api.listen) = (Some(links), api);
        config.api.open_test_network = !api.ip().is_loopback();
        if setting.last_prepared_ledger() > 0 {
            // A node that had lived through the history would have indexed it long ago, and not during the run.
            config.api.indexes = Some(false);
        }
        config.links.seeds = setting.seeds(node);
        config.archive.location = setting.plan.options.archive.clone();
        config.api.index_budget_mb = setting.plan.options.index_budget_mb;
        config.disk.budget_mb = setting.plan.options.disk_budget_mb;
        if let Some(ledgers) = setting.plan.options.snapshot_every {
            config.snapshots.every_ledgers = ledgers;
        }
        config.disk.fetch_history_from = NonZeroU64::new(setting.first_ledger() + 1);
        if let Some(apart) = latecomers_folder(setting)?
            && setting.schedule.is_latecomer(node)
        {
            config.data = apart.join(name).join(&config.data);
            remove_folder(&apart.join(name))?;
            fs::create_dir_all(apart.join(name))?;
        }
        fs::create_dir(&home)?;
        key_file::write(&home.join(&config.key_file), &test_key(name))?;
        config.save(&self.config(setting, node))?;
        DataFolder::init(
            &home.join(&config.data),
            config.network,
            test_key(name).public(),
            &self.folder.join("genesis"),
        )?;
        let store = DataFolder::store_in(&home.join(&config.data));
        if setting.plan.behind.is_some() && !setting.schedule.is_latecomer(node) {
            link_history(&self.folder.join("history"), &store)?;
        } else if setting.first_ledger() > 0 {
            link_history(&self.first_store(setting), &store)?;
        }
        if setting.own_outputs.contains(&node) {
            crate::node::unshare_outputs(&store)?;
        }
        Ok(sync(&self.config(setting, node))?)
    }
}

/// Where a latecomer's data goes, if not beside the others'.
fn latecomers_folder(setting: &Setting) -> std::io::Result<Option<PathBuf>> {
    let parent = (setting.plan.behind.as_ref()).and_then(|it| it.latecomer_in.as_ref());
    let folder = parent.map(|parent| std::path::absolute(parent.join(FOLDER)));
    folder.transpose()
}

/// Syncs a file or folder, and its name.
fn sync(path: &Path) -> std::io::Result<()> {
    path.ancestors()
        .take(2)
        .try_for_each(|path| File::open(path)?.sync_all())
}

fn remove_folder(folder: &Path) -> std::io::Result<()> {
    fs::remove_dir_all(folder).or_else(|error| {
        if error.kind() == ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}
