//! The reasons for which a replica stops.

use trellis_ledger::{Diverged, Hash};

use crate::{Fork, StorageError};

/// Why a replica stopped. It must not be used afterwards.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "{0}, though this node's quorum sealed it; audit the data folder, and start again from an empty one"
    )]
    Diverged(#[from] Diverged),
    #[error(
        "the network has run version {in_force} of the protocol since ledger {sequence} at the latest, and this node can \
         run only up to version {newest}. Install a newer program, or raise `newest_protocol` in the configuration if \
         that is set, and start it on the same data folder"
    )]
    Outdated {
        sequence: u64,
        in_force: u16,
        newest: u16,
    },
    #[error(
        "the ledger has forked: this node closed ledger {sequence} as {ours}, but validators that satisfy its quorum set \
         sealed {theirs}. It will not run on this data folder again. Keep the folder, audit it, and tell the other firms; \
         once they agree on a chain, start from an empty folder"
    )]
    Forked {
        sequence: u64,
        ours: Hash,
        theirs: Hash,
    },
    #[error(
        "this node's peers have gone on with the restart {0}, which is not installed here. If someone you trust confirms \
         it, get its file, run `trellis recover install`, and start the node on the same data folder"
    )]
    RestartNotInstalled(Hash),
    #[error(
        "this node has voted for a ledger that carries the restart {0}, whose file is no longer installed. The network may \
         need that ledger to go on. Put the file back with `trellis recover install`, and keep it until a ledger has closed"
    )]
    RestartWithdrawn(Hash),
    /// This is no failure. The driver opens the store again, and starts a new replica.
    #[error("it has fetched the snapshot of ledger {0}, and goes on from there")]
    SnapshotFetched(u64),
    #[error(
        "the snapshot of ledger {0} is malformed, though validators that satisfy this node's quorum set signed it; \
         tell the other firms"
    )]
    UnsoundSnapshot(u64),
}

impl From<&Fork> for Halt {
    fn from(Fork { ours, theirs, .. }: &Fork) -> Halt {
        Halt::Forked {
            sequence: ours.sequence,
            ours: ours.hash(),
            theirs: if theirs.sequence == ours.sequence {
                theirs.hash()
            } else {
                theirs.parent
            },
        }
    }
}
