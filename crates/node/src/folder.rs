//! A node's data folder.
//!
//! ```text
//! lock      held while a node or a tool uses the folder
//! label     the folder's format and network
//! tokens    there once the API has required tokens
//! reserve   room that is kept for pruning a full disk
//! store/    the genesis, the log, the outputs and the vote journal
//! index/    the API's indexes, which can be rebuilt from the store
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use serde::Deserialize;
use trellis_ledger::{GenesisError, Hash, PublicKey};
use trellis_store::{Disk, Folder, OpenError, Store, link_genesis, read_genesis};

/// Changes whenever the layout of the folder or of any file in it does.
const FORMAT: u32 = 7;
const LABEL: &str = "label";
const TOKENS: &str = "tokens";
const GENESIS_CHECK_LIMIT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
#[error("the data folder {} {problem}", path.display())]
pub struct FolderError {
    pub path: PathBuf,
    pub problem: FolderProblem,
}

#[derive(Debug, thiserror::Error)]
pub enum FolderProblem {
    #[error("cannot be used: {0}")]
    Io(#[from] io::Error),
    #[error("cannot be used: {0}")]
    Store(#[from] OpenError),
    #[error("is in use by another process; stop that one, or give this node a folder of its own")]
    InUse,
    #[error(
        "has format {0}, and this program reads format {FORMAT}; use a matching version, or an empty folder"
    )]
    Format(u32),
    #[error(
        "belongs to the network {found}, not to {wanted}; correct `network` or `data` in the configuration"
    )]
    Network { found: Hash, wanted: Hash },
    #[error(
        "has been used before, and `init` is only for a network's founding; just start the node"
    )]
    Used,
    #[error("cannot be founded from {}, which lacks the genesis of the network {}", .0.display(), .1)]
    Genesis(PathBuf, Hash),
    #[error("cannot be founded: {0}")]
    Refused(#[from] GenesisError),
}

#[derive(Deserialize)]
struct Label {
    format: u32,
    network: Hash,
    checksum: Option<u32>,
}

impl Label {
    /// `None` if it is damaged.
    fn parse(bytes: &[u8]) -> Option<Label> {
        let label: Label = toml::from_slice(bytes).ok()?;
        let expected = checksum(label.format, label.network);
        // Only a label of another format may lack a checksum, and it would not have the digits of this format's.
        let ours = checksum(FORMAT, label.network).to_string();
        let is_foreign = label.format != FORMAT && !str::from_utf8(bytes).ok()?.contains(&ours);
        let is_sound = label.checksum.map_or(is_foreign, |it| it == expected);
        is_sound.then_some(label)
    }
}

fn checksum(format: u32, network: Hash) -> u32 {
    crc32fast::hash(format!("{format} {network}").as_bytes())
}

/// Holds the folder's lock until it is dropped.
pub struct DataFolder {
    path: PathBuf,
    lock: File,
}

impl Drop for DataFolder {
    /// Closing the file is not enough: a child process that is just being started has a copy, which shares the lock.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl DataFolder {
    /// Makes the folder if it is not there. A node that starts in an empty one joins, with amnesia.
    pub fn open(path: &Path, network: Hash) -> Result<DataFolder, FolderError> {
        let opened =
            DataFolder::lock(path).and_then(|folder| folder.check_label(network).map(|()| folder));
        opened.map_err(|problem| FolderError {
            path: path.into(),
            problem,
        })
    }

    /// Founds a node, once: it takes the genesis that was written to the folder `genesis`, and a first vote journal.
    ///
    /// That journal says that the node's key has never voted, so this must never be used to replace a lost disk.
    pub fn init(
        path: &Path,
        network: Hash,
        owner: PublicKey,
        genesis: &Path,
    ) -> Result<(), FolderError> {
        let found = |folder: DataFolder| {
            if path.join(LABEL).exists() {
                return Err(FolderProblem::Used);
            }
            let written = if genesis.is_dir() {
                read_genesis(Arc::new(Folder::new(genesis)?)).map_err(OpenError::from)?
            } else {
                None
            };
            let written = written.filter(|written| written.hash() == network);
            let written = written.ok_or_else(|| FolderProblem::Genesis(genesis.into(), network))?;
            let began = Instant::now();
            written.check_including_safety(&|| began.elapsed() < GENESIS_CHECK_LIMIT)?;
            link_genesis(genesis, &DataFolder::store_in(path))?;
            Store::init(folder.disk()?, owner)?;
            folder.check_label(network)
        };
        DataFolder::lock(path)
            .and_then(found)
            .map_err(|problem| FolderError {
                path: path.into(),
                problem,
            })
    }

    /// Where the data folder `path` keeps its store.
    pub fn store_in(path: &Path) -> PathBuf {
        path.join("store")
    }

    pub fn disk(&self) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Folder::new(DataFolder::store_in(&self.path))?))
    }

    pub fn index(&self) -> PathBuf {
        self.path.join("index")
    }

    /// While this file exists, the API requires tokens, even if the configuration lists none.
    pub(crate) fn tokens_mark(&self) -> PathBuf {
        self.path.join(TOKENS)
    }

    fn lock(path: &Path) -> Result<DataFolder, FolderProblem> {
        Folder::new(path)?;
        let lock = File::create(path.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(DataFolder {
                path: path.into(),
                lock,
            }),
            Err(TryLockError::WouldBlock) => Err(FolderProblem::InUse),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn check_label(&self, wanted: Hash) -> Result<(), FolderProblem> {
        let label = match fs::read(self.path.join(LABEL)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => None,
            read => Label::parse(&read?),
        };
        let found = match &label {
            Some(label) if label.format != FORMAT => {
                return Err(FolderProblem::Format(label.format));
            }
            Some(label) => Some(label.network),
            // A label that is missing or damaged is written anew, unless the store is of another network.
            None => (read_genesis(self.disk()?).ok().flatten()).map(|genesis| genesis.hash()),
        };
        match found {
            Some(found) if found != wanted => Err(FolderProblem::Network { found, wanted }),
            _ if label.is_none() => Ok(self.write_label(wanted)?),
            _ => Ok(()),
        }
    }

    fn write_label(&self, network: Hash) -> io::Result<()> {
        let draft = self.path.join("label.draft");
        let mut file = File::create(&draft)?;
        write!(file, "format = {FORMAT}\nnetwork = \"{network}\"\n")?;
        writeln!(file, "checksum = {}", checksum(FORMAT, network))?;
        file.sync_all()?;
        fs::rename(draft, self.path.join(LABEL))?;
        File::open(&self.path)?.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_damage_to_the_label_keeps_a_node_from_starting_and_the_label_still_guards_the_folder() {
        let (root, ours) = (tempfile::tempdir().unwrap(), Hash([0x11; 32]));
        let (open, path) = (
            |network| DataFolder::open(root.path(), network).map(drop),
            root.path().join(LABEL),
        );
        open(ours).unwrap();
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &whole[..at]] {
                fs::write(&path, damaged).unwrap();
                open(ours).unwrap();
                let problem = open(Hash([0x22; 32])).unwrap_err().problem;
                assert!(matches!(problem, FolderProblem::Network { .. }));
            }
        }
    }

    #[test]
    fn damage_that_hides_the_labels_checksum_does_not_make_it_another_networks() {
        let (root, ours) = (tempfile::tempdir().unwrap(), Hash([0x11; 32]));
        let path = root.path().join(LABEL);
        drop(DataFolder::open(root.path(), ours).unwrap());
        let whole = fs::read_to_string(&path).unwrap();
        let misnamed = whole.replace("\"11", "\"10");
        let cut = misnamed.split("checksum").next().unwrap().to_owned();
        for damaged in [misnamed.replace("checksum", "checksul"), cut] {
            fs::write(&path, damaged).unwrap();
            drop(DataFolder::open(root.path(), ours).unwrap());
            assert_eq!(fs::read_to_string(&path).unwrap(), whole);
        }
    }

    #[test]
    fn damage_to_both_the_format_and_the_checksums_name_does_not_make_it_another_programs() {
        let (root, ours) = (tempfile::tempdir().unwrap(), Hash([0x11; 32]));
        let path = root.path().join(LABEL);
        drop(DataFolder::open(root.path(), ours).unwrap());
        let whole = fs::read_to_string(&path).unwrap();
        for name in ["checksul", "#hecksum"] {
            let damaged = whole.replacen('7', "6", 1).replace("checksum", name);
            fs::write(&path, damaged).unwrap();
            drop(DataFolder::open(root.path(), ours).unwrap());
            assert_eq!(fs::read_to_string(&path).unwrap(), whole);
        }
        fs::write(&path, format!("format = 8\nnetwork = \"{ours}\"\n")).unwrap();
        let problem = DataFolder::open(root.path(), ours).map(drop).unwrap_err();
        assert!(matches!(problem.problem, FolderProblem::Format(8)));
    }

    #[test]
    fn a_label_on_a_bad_sector_is_written_anew() {
        let (root, ours) = (tempfile::tempdir().unwrap(), Hash([0x11; 32]));
        let path = root.path().join(LABEL);
        // Reading the start of this file fails as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        drop(DataFolder::open(root.path(), ours).unwrap());
        assert!(Label::parse(&fs::read(&path).unwrap()).is_some());
    }

    #[test]
    fn a_folder_is_free_once_it_is_dropped_even_if_a_child_process_has_a_copy_of_its_lock() {
        let root = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(root.path()).unwrap();
        let _childs_copy = folder.lock.try_clone().unwrap();
        drop(folder);
        assert!(DataFolder::lock(root.path()).is_ok());
    }
}
