use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use trellis_ledger::Header;
use trellis_store::{Disk, File, Folder, Options, read_history};

use super::{found_network, key};
use crate::{DataFolder, Hooks, NodeConfig, key_file, run};

/// Empty ledgers must fill the disk, so this network does not rest.
const ALONE: &str = "charter = { ledger_ms = 10, safety_margin = 0, rollback_margin = 0 }\nfirm = [{ name = 'solo', validators = 1, trusts = ['solo'], need = 1 }]";

/// A folder, or a file in it, that is full after so many more writes.
struct Cramped<T>(T, Arc<AtomicUsize>);

impl Cramped<Folder> {
    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Cramped(file, self.1.clone()))
    }
}

impl Disk for Cramped<Folder> {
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

impl File for Cramped<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let room = self
            .1
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| {
                left.checked_sub(1)
            });
        room.map_err(|_| io::ErrorKind::StorageFull)?;
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn with_a_clear_message_and_with_room_again_it_goes_on_from_the_same_ledgers() {
    let root = tempfile::tempdir().unwrap();
    let genesis = root.path().join("genesis");
    let mut config = NodeConfig::new(found_network(&genesis, ALONE));
    (config.key_file, config.data) = (root.path().join("node.key"), root.path().join("data"));
    config.api.listen = "127.0.0.1:0".parse().unwrap();
    config.links.listen = Some(config.api.listen);
    key_file::write(&config.key_file, &key("solo-1")).unwrap();
    DataFolder::init(
        &config.data,
        config.network,
        key("solo-1").public(),
        &genesis,
    )
    .unwrap();

    let folder = || Folder::new(DataFolder::store_in(&config.data)).unwrap();
    let headers_once_full = || -> Vec<Header> {
        let disk: Arc<dyn Disk> = Arc::new(Cramped(folder(), Arc::new(AtomicUsize::new(100))));
        let stopped = run(
            config.clone(),
            Hooks {
                disk: Some(disk),
                ..Hooks::default()
            },
        )
        .unwrap_err();
        assert!(
            stopped.to_string().starts_with("the disk is full"),
            "{stopped}"
        );
        let history = read_history(Arc::new(folder()), Options::new(&key("solo-1"))).unwrap();
        (1..=history.tip())
            .map(|sequence| history.header(sequence).unwrap().unwrap())
            .collect()
    };
    let (first, second) = (headers_once_full(), headers_once_full());
    assert!(!first.is_empty() && second.len() > first.len() && second.starts_with(&first));
}
