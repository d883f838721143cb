//! A network of one validator, in this process, on a disk that a test can step into.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio::net::TcpSocket;
use trellis_ledger::Output;
use trellis_store::{Disk, File};

use super::{found_with, key};
use crate::{DataFolder, Hooks, NodeConfig, key_file};

/// It does not rest, so there is always something to write.
const ALONE: &str = "charter = { ledger_ms = 10, safety_margin = 0, rollback_margin = 0 }\nfirm = [{ name = 'solo', validators = 1, trusts = ['solo'], need = 1 }]";

pub(super) fn found_alone(root: &Path) -> NodeConfig {
    found_alone_with(root, None)
}

pub(super) fn found_alone_with(root: &Path, coin: Option<Output>) -> NodeConfig {
    let genesis = root.join("genesis");
    let mut config = NodeConfig::new(found_with(&genesis, ALONE, coin));
    (config.key_file, config.data) = (root.join("node.key"), root.join("data"));
    config.api.listen = "127.0.0.1:0".parse().unwrap();
    config.links.listen = Some(config.api.listen);
    key_file::write(&config.key_file, &key("solo-1")).unwrap();
    let owner = key("solo-1").public();
    DataFolder::init(&config.data, config.network, owner, &genesis).unwrap();
    config
}

/// Gives the API a port that the test knows. The socket does not listen, but while it lives no other gets that port by chance.
#[must_use]
pub(super) fn reserve_api_port(config: &mut NodeConfig) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(config.api.listen).unwrap();
    config.api.listen = socket.local_addr().unwrap();
    socket
}

#[derive(PartialEq)]
pub(super) enum Call {
    Read { bytes: usize },
    Write,
    Sync,
}

type Before = Arc<dyn Fn(Call) -> io::Result<()> + Send + Sync>;

/// Runs `before` ahead of each write to a file and each sync of one, which fails if that does. It is told of reads too.
pub(super) fn step_in(before: impl Fn(Call) -> io::Result<()> + Send + Sync + 'static) -> Hooks {
    let before: Before = Arc::new(before);
    Hooks {
        wrap_disks: Some(Arc::new(move |disk| {
            Arc::new(Watched(disk, before.clone()))
        })),
        ..Hooks::default()
    }
}

/// A folder, or a file in it.
struct Watched<T: ?Sized>(Arc<T>, Before);

impl Watched<dyn Disk> {
    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Watched(file, self.1.clone()))
    }
}

impl Disk for Watched<dyn Disk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.0.open(name)?.map(|file| self.wrap(file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for Watched<dyn File> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        _ = (self.1)(Call::Read {
            bytes: buffer.len(),
        });
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        (self.1)(Call::Write)?;
        self.0.write_at(offset, bytes)
    }

    /// No power is cut here. A real sync could be slow, and end after a test has made the disk hang.
    fn sync(&self) -> io::Result<()> {
        (self.1)(Call::Sync)
    }
}
