//! The files by which an operator opts in to a restart of the network. Nodes, wallets and gateways keep them alike.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use trellis_ledger::Hash;
use trellis_ledger::trust::{Restarts, SignedEdit, TrustMap};

/// It lies beside a node's or a gateway's configuration, or in a wallet's home.
pub const FOLDER: &str = "restarts";

/// What `trellis recover` passes from firm to firm.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartFile {
    /// The restart, with the signatures of the survivors that have signed so far.
    pub signed: SignedEdit,
    /// The map that the restart names by its hash, so that it can be judged offline.
    pub halted_map: TrustMap,
}

/// An installed restart, or the folder of them, cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the restart {}: {problem}", path.display())]
pub struct RestartFileError {
    path: PathBuf,
    problem: io::Error,
}

/// Where to install the restart with this id. Names start with a number, so they sort in the order of installing.
pub fn next_path(parent: &Path, id: &Hash) -> Result<PathBuf, RestartFileError> {
    let number = |path: &PathBuf| path.file_name()?.to_str()?.split_once('-')?.0.parse().ok();
    let last: u16 = files_in(parent)?
        .iter()
        .filter_map(number)
        .max()
        .unwrap_or(0);
    Ok(parent
        .join(FOLDER)
        .join(format!("{:05}-{id}.json", last.saturating_add(1))))
}

fn files_in(parent: &Path) -> Result<Vec<PathBuf>, RestartFileError> {
    let folder = parent.join(FOLDER);
    let paths = match fs::read_dir(&folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
    };
    let mut paths: Vec<PathBuf> = paths.map_err(|problem| RestartFileError {
        path: folder,
        problem,
    })?;
    paths.retain(|path| path.extension().is_some_and(|ending| ending == "json"));
    paths.sort();
    Ok(paths)
}

/// The restarts of `network` that are installed in `parent`. They were checked when they were installed.
pub fn installed(parent: &Path, network: &Hash) -> Result<Restarts, RestartFileError> {
    let files = installed_files(parent, network)?;
    Ok(Restarts::new(
        files.into_iter().map(|(_, signed)| signed).collect(),
    ))
}

/// The same, each with its file.
pub fn installed_files(
    parent: &Path,
    network: &Hash,
) -> Result<Vec<(PathBuf, SignedEdit)>, RestartFileError> {
    let mut edits = Vec::new();
    for path in files_in(parent)? {
        let file =
            fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<RestartFile>(&bytes)?));
        match file {
            Ok(RestartFile { signed, .. }) => {
                edits.extend((signed.edit.network == *network).then_some((path, signed)))
            }
            Err(problem) => return Err(RestartFileError { path, problem }),
        }
    }
    Ok(edits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_are_read_in_the_order_of_installing_whatever_their_ids() {
        let home = tempfile::tempdir().unwrap();
        fs::create_dir(home.path().join(FOLDER)).unwrap();
        let install = |id| {
            let path = next_path(home.path(), &Hash([id; 32])).unwrap();
            fs::write(&path, "").unwrap();
            path
        };
        let installed = [9, 1, 9].map(install);
        assert_eq!(files_in(home.path()).unwrap(), installed);
    }
}
