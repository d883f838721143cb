//! Where things are in a devnet's folder.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;

use crate::files;
use crate::remote::Access;
use crate::wallet::Home;

pub const POLL: Duration = Duration::from_millis(100);
pub const MANIFEST: &str = "devnet.json";
/// No secret: the gateways listen on loopback, and the money is play money.
pub const TOKEN: &str = "devnet";

#[derive(Serialize, Deserialize)]
pub struct Devnet {
    #[serde(skip)]
    pub dir: PathBuf,
    pub network: Hash,
    /// The hash of the network file that it was founded from.
    pub described_by: Hash,
    pub nodes: Vec<DevNode>,
    #[serde(default)]
    pub gateways: Vec<DevNode>,
    /// That of the firm which uses its gateway as only a rail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub core: Option<DevNode>,
}

/// A node, a gateway or a core ledger.
#[derive(Serialize, Deserialize)]
pub struct DevNode {
    pub name: String,
    pub firm: String,
    pub api: String,
    #[serde(default)]
    pub program: Program,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    #[default]
    Node,
    Gateway,
    Core,
}

impl Devnet {
    pub fn load(dir: &Path) -> Result<Devnet> {
        ensure!(
            dir.join(MANIFEST).exists(),
            "there is no devnet in {}; start one, or pass --dir",
            dir.display()
        );
        let devnet = Devnet {
            dir: dir.into(),
            ..files::read_json(&dir.join(MANIFEST), "a devnet's list of nodes")?
        };
        ensure!(
            !devnet.nodes.is_empty(),
            "the devnet in {} has no nodes; delete the folder",
            dir.display()
        );
        Ok(devnet)
    }

    pub fn wallet(&self) -> Home {
        Home::new(self.dir.join("wallet"), Access::default())
    }

    pub fn file(&self, node: &DevNode, name: &str) -> PathBuf {
        let folder = match node.program {
            Program::Node => "nodes",
            Program::Gateway | Program::Core => "gateways",
        };
        self.dir.join(folder).join(&node.name).join(name)
    }

    pub fn processes(&self) -> impl Iterator<Item = &DevNode> {
        self.nodes.iter().chain(&self.gateways).chain(&self.core)
    }
}

/// The devnet runs for as long as somebody holds this.
pub fn lock(dir: &Path) -> Result<File> {
    files::make_folder(dir)?;
    let lock = File::create(dir.join("lock"))?;
    ensure!(
        lock.try_lock().is_ok(),
        "a devnet is running in {} already; stop it, or pass another --dir",
        dir.display()
    );
    Ok(lock)
}
