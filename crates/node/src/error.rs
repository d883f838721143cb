//! Why a node did not start, or stopped without being asked to.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use trellis_replica::{Halt, StorageError};
use trellis_store::OpenError;

use crate::api_config::ApiConfigError;
use crate::key_file::KeyFileError;
use crate::{FolderError, FolderProblem};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error(transparent)]
    Restart(#[from] trellis_client::restarts::RestartFileError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Listen(#[from] trellis_net::ListenError),
    #[error(transparent)]
    Tls(#[from] trellis_net::TlsError),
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

impl NodeError {
    /// Whether a later start may succeed with the same files.
    pub fn may_pass(&self) -> bool {
        match self {
            NodeError::Key(error) => error.may_pass(),
            NodeError::Listen(error) => error.may_pass(),
            NodeError::Halt(_) | NodeError::Open(OpenError::Storage(_)) => true,
            NodeError::System(error)
            | NodeError::VoteMark(_, error)
            | NodeError::Folder(FolderError {
                problem: FolderProblem::Io(error),
                ..
            }) => {
                matches!(
                    error.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                )
            }
            _ => false,
        }
    }
}

impl From<StorageError> for NodeError {
    fn from(error: StorageError) -> NodeError {
        NodeError::Halt(error.into())
    }
}
