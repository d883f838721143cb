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
    pub signed: SignedEdit,
    /// The map that the restart names by its hash, so that it can be judged offline.
    pub halted_map: TrustMap,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the restart {}: {problem}", path.display())]
pub struct RestartFileError {
    path: PathBuf,
    problem: io::Error,
}

/// The restarts of `network` that are installed in `parent`. They were checked when they were installed.
pub fn installed(parent: &Path, network: &Hash) -> Result<Restarts, RestartFileError> {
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
    let mut edits = Vec::new();
    for path in paths {
        let file =
            fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<RestartFile>(&bytes)?));
        let signed = file
            .map_err(|problem| RestartFileError { path, problem })?
            .signed;
        edits.extend((signed.edit.network == *network).then_some(signed));
    }
    Ok(Restarts::new(edits))
}
