//! Why a store could not be opened.

use trellis_ledger::{Diverged, PublicKey};
use trellis_replica::StorageError;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data folder holds no readable genesis; a node that knows the network's hash fetches it from peers"
    )]
    NoGenesis,
    #[error(
        "the data folder has been used before, so it cannot be given a first vote journal; just start the node"
    )]
    AlreadyUsed,
    #[error(
        "the data folder belongs to the node with the key {found}, and this node's key is {wanted}; \
         correct `data` or `key_file` in the configuration, or start from an empty folder"
    )]
    OtherNode { found: PublicKey, wanted: PublicKey },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "{0}, though its own log holds it; audit the data folder, and start again from an empty one"
    )]
    Diverged(#[from] Diverged),
}
