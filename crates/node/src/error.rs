//! Why a node did not start, or stopped without being asked to.

use std::io;
use std::path::PathBuf;

use trellis_replica::{Halt, StorageError};
use trellis_store::OpenError;

use crate::FolderError;
use crate::api_config::ApiConfigError;
use crate::key_file::KeyFileError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error(transparent)]
    Restart(#[from] trellis_client::restarts::RestartFileError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(
        "cannot listen on {address}: {error}; stop whatever uses it, or change `listen` in the configuration"
    )]
    Listen { address: String, error: io::Error },
    #[error(transparent)]
    BindApi(#[from] trellis_net::BindError),
    #[error(
        "the data folder holds no readable genesis, and there is nobody to fetch it from; \
         list some of the network's nodes under `seeds` in the configuration"
    )]
    NoSeeds,
    #[error(
        "the archive {location} cannot be used: {problem}; correct [archive] in the configuration"
    )]
    Archive { location: String, problem: String },
    #[error(transparent)]
    Api(#[from] ApiConfigError),
    #[error("cannot keep the vote mark in {}: {}; set `vote_mark` to a folder that this node may write to", .0.display(), .1)]
    VoteMark(PathBuf, io::Error),
    #[error(transparent)]
    Halt(#[from] Halt),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error("the system refused this node a resource: {0}")]
    System(#[from] io::Error),
    #[error(transparent)]
    Restore(#[from] trellis_store::RestoreError),
}

impl From<StorageError> for NodeError {
    fn from(error: StorageError) -> NodeError {
        NodeError::Halt(error.into())
    }
}
